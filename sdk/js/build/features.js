// Edits that make a check for a feature tell the truth.
//
// A function of Node's that we lack is a stub, so that `promisify(exec)` or `extends Worker` can be
// imported. But a library that asks whether a function exists has a way to do without. So wherever
// code tests a value that has the name of one of Node's functions, a stub reads as `undefined`.

/** @typedef {{ at: number, removed: number, text: string }} Edit */

/** A minifier gives shorter names to so many variables that most tests would be slowed. */
const SHORTEST_ALIAS = 3;

/** @type {(member: any) => string | undefined} */
const keyOf = ({ computed, property }) => (!computed ? property.name : typeof property.value === "string" ? property.value : undefined);

/**
 * Whether it is a name, or a path from one. No other edit starts or ends inside such an expression.
 * @type {(node: any) => boolean}
 */
function isPath(node) {
  if (node.type === "CallExpression") return node.arguments.length === 0 && node.callee.name?.startsWith("require_");
  return node.type === "MemberExpression" ? keyOf(node) !== undefined && isPath(node.object) : ["Identifier", "ThisExpression"].includes(node.type);
}

/** @type {(node: any) => any} */
const bare = (node) => (["ParenthesizedExpression", "ChainExpression"].includes(node?.type) ? bare(node.expression) : node);
/** @type {(node: any) => boolean} */
const isNothing = (node) => node.raw === "null" || node.name === "undefined" || node.operator === "void";
/** @type {(node: any) => boolean} */
const mayBeSkipped = (node) => node.type === "MemberExpression" && (node.optional || mayBeSkipped(node.object));

export class FeatureChecks {
  /** They go inside any other edit at the same place. @type {Edit[]} */
  openings = [];
  /** @type {Edit[]} */
  closings = [];
  #names;
  /** The variables that have been given such a function. @type {Set<string>} */
  #aliases = new Set();

  /** @param {Set<string>} names */
  constructor(names) {
    this.#names = names;
  }

  /**
   * Takes each node, in the order of the source.
   * @param {any} node
   */
  visit(node) {
    switch (node.type) {
      case "ConditionalExpression":
      case "IfStatement":
        return this.#test(node.test);
      case "UnaryExpression":
        return node.operator === "!" || node.operator === "typeof" ? this.#test(node.argument, node.operator === "typeof") : undefined;
      case "LogicalExpression":
        this.#test(node.left);
        return node.operator === "&&" ? this.#test(node.right) : undefined;
      case "BinaryExpression":
        if (node.operator === "in") return this.#hideIn(bare(node.right), node.left.value);
        if (/^[!=]=/.test(node.operator) && (isNothing(node.left) || isNothing(node.right))) return this.#test(isNothing(node.left) ? node.right : node.left);
        return node.operator === "instanceof" && node.right.name === "Function" ? this.#test(node.left) : undefined;
      case "CallExpression":
        if (node.callee.name === "Boolean" && node.arguments.length === 1) return this.#test(node.arguments[0]);
        if (!node.optional) return;
        return node.callee.type === "MemberExpression" ? this.#hideIn(node.callee.object, keyOf(node.callee)) : this.#test(node.callee);
      case "AssignmentExpression":
        return this.#assign(node.left, node.right);
      case "VariableDeclarator":
        return this.#assign(node.id, node.init);
    }
  }

  /** @type {(target: any, source: any) => void} */
  #assign(target, source) {
    if (this.#isFeature(bare(source))) this.#noteAlias(target);
    for (const { key, value } of target.properties ?? []) if (this.#names.has(key?.name)) this.#noteAlias(value);
  }

  /** @param {any} target */
  #noteAlias({ name }) {
    if (name?.length >= SHORTEST_ALIAS) this.#aliases.add(name);
  }

  /** @param {any} node */
  #isFeature(node) {
    if (node?.type === "Identifier") return this.#aliases.has(node.name);
    return node?.type === "MemberExpression" && this.#names.has(keyOf(node)) && isPath(node);
  }

  /** @type {(tested: any, mayBeUndeclared?: boolean) => void} */
  #test(tested, mayBeUndeclared = false) {
    const node = bare(tested);
    if (node.operator === "||" || node.operator === "??") return this.#test(node.right);
    if (!this.#isFeature(node)) return;
    if (mayBeUndeclared && node.name) this.#surround(node, `(typeof ${node.name} === "undefined" ? void 0 : __driftwood.real(`, "))");
    else this.#surround(node, "__driftwood.real(", ")");
  }

  /** @type {(owner: any, name: string) => void} */
  #hideIn(owner, name) {
    if (this.#names.has(name) && isPath(owner) && !mayBeSkipped(owner)) this.#surround(owner, "__driftwood.realOwner(", `, "${name}")`);
  }

  /** @type {(node: any, before: string, after: string) => void} */
  #surround({ start, end }, before, after) {
    this.openings.push({ at: start, removed: 0, text: before });
    this.closings.push({ at: end, removed: 0, text: after });
  }
}
