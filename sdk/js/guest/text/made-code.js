// Does to the regular expressions in code that is made at run time what the build does to the project's. See regexp.js.

import { needsTables } from "./needs-tables.js";

/** Source code, with a call in place of each literal that needs one. @param {any} code */
function withCalls(code) {
  if (typeof code !== "string" || !/\/[dgmsy]*[iuv][dgimsuvy]*(?![\w$])|\(\?[ms]*i/.test(code)) return code;
  /** @type {(token: { type: string, value: string, closed?: boolean }) => string} */
  const rewrite = ({ type, value, closed }) => {
    if (type !== "RegularExpressionLiteral" || !closed) return value;
    const end = value.lastIndexOf("/");
    const [source, flags] = [value.slice(1, end), value.slice(end + 1)];
    return needsTables(source, flags) ? ` RegExp(${JSON.stringify(source)}, "${flags}")` : value;
  };
  return Array.from(require("js-tokens").default(code), rewrite).join("");
}

// A direct `eval` cannot be wrapped, so the build has each call pass its text through this.
__driftwood.code = withCalls;

for (const { constructor } of [function () {}, async function () {}, function* () {}, async function* () {}]) {
  const maker = new Proxy(constructor, {
    apply: (target, _, parts) => target(...parts.map(withCalls)),
    construct: (target, parts, Class) => Reflect.construct(target, parts.map(withCalls), Class),
  });
  Object.defineProperty(constructor.prototype, "constructor", { value: maker });
  if (constructor === globalThis.Function) globalThis.Function = /** @type {FunctionConstructor} */ (maker);
}
