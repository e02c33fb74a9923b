// What the text of one of the project's classes says of its fields, for guest/carry/ to compare with another code's.

import { assigns, nodesIn } from "./closures.js";

/** @typedef {Record<string, any>} Node */
/** @typedef {{ isThereAtOnce?: boolean, written?: string, empty?: string, type?: string, parameter?: number }} Field As in guest/carry/names.js. */

/** What a class gives its instances, and what it keeps itself. @param {Node?} node @param {string} text Its source, which still has the types. @returns {Node} */
export function shapeOf(node, text) {
  if (!node?.type.startsWith("Class")) return {};
  /** @type {Record<string, Field>[]} */
  const [fields, statics] = [Object.create(null), Object.create(null)];
  /** With two first values, it takes a run to tell which counts. @type {(name: string, field: Field) => void} */
  const add = (name, field) => void (fields[name] = fields[name]?.isThereAtOnce ? (field.isThereAtOnce ? { isThereAtOnce: true } : fields[name]) : field);
  for (const member of node.body.body) {
    if (member.type === "PropertyDefinition" && member.key.type === "Identifier" && !member.computed) {
      if (member.static) statics[member.key.name] = { written: written(member.value) };
      else add(member.key.name, member.value ? startingAs(member.value) : {});
    }
    const statements = member.kind === "constructor" ? member.value.body.body.map((/** @type {Node} */ it) => it.expression) : [];
    for (const it of member.static ? [] : nodesIn(member, (it) => !it.type.startsWith("Class"))) {
      if (it.type !== "AssignmentExpression" || it.left.object?.type !== "ThisExpression" || it.left.computed) continue;
      // A parameter stands for its default.
      const parameter = member.value?.params?.findIndex((/** @type {Node} */ part) => it.right.name && part.left?.name === it.right.name) ?? -1;
      const isDefault = parameter >= 0 && !assigns(member.value.body, it.right.name);
      const first = startingAs(statements.includes(it) && it.operator === "=" ? (isDefault ? member.value.params[parameter].right : it.right) : null);
      add(it.left.property.name, member.kind !== "constructor" ? {} : isDefault ? { ...first, parameter } : first);
    }
  }
  for (const [name, field] of Object.entries(fields)) field.type = annotationOf(name, text) ?? field.type;
  /** @type {Node[]} */
  const hidden = node.body.body.filter((/** @type {Node} */ it) => it.key?.type === "PrivateIdentifier");
  const hidesState = hidden.some((it) => it.static && it.type === "PropertyDefinition");
  const calls = [...nodesIn(node.body, (it) => !/^Class(Decl|Expr)/.test(it.type))].filter((it) => it.callee?.type === "Super");
  // The bundler's own constructors pass on `...arguments`, as a class without one does.
  const counts = calls.map((it) => (it.arguments.at(-1)?.argument?.name === "arguments" ? it.arguments.length - 1 : it.arguments.some((/** @type {Node} */ part) => part.type === "SpreadElement") ? 255 : it.arguments.length));
  return { fields, statics, passed: Math.max(0, ...counts), hidesState, hasPrivate: hidden.some((it) => !it.static) };
}

/** @param {Node?} first @returns {Field} */
function startingAs(first) {
  const empty = first?.type === "NewExpression" && first.arguments.length === 0 ? first.callee.name?.match(/^(Map|Set)$/)?.[0] : undefined;
  const scalar = first?.type === "Literal" && typeof first.value !== "object" ? typeof first.value : undefined;
  return { isThereAtOnce: true, written: written(first), empty, type: empty ?? scalar ?? first?.type.match(/^(Array|Object)Expression$/)?.[1] };
}

/** The parser sees no types, so only a plain one is read, and only if the class has no other for that name. @param {string} name @param {string} text */
function annotationOf(name, text) {
  const pattern = new RegExp(`(?<![\\w$])${name.replaceAll("$", "\\$")}[?!]?\\s*:\\s*(number|string|bigint|boolean|Date)\\s*[;,)=}\\n]`, "g");
  const found = new Set(Array.from(text.matchAll(pattern), (it) => it[1]));
  return found.size === 1 ? [...found][0] : undefined;
}

/** As JSON, if it is written out in full. @param {Node?} node @returns {string | undefined} */
export function written(node) {
  /** @type {(node: Node) => unknown} */
  const value = (it) => {
    if (it.type === "Literal" && !it.regex) return it.value;
    if (it.type === "TemplateLiteral" && it.expressions.length === 0) return it.quasis[0].value.cooked;
    if (it.type === "UnaryExpression" && it.operator === "-") return -value(it.argument);
    if (it.type === "ArrayExpression") return it.elements.map(value);
    if (it.type !== "ObjectExpression" || it.properties.some((/** @type {Node} */ part) => part.computed)) throw new TypeError("it is computed");
    return Object.fromEntries(it.properties.map((/** @type {Node} */ part) => [part.key.name ?? part.key.value, value(part.value)]));
  };
  try {
    return JSON.stringify(value(node));
  } catch {
    return undefined;
  }
}
