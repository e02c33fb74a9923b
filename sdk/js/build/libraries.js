// Finds what a file's text changes in the objects of its libraries. That is state, though no variable of the project's holds it.

import { nodesIn } from "./closures.js";

/** @typedef {Record<string, any>} Node */
/**
 * `root` is the path's imported value. The file assigns the path itself, or stores in what is there, or calls a method
 * that would change a container.
 * @typedef {{ path: string, root: string, how: "assigns" | "stores" | "calls" }} Change
 */

const CHANGES_CONTAINER = /^(add|clear|copyWithin|delete|fill|pop|push|reverse|set|shift|sort|splice|unshift)$/;

/** @type {(path: Node | undefined) => boolean} */
const isPackage = (path) => typeof path?.value === "string" && !/^[./]|\.json$/.test(path.value);

/** By name, whether each is a whole module. To use one as a value would bundle all of it. @param {Node} tree @returns {Map<string, boolean>} */
function importsIn(tree) {
  const imports = tree.body.filter((/** @type {Node} */ it) => it.type === "ImportDeclaration" && isPackage(it.source));
  const required = tree.body.flatMap((/** @type {Node} */ it) => it.declarations ?? []).filter((/** @type {Node} */ it) => it.id.name && it.init?.callee?.name === "require" && isPackage(it.init.arguments[0]));
  return new Map([
    ...imports.flatMap((/** @type {Node} */ it) => it.specifiers).map((/** @type {Node} */ it) => [it.local.name, it.type === "ImportNamespaceSpecifier"]),
    ...required.map((/** @type {Node} */ it) => [it.id.name, false]),
  ]);
}

/** The names of `a.b["c"]`, as far as they are spelled out. @param {Node} node @returns {{ steps: string[], isWhole: boolean }} */
function stepsOf(node) {
  if (node.type === "ChainExpression") return stepsOf(node.expression);
  if (node.type !== "MemberExpression") return { steps: node.type === "Identifier" ? [node.name] : [], isWhole: node.type === "Identifier" };
  const [{ steps, isWhole }, key] = [stepsOf(node.object), node.computed ? node.property.value : node.property.name];
  return isWhole && typeof key === "string" && /^[\p{L}_$][\p{L}\p{N}_$]*$/u.test(key) ? { steps: [...steps, key], isWhole } : { steps, isWhole: false };
}

/** @param {Node} node @returns {[Node, Change["how"]] | []} */
function changedBy(node) {
  if (node.type === "AssignmentExpression" && !/Function|Class/.test(node.right.type)) return [node.left, "assigns"];
  if (node.type === "UpdateExpression" || node.operator === "delete") return [node.argument, "assigns"];
  const callee = node.type === "CallExpression" && node.callee.type === "MemberExpression" ? node.callee : undefined;
  if (callee?.object.name === "Object" && callee.property.name === "assign" && node.arguments[0]) return [node.arguments[0], "stores"];
  return callee && !callee.computed && CHANGES_CONTAINER.test(callee.property.name) ? [callee.object, "calls"] : [];
}

/** None lies within another. @param {Node} tree @returns {Change[]} */
export function changesToLibraries(tree) {
  const imports = importsIn(tree);
  /** @type {Map<string, Change>} */
  const found = new Map();
  for (const [target, change] of Array.from(nodesIn(tree, () => true), changedBy).filter((it) => it.length > 0)) {
    const { steps, isWhole } = stepsOf(target);
    const isEnvironment = steps[0] === "process" && steps[1] === "env";
    const rootSteps = isEnvironment || imports.get(steps[0]) ? 2 : 1;
    const [path, how] = [steps.join("."), isWhole ? change : "stores"];
    const isWithinRoot = steps.length >= rootSteps + Number(how === "assigns");
    if ((isEnvironment || imports.has(steps[0])) && isWithinRoot && (!found.has(path) || how === "assigns" || found.get(path).how === "calls")) {
      found.set(path, { path, root: steps.slice(0, rootSteps).join("."), how });
    }
  }
  const outers = [...found.values()].filter((it) => it.how !== "calls");
  return [...found.values()].filter(({ path }) => !outers.some((it) => path.startsWith(`${it.path}.`)));
}
