// Has each of the project's classes tell guest/carry/ of the instances that the start makes. A server may be all that holds one.

import { nodesIn } from "./closures.js";

/** @typedef {Record<string, any>} Node */

/**
 * What to insert in the source, and where.
 * @param {string} source @param {Node} tree @param {(at: any) => number | undefined} offsetOf @param {string} module
 * @returns {{ offset: number, text: string }[]}
 */
export function notesOfInstances(source, tree, offsetOf, module) {
  const nodes = [...nodesIn(tree, () => true)];
  const assignedTo = new Map(nodes.filter((it) => it.type === "VariableDeclarator").map((it) => [it.init, it.id.name]));
  return nodes.flatMap((node) => {
    if (!/^Class(Decl|Expr)/.test(node.type)) return [];
    const constructor = node.body.body.find((/** @type {Node} */ it) => it.kind === "constructor");
    const key = constructor && offsetOf(constructor.key.loc.start);
    // Lowering adds constructors and classes, which are not in the source.
    const isWritten = key !== undefined && source.startsWith("constructor", key);
    const start = offsetOf((isWritten ? constructor.value : node).body.loc.start);
    if (start === undefined || source[start] !== "{") return [];
    // Before `super`, only a function can name `this`. That slows the constructor, so others have none.
    const instance = isWritten && node.superClass ? "undefined, () => this" : "this";
    const name = JSON.stringify(assignedTo.get(node) ?? node.id?.name ?? "default");
    const note = `;__driftwood.isStarting && __driftwood.noteInstance(${JSON.stringify(module)}, ${name}, ${instance});`;
    const whole = node.superClass ? `constructor(...__all) { super(...__all)${note} }` : `constructor() { ${note} }`;
    return [{ offset: start + 1, text: isWritten ? note : whole }];
  });
}
