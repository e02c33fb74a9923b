// Names the project's own async functions, timers and callbacks of promises in a bundle. An upgrade waits for those that are pending.

import { childrenOf, namesIn } from "./closures.js";
import { moduleOf } from "./variables.js";

/** @typedef {Record<string, any>} Node */
/** @typedef {{ start: number, end: number, module: string }} Stretch */

const FUNCTION = /^(ArrowFunctionExpression|FunctionDeclaration|FunctionExpression)$/;

/** @param {string} file @returns {boolean} */
export const isOwn = (file) => !/^builtin:|^<stdin>$|node_modules\//.test(file);

/**
 * The stretches of `source` that come from the project's own files.
 * @param {number[][][]} lines Its decoded source map. @param {string[]} files @param {string} source @param {string} main @returns {Stretch[]}
 */
export function ownStretches(lines, files, source, main) {
  /** @type {Stretch[]} */
  const stretches = [];
  let [lineStart, last] = [0, -1];
  for (const segments of lines) {
    for (const [column, file] of segments) {
      if (file === undefined || file === last) continue;
      if (last >= 0 && isOwn(files[last])) stretches.at(-1).end = lineStart + column;
      if (isOwn(files[file])) stretches.push({ start: lineStart + column, end: source.length, module: moduleOf(files[file], main) });
      last = file;
    }
    lineStart = source.indexOf("\n", lineStart) + 1;
  }
  return stretches;
}

/**
 * A label is the module, what encloses the function, and its name. A callback with no name is called for its event, or else
 * for the function that takes it.
 * @param {Node} tree @param {Stretch[]} stretches @returns {Map<Node, string>}
 */
export function labelOwnCode(tree, stretches) {
  const labels = new Map();

  /** @param {Node} node @param {Node[]} parents @param {string[]} path @param {string[]} settlers The parameters of a promise's executor that it is in. */
  function visit(node, parents, path, settlers) {
    if (!stretches.some(({ start, end }) => start < node.end && node.start < end)) return;
    const module = stretches.find(({ start, end }) => start <= node.start && node.start < end)?.module;
    const label = (/** @type {string[]} */ steps, labelled = node) => labels.set(labelled, [module, ...steps].filter(Boolean).join("."));
    const own = node.arguments?.[0]?.name;
    const ofCallback = (/** @type {string} */ taker) => (own && own !== "undefined" ? [originalName(own, parents) ?? own] : [...path, taker]);
    const parent = parents.at(-1);
    if (module !== undefined && (FUNCTION.test(node.type) || /^Class(Decl|Expr)/.test(node.type)) && !isTopLevel(parents)) {
      path = [...path, nameOf(node, parents)];
      settlers = parent.type === "NewExpression" && parent.callee.name === "Promise" ? node.params.map((/** @type {Node} */ it) => it.name) : [];
      if (node.async) label(path);
    } else if (module !== undefined && node.type === "CallExpression" && timerOf(node) && !onlySettles(node.arguments[0], settlers)) {
      label(ofCallback(timerOf(node)));
    } else if (module !== undefined && node.type === "CallExpression" && deferrerOf(node)) {
      label(ofCallback(deferrerOf(node)));
    } else if (module !== undefined && node.type === "CallExpression" && continuationOf(node)) {
      label(ofCallback(continuationOf(node)), node.callee);
    }
    const inside = node.type === "ParenthesizedExpression" ? parents : [...parents, node];
    for (const child of childrenOf(node)) visit(child, inside, path, settlers);
  }

  visit(tree, [], [], []);
  return labels;
}

/** Whoever waits for that promise is pending for as long. @param {Node | undefined} callback @param {string[]} settlers */
function onlySettles(callback, settlers) {
  const body = callback?.body?.body?.length === 1 ? callback.body.body[0].expression : callback?.body;
  return settlers.length > 0 && settlers.includes(callback?.name ?? body?.callee?.name ?? "");
}

/** What is left to `catch` is no work that anybody waits for. @param {Node} call @returns {string | undefined} */
function continuationOf({ callee }) {
  const isMethod = callee.type === "MemberExpression" && !callee.computed && callee.object.type !== "Super";
  return isMethod ? callee.property.name.match(/^(then|finally)$/)?.[0] : undefined;
}

/** The locals of a function that outlast a pass of its loops, unless they are sure to hold no state. @param {Node} node @returns {string[]} */
export function lastingLocals(node) {
  if (node.type === "VariableDeclaration") {
    const isFixed = (/** @type {Node?} */ init) => node.kind === "const" && (/Function|^Literal$/.test(init?.type) || Boolean(naming(init)));
    return node.declarations.flatMap((/** @type {Node} */ it) => (isFixed(it.init) ? [] : namesIn(it.id)));
  }
  if (/^(For|While|DoWhile)/.test(node.type)) return node.init?.type === "VariableDeclaration" ? lastingLocals(node.init) : [];
  return /Statement$|^(CatchClause|SwitchCase)$/.test(node.type) ? childrenOf(node).flatMap(lastingLocals) : [];
}

/** As a global, or from `node:timers`. @param {Node} call @returns {string | undefined} */
function timerOf({ callee }) {
  const called = callee.expression?.expressions?.at(-1) ?? callee;
  const isOurs = /^(globalThis|global|self|import_(node_)?timers\d*)$/.test(called.object?.name) && !called.optional;
  return (isOurs ? called.property.name : called.name)?.match(/^(set(?:Timeout|Interval))\d*$/)?.[1];
}

/** What such a function returns sets timers for the project. @param {Node} call @returns {string | undefined} */
function deferrerOf({ callee }) {
  const called = callee.expression?.expressions?.at(-1) ?? callee;
  const name = called.property?.name === "default" ? called.object.name : (called.property ?? called).name;
  return callee.optional ? undefined : name?.match(/(debounce|throttle)\d*(_default)?\d*$/i)?.[1].toLowerCase();
}

/** The bundler makes a function of a module that is loaded on demand. @param {Node[]} parents */
const isTopLevel = (parents) => parents.at(-1).type === "Property" && /^__(esm|commonJS)$/.test(parents.at(-3)?.callee?.name);

/** @param {Node?} node @returns {string | undefined} */
const naming = (node) => (node?.callee?.name === "__name" ? node.arguments[1].value : undefined);

/** The bundler renames a function whose name is taken, and then gives it the original back. @param {string} name @param {Node[]} parents */
function originalName(name, parents) {
  const statements = parents.flatMap((it) => (Array.isArray(it.body) ? it.body : []));
  return naming(statements.findLast((it) => naming(it.expression) && it.expression.arguments[0].name === name)?.expression);
}

/** @param {Node} node @param {Node[]} parents @returns {string} */
function nameOf(node, parents) {
  const parent = parents.at(-1);
  const inClass = node.body?.type === "ClassBody" ? node.body.body.map((/** @type {Node} */ it) => naming(it.body?.[0]?.expression)).find(Boolean) : undefined;
  const declared = node.id && (originalName(node.id.name, parents) ?? node.id.name);
  const key = parent.key ?? parent.left?.property ?? parent.id;
  const call = parent.arguments?.includes(node) ? parent : undefined;
  const event = call?.arguments.find((/** @type {Node} */ it) => /^[\w$-]+$/.test(it.value) && typeof it.value === "string")?.value;
  const taker = (call?.callee.property ?? call?.callee)?.name?.replace(/\d+$/, "");
  const name = inClass ?? naming(parent) ?? declared ?? key?.name ?? key?.value ?? event ?? taker;
  return /^[\p{L}\p{N}_$-]+$/u.test(name ?? "") ? name : "<anonymous>";
}
