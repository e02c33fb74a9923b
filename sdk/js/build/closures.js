// Finds the locals that an inner function captures. Those may outlive their function, and hold a conversation.

/** @typedef {Record<string, any>} Node */
/** @typedef {{ name: string, path: string[], kind: string, init?: Node?, at: Node, isParameter?: boolean, isPassed?: boolean }} Local
 *   `at` declares it, or is the body of which it is a parameter. One that `isPassed` has no default, and so may be a variable of the caller's. */
/** @typedef {{ used: Set<string>, captured: Set<string> }} Free */

/** These have finished with a callback when they return. */
const CALLS_AT_ONCE = /^(map|flatMap|forEach|filter|find(Last)?(Index)?|some|every|reduce(Right)?|sort|toSorted|replace(All)?|from|Promise)$/;

/** @param {Node} node @returns {Node[]} */
export const childrenOf = (node) => Object.values(node).flat().filter((it) => typeof it?.type === "string");

/** @param {Node} node @param {(node: Node) => boolean} enters @returns {Generator<Node>} */
export function* nodesIn(node, enters) {
  yield node;
  if (enters(node)) for (const child of childrenOf(node)) yield* nodesIn(child, enters);
}

/** @param {Node} pattern @returns {string[]} */
export function namesIn(pattern) {
  if (pattern.type === "Identifier") return [pattern.name];
  const parts = pattern.properties ?? pattern.elements ?? [pattern.left ?? pattern.argument ?? pattern.value];
  return parts.filter(Boolean).flatMap(namesIn);
}

/** @param {Node} body @param {string} name */
export const assigns = (body, name) => [...nodesIn(body, () => true)].some((it) => /^(Assignment|Update)Expression$/.test(it.type) && (it.left ?? it.argument).name === name);

/** @param {Node} tree @returns {Local[]} */
export function capturedLocals(tree) {
  /** @type {Local[]} */
  const found = [];

  /** @param {Node} node @param {Node} parent @param {string[]} path @param {boolean} isInFunction @returns {Free} */
  function visit(node, parent, path, isInFunction) {
    if (node.type === "Identifier") return { used: new Set([node.name]), captured: new Set() };
    const isFunction = /Function/.test(node.type);
    if (isFunction || /^Class(Decl|Expr)/.test(node.type)) path = [...path, node.id?.name ?? parent.id?.name ?? parent.key?.name].filter(Boolean);
    /** @type {Free} */
    const free = { used: new Set(), captured: new Set() };
    const label = node.computed ? undefined : (node.property ?? (node.shorthand ? undefined : node.key));
    for (const child of childrenOf(node).filter((it) => it !== label)) {
      const { used, captured } = visit(child, node, path, isInFunction || isFunction);
      for (const name of used) free.used.add(name);
      for (const name of captured) free.captured.add(name);
    }
    for (const local of declaredBy(node, isInFunction)) {
      if (free.captured.delete(local.name)) found.push({ ...local, path });
      free.used.delete(local.name);
    }
    const callee = parent.callee?.property ?? parent.callee;
    const mayOutlive = isFunction ? parent.callee !== node && !CALLS_AT_ONCE.test(callee?.name) : node.type === "ClassBody";
    return mayOutlive ? { used: free.used, captured: free.used } : free;
  }

  visit(tree, tree, [], false);
  return found;
}

/** @param {Node} node @param {boolean} isInFunction @returns {Omit<Local, "path">[]} */
function declaredBy(node, isInFunction) {
  if (/Function/.test(node.type)) {
    return node.params.flatMap((/** @type {Node} */ it) => {
      const isPassed = it.type !== "AssignmentPattern" || node.expression;
      const isFresh = !isPassed && /^(Array|Object|New)Expression$/.test(it.right.type);
      return namesIn(it).map((name) => ({ name, kind: isFresh ? "let" : "const", at: node.body, isParameter: true, isPassed }));
    });
  }
  if (node.type !== "BlockStatement") return [];
  // Outside functions, a `var` belongs to the top level.
  const statements = node.body.filter((/** @type {Node} */ it) => it.type === "VariableDeclaration" && (isInFunction || it.kind !== "var"));
  return statements.flatMap((/** @type {Node} */ at) =>
    at.declarations.flatMap((/** @type {Node} */ { id, init }) => namesIn(id).map((name) => ({ name, kind: at.kind, init: id.type === "Identifier" ? init : null, at }))),
  );
}
