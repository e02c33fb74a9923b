// Edits to a bundle, for what the engine cannot be given from inside. None adds a line.
//
// - The engine has no hook on `await`, so each async function saves the current context (see
//   guest/context.js) in `__saved` before it is suspended, and puts it back wherever it can resume.
//   It keeps the one that it found there in `__outer`, and puts that back when it stops running.
// - A promise's `resolve` may be given a thenable, so `Promise` and its subclasses have their executors wrapped.
// - A regular expression that needs Unicode's tables is made by guest/text/regexp.js, and made-code.js sees what `eval` is given.
// - The bundler gives every function its original name with a call, which few need.
// - An `import()` that the bundler could not follow goes to the table of built-in modules.
// - A check for a feature does not see a stub. See features.js.
// - The project's own async functions, timers and `then`s say that they are pending. See labels.js.

import { parse } from "acorn";

import { needsTables } from "../guest/text/needs-tables.js";
import { FeatureChecks } from "./features.js";
import { labelOwnCode, lastingLocals } from "./labels.js";

/** The last arguments of `suspend`. */
const SAVE = "__saved = __driftwood.context, __outer, __outer = null";
const RESUME = "__outer = __driftwood.resume(__saved), __saved = null";
/** For the places that are reached both on resuming and in the ordinary way. */
const RESTORE = `if (__saved) ${RESUME};`;
const LEAVE = "if (__outer) __driftwood.context = __outer;";
/** The last argument of `iterate`. */
const ITERATING = "() => __saved = __driftwood.resumedContext(__saved)";

/** Returns `{ at, removed, text }`s, in order. */
export function findEdits(source, { usesContext, stubNames = [], own = [] }) {
  const tree = parse(source, { ecmaVersion: "latest", sourceType: "module", preserveParens: true });
  const labels = labelOwnCode(tree, own);
  const edits = [];
  const checks = new FeatureChecks(new Set(stubNames));
  const insert = (at, text, removed = 0) => void edits.push({ at, removed, text });
  const surround = (start, before, inner, end, after) => (insert(start, before), inner(), insert(end, after));

  /** `owner` is the async function whose own code this is, if any. `labelled` is where the labels of a statement start. */
  function visit(node, owner, labelled) {
    const children = () => visitChildren(node, owner, node.type === "LabeledStatement" ? (labelled ?? node.start) : undefined);
    checks.visit(node);
    switch (node.type) {
      case "ArrowFunctionExpression":
      case "FunctionDeclaration":
      case "FunctionExpression":
        return node.async && (usesContext || labels.has(node)) ? visitAsyncFunction(node) : visitChildren(node, null);
      case "Literal":
        if (!node.regex || !needsTables(node.regex.pattern, node.regex.flags)) return;
        return insert(node.start, ` __driftwood.RegExp(${JSON.stringify(node.regex.pattern)}, "${node.regex.flags}")`, node.raw.length);
      case "AssignmentExpression":
      case "AssignmentPattern":
      case "ExpressionStatement":
      case "Property":
      case "PropertyDefinition":
      case "VariableDeclarator":
        children();
        return dropNaming(node.right ?? node.init ?? node.value ?? node.expression, node.computed ? null : (node.left ?? node.id ?? node.key));
      case "CallExpression":
      case "NewExpression":
        if (labels.has(node)) return surround(node.start, ` __driftwood.timer(${JSON.stringify(labels.get(node))}, `, children, node.end, ")");
        if (evaluatesText(node)) {
          const [code, ...others] = node.arguments;
          visit(node.callee, owner);
          surround(code.start, "__driftwood.code(", () => visit(code, owner), code.end, ")");
          return others.forEach((other) => visit(other, owner));
        }
        if (usesContext && mayMakePromise(node)) {
          visitConstructor(node.callee, owner);
          return visit(node.arguments[0], owner);
        }
        return children();
      case "ClassDeclaration":
      case "ClassExpression":
        if (!usesContext || !node.superClass) return children();
        visitConstructor(node.superClass, owner);
        return visit(node.body, owner);
      case "MemberExpression":
        if (!labels.has(node)) break;
        return visitContinuation(node, owner);
      case "ImportExpression":
        insert(node.start, "__driftwood.");
        return children();
    }
    if (!owner) return children();
    switch (node.type) {
      case "AwaitExpression":
        insert(node.start, "__driftwood.first(");
        return surround(node.start + "await".length, " __driftwood.suspend(", children, node.end, `, ${SAVE}), ${RESUME})`);
      case "YieldExpression": {
        insert(node.start, "__driftwood.first(");
        if (!node.argument) return insert(node.end, ` __driftwood.suspend(void 0, ${SAVE}), ${RESUME})`);
        const [before, after] = node.delegate ? ["__driftwood.iterate(", `, ${ITERATING})`] : ["", ""];
        return surround(node.argument.start, ` __driftwood.suspend(${before}`, children, node.end, `${after}, ${SAVE}), ${RESUME})`);
      }
      case "ReturnStatement":
        return node.argument && visitResult(node.argument, owner);
      case "TryStatement":
        if (node.handler) restoreInHandler(node.handler);
        if (node.finalizer) insert(node.finalizer.start + 1, RESTORE);
        return children();
      case "ForOfStatement":
        return node.await ? visitForAwait(node, owner, labelled ?? node.start) : children();
      default:
        return children();
    }
  }

  function visitChildren(node, owner, labelled) {
    for (const key in node) {
      const value = node[key];
      if (Array.isArray(value)) for (const child of value) child && visit(child, owner);
      else if (typeof value?.type === "string") visit(value, owner, labelled);
    }
  }

  /** Makes `__name(value, "name")` into `(value)`, if that has the name anyway as the value of `target`. */
  function dropNaming(call, target) {
    if (call?.type !== "CallExpression" || call.callee.name !== "__name" || call.arguments.length !== 2) return;
    const [value, name] = call.arguments;
    const own = value.type === "Identifier" ? value : (value.id ?? target);
    if (own?.type !== "Identifier" || name.raw !== `"${own.name}"`) return;
    insert(call.start, "", "__name".length);
    insert(source.lastIndexOf(",", name.start), "", 1);
    insert(name.start, "", name.raw.length);
  }

  /** The call ends a chain of `?.`, so the method needs its own. */
  function visitContinuation(node, owner) {
    const { object, property } = node;
    const isOptional = (it) => Boolean(it) && (it.optional || isOptional(it.object ?? it.callee));
    insert(object.start, ` __driftwood.awaiting(${JSON.stringify(labels.get(node))}, `);
    visit(object, owner);
    const between = source.slice(object.end, property.start);
    insert(object.end, `)${between.replace(/\S/g, "")}${isOptional(node) ? "?." : "."}`, between.length);
  }

  function visitConstructor(node, owner) {
    surround(node.start, " (__driftwood.constructorFor(", () => visit(node, owner), node.end, "))");
  }

  function visitAsyncFunction(node) {
    const { params, body } = node;
    for (const parameter of params) visit(parameter, null);
    const count = (step, ...more) => (labels.has(node) ? `__driftwood.${step}(${[labels.get(node), ...more].map((it) => JSON.stringify(it))});` : "");
    const [before, after] = [`${usesContext ? "let __saved, __outer;" : ""}${count("begin", labels.has(node) && lastingLocals(body).join())} try {`, `} finally { ${count("end")}${usesContext ? LEAVE : ""} }`];
    const result = () => (usesContext ? visitResult(body, node) : visit(body, null));
    if (body.type !== "BlockStatement") return surround(body.start, `{ ${before} return (`, result, body.end, `) ${after} }`);
    // In a block, a function cannot share its name with another or with a `var`. So such a function
    // is made a `var` too, by an assignment at the top from the name that it is given instead.
    const declared = body.body.filter(({ type }) => type === "FunctionDeclaration").map(({ id }) => id);
    const variables = declared.length > 0 ? variablesOf(body) : [];
    const clashes = declared.filter((id) => variables.includes(id.name) || declared.some((other) => other !== id && other.name === id.name));
    insert(body.start + 1, before + clashes.map(({ name, start }) => `var ${name} = ${name}$${start};`).join(""));
    for (const { start, end } of clashes) insert(end, `$${start}`);
    visit(body, usesContext ? node : null);
    insert(body.end - 1, after);
  }

  /** A result that is a thenable has its `then` called later. A generator awaits its result. */
  function visitResult(value, owner) {
    const [before, after] = owner.generator ? [" __driftwood.suspend((", `), ${SAVE})`] : [" __driftwood.carry((", "))"];
    surround(value.start, before, () => visit(value, owner), value.end, after);
  }

  /** A pattern can run getters and defaults, so it is bound only once the context is back. */
  function restoreInHandler({ param, body }) {
    if (!param || param.type === "Identifier") return insert(body.start + 1, RESTORE);
    insert(param.start, `__caught) { ${RESTORE} let `);
    insert(param.end, " = (__caught");
    insert(body.start, "; ");
    insert(body.end, " }");
  }

  /** Likewise. Returns the statement that binds the loop's pattern, if it has one. */
  function moveLoopPattern(left, owner) {
    const [first, firstCheck] = [edits.length, checks.openings.length];
    visit(left, owner);
    if ((left.declarations?.[0].id ?? left).type === "Identifier") return "";
    const inner = [...checks.closings.splice(firstCheck), ...edits.splice(first), ...checks.openings.splice(firstCheck)].map((edit) => ({ ...edit, at: edit.at - left.start }));
    const pattern = applyEdits(source.slice(left.start, left.end), inner.sort(byPlace));
    insert(left.start, "const __item ", left.end - left.start);
    return left.declarations ? `${pattern} = __item; ` : `(${pattern} = __item); `;
  }

  /** The loop awaits before each pass of its body, and once more as it ends in any way. */
  function visitForAwait({ left, right, body, end }, owner, start) {
    insert(start, "try { ");
    const binding = moveLoopPattern(left, owner);
    surround(right.start, " __driftwood.suspend(__driftwood.iterate(", () => visit(right, owner), right.end, `, ${ITERATING}), ${SAVE})`);
    const pause = `__driftwood.suspend(void 0, ${SAVE})`;
    surround(body.start, `{ ${RESTORE} try { ${binding}`, () => visit(body, owner), body.end, ` } finally { ${RESTORE} ${pause} } }`);
    insert(end, ` } finally { ${RESTORE} }`);
  }

  visit(tree, null);
  // The sort is stable, which keeps edits at one place properly nested.
  return [...checks.closings, ...edits, ...checks.openings].sort(byPlace);
}

const byPlace = (one, other) => one.at - other.at;

/** `eval(code)`, `(0, eval)(code)` or `globalThis.eval(code)`. The script that wrap.js evaluates has been edited already. */
function evaluatesText({ callee, arguments: [code] }) {
  const called = callee.expression?.expressions?.at(-1) ?? callee;
  const name = /^(globalThis|global|self)$/.test(called.object?.name) ? called.property.name : called.name;
  return name === "eval" && code !== undefined && code.type !== "SpreadElement" && code.name !== "__script";
}

/** Code that a compiler has lowered for old engines knows `Promise` by another name. */
function mayMakePromise({ type, callee, arguments: args }) {
  return type === "NewExpression" && args.length === 1 && (callee.name === "Promise" || /FunctionExpression$/.test(args[0].type));
}

/** Every name that a `var` in a function's body may declare, and perhaps some more. */
function variablesOf(node, isDeclared = false) {
  if (node.type === "Identifier") return isDeclared ? [node.name] : [];
  if (/Function/.test(node.type)) return [];
  if (node.kind === "var") return node.declarations.flatMap(({ id }) => variablesOf(id, true));
  const children = Object.values(node).flat().filter((child) => typeof child?.type === "string");
  return children.flatMap((child) => variablesOf(child, isDeclared));
}

export function applyEdits(source, edits) {
  let from = 0;
  const parts = edits.map(({ at, removed, text }) => {
    const before = source.slice(from, at);
    from = at + removed;
    return before + text;
  });
  return parts.join("") + source.slice(from);
}
