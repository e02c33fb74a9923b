// Has each of the project's classes tell guest/carry/ of the instances that the start makes. A server may be all that holds one.

import { nodesIn } from "./closures.js";

/** @typedef {Record<string, any>} Node */

/** @type {(node: Node) => boolean} */
const isClass = (node) => /^Class(Decl|Expr)/.test(node.type);

/**
 * What to insert in the source, and where.
 * @param {string} source @param {Node} tree @param {(at: any) => number | undefined} offsetOf @param {string} module
 * @returns {{ offset: number, text: string }[]}
 */
export function notesOfInstances(source, tree, offsetOf, module) {
  const nodes = [...nodesIn(tree, () => true)];
  const assignedTo = new Map(nodes.filter((it) => it.type === "VariableDeclarator").map((it) => [it.init, it.id.name]));
  const imported = nodes.filter((it) => it.type === "ImportDeclaration" && it.source.value.startsWith(".")).flatMap((it) => it.specifiers.map((/** @type {Node} */ part) => part.local.name));
  const own = new Set([...imported, ...nodes.filter(isClass).map((it) => assignedTo.get(it) ?? it.id?.name)].filter(Boolean));
  return nodes.flatMap((node) => {
    if (!isClass(node)) return [];
    const constructor = node.body.body.find((/** @type {Node} */ it) => it.kind === "constructor");
    const key = constructor && offsetOf(constructor.key.loc.start);
    // Lowering adds constructors and classes, which are not in the source.
    const isWritten = key !== undefined && /^["']?constructor/.test(source.slice(key, key + 12));
    // A base of the project's notes it.
    if (!isWritten && own.has(node.superClass?.name)) return [];
    const start = offsetOf((isWritten ? constructor.value : node).body.loc.start);
    if (start === undefined || source[start] !== "{") return [];
    // Before `super`, only a function can name `this`. That slows the constructor, so others have none.
    const instance = isWritten && node.superClass ? "undefined, () => this" : "this";
    const name = JSON.stringify([module, assignedTo.get(node) ?? node.id?.name ?? "default", "this"].filter(Boolean).join("."));
    const note = `;__driftwood.isStarting && __driftwood.wantsLoose(${name}) && __driftwood.noteInstance(${name}, ${instance});`;
    const whole = node.superClass ? `constructor() { super(...arguments)${note} }` : `constructor() { ${note} }`;
    return [{ offset: start + 1, text: isWritten ? note : whole }];
  });
}
