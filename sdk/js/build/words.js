// What a file's text spells out, by which guest/carry/ tells a declared key from data.

import { namesIn, nodesIn } from "./closures.js";

/** @typedef {Record<string, any>} Node */

const WORD_CHARS_MAX = 200;

/** @type {(nodes: Node[]) => unknown[]} */
const literals = (nodes) => nodes.filter((it) => it?.type === "Literal").map((it) => it.value);

/** @type {(nodes: Node[]) => Node[]} */
const targets = (nodes) => nodes.filter((it) => it.type === "AssignmentExpression" && it.left.property && !it.left.computed).map((it) => it.left);

/** @type {(values: unknown[]) => string[]} */
const short = (values) => [...new Set(values.filter((it) => /^(string|number)$/.test(typeof it)).map(String))].filter((it) => it.length <= WORD_CHARS_MAX);

/** @type {(nodes: Node[]) => unknown[]} */
function keysIn(nodes) {
  const properties = nodes.flatMap((it) => (it.type === "ObjectExpression" ? it.properties : []));
  const pairs = nodes.flatMap((it) => (it.callee?.name === "Map" ? (it.arguments[0]?.elements ?? []) : []));
  return [...properties.map((it) => (it.computed ? undefined : it.key?.name)), ...literals([...properties.map((it) => it.key), ...pairs.map((it) => it?.elements?.[0])])];
}

/** The text of the file's part of guest/carry/names.js's `words` and `definitions`. @param {Node} tree @param {string[]} variables */
export function wordsIn(tree, variables) {
  const [all, outside] = [[...nodesIn(tree, () => true)], [...nodesIn(tree, (it) => !/Function/.test(it.type))]];
  const declared = new Set(short([...keysIn(all), ...literals(outside).filter((it) => typeof it === "string"), ...targets(outside).map((it) => it.property.name)]));
  const mentioned = short([...literals(all), ...targets(all).map((it) => it.property.name)]).filter((it) => !declared.has(it));
  const spelled = { declared: [...declared], mentioned, assigned: short(all.flatMap(assignedBy)), definitions: JSON.stringify(definitionsIn(tree, all, outside, variables)) };
  // It must add no line.
  return JSON.stringify(spelled).replace(/[\u2028\u2029]/g, (it) => `\\u${it.charCodeAt(0).toString(16)}`);
}

/** @type {(node: Node) => boolean} */
const storesInArgument = ({ callee }) => /^(Object|Reflect)$/.test(callee?.object?.name) && /^(assign|set|definePropert(y|ies))$/.test(callee.property.name);

/** The properties that it gives to anything but `this`. @param {Node} node @returns {unknown[]} */
function assignedBy(node) {
  if (storesInArgument(node)) return node.arguments[0]?.type === "ThisExpression" ? [] : [...keysIn(node.arguments.slice(1)), ...literals(node.arguments.slice(1, 2))];
  const target = node.type === "AssignmentExpression" ? node.left : undefined;
  if (!target?.property || target.object.type === "ThisExpression") return [];
  return target.computed ? literals([target.property]) : [target.property.name];
}

/** The name that `name.a.b()` begins with. @type {(node: Node | undefined) => string | undefined} */
const rootOf = (node) => node && (node.name ?? rootOf(node.object ?? node.callee));

/**
 * For each name, the words of the text that gives it its value, and the names that this text uses.
 * @param {Node} tree @param {Node[]} all @param {Node[]} outside Those that are in no function. @param {string[]} variables @returns {[string, string[], string[]][]}
 */
function definitionsIn(tree, all, outside, variables) {
  /** @type {Node[]} */
  const imports = tree.body.flatMap((/** @type {Node} */ it) => it.specifiers ?? []);
  const known = new Set([...variables, ...imports.map((it) => it.local.name), ...all.flatMap((it) => (it.type === "ForOfStatement" ? namesIn(it.left.declarations?.[0].id ?? { elements: [] }) : []))]);
  /** @type {[string | undefined, Node | undefined][]} */
  const texts = [];
  for (const node of all) {
    const target = node.id ?? (node.type === "AssignmentExpression" ? node.left : node.type === "ForOfStatement" ? node.left.declarations?.[0].id : undefined);
    if (node.type === "ExportDefaultDeclaration") texts.push(["default", node]);
    else if (target?.object) texts.push([/^(global(This)?|module|exports)$/.test(target.object.name) ? target.property.name : undefined, node]);
    else if (target && !(node.id && node.type.endsWith("Expression"))) texts.push(...namesIn(target).filter((it) => known.has(it)).map((it) => /** @type {[string, Node]} */ ([it, node.type === "ForOfStatement" ? node.right : node])));
  }
  // What a function stores in it may have been stored only after the start.
  for (const node of outside.filter((it) => /^(Assignment|Call)Expression$/.test(it.type))) texts.push([rootOf(storesInArgument(node) ? node.arguments[0] : (node.left?.object ?? node.callee?.object)), node]);
  /** @type {[string, string[], string[]][]} */
  const aliases = imports.map((it) => {
    const meant = it.exported ? it.local.name : (it.imported?.name ?? "default");
    return /** @type {[string, string[], string[]]} */ ([(it.exported ?? it.local).name, [], [meant]]);
  });
  const modules = new Set([...imports.map((it) => it.local.name), ...all.filter((it) => it.init?.callee?.name === "require").map((it) => it.id.name)]);
  /** @type {[string, string[], string[]][]} */
  const definitions = texts.filter(([name, node]) => name && node).map(([name, node]) => {
    const inside = [...nodesIn(node, () => true)];
    const used = inside.map((it) => (known.has(it.name) ? it.name : modules.has(it.object?.name) ? it.property.name : undefined));
    return [name, short([...keysIn(inside), ...literals(inside), ...targets(inside).map((it) => it.property.name)]), short(used).filter((it) => it !== name)];
  });
  return [...aliases, ...definitions].filter(([name, words, used]) => words.length > 0 || used.some((it) => it !== name));
}
