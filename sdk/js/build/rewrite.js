// Edits to a bundle, for what the engine cannot be given from inside. None adds a line.
//
// - The engine has no hook on `await`, so each async function saves the current context (see
//   guest/context.js) in `__saved` before it is suspended, and puts it back wherever it can resume.
// - A regular expression that may have `\p{…}` in it is made by guest/regexp.js.
// - An `import()` that the bundler could not follow goes to the table of built-in modules.

import { parse } from "acorn";

const SAVE = "__saved = __driftwood.context";
/** For the places that are reached both on resuming and in the ordinary way. */
const RESTORE = "if (__saved) __driftwood.context = __saved, __saved = null;";

/** Returns `{ at, removed, text }`s, in order. */
export function findEdits(source, { usesContext }) {
  const edits = [];
  const insert = (at, text, removed = 0) => void edits.push({ at, removed, text });
  const surround = (start, before, inner, end, after) => (insert(start, before), inner(), insert(end, after));

  /** `labelled` is where the labels of a statement start. */
  function visit(node, isAsync, labelled) {
    const children = () => visitChildren(node, isAsync, node.type === "LabeledStatement" ? (labelled ?? node.start) : undefined);
    switch (node.type) {
      case "ArrowFunctionExpression":
      case "FunctionDeclaration":
      case "FunctionExpression":
        return node.async && usesContext ? visitAsyncFunction(node) : visitChildren(node, false);
      case "Literal":
        if (!/\\p\{/i.test(node.regex?.pattern)) return;
        return insert(node.start, ` __driftwood.RegExp(${JSON.stringify(node.regex.pattern)}, "${node.regex.flags}")`, node.raw.length);
      case "CallExpression":
      case "NewExpression":
        // The bundler renames any variable that would hide the global.
        if (node.callee.name === "RegExp") insert(node.callee.start, "__driftwood.");
        return children();
      case "ImportExpression":
        insert(node.start, "__driftwood.");
        return children();
    }
    if (!isAsync) return children();
    switch (node.type) {
      case "AwaitExpression":
        insert(node.start, "__driftwood.resume(");
        return surround(node.start + "await".length, " __driftwood.carry(", children, node.end, `, ${SAVE}), __saved, __saved = null)`);
      case "YieldExpression":
        // `next` resumes a plain `yield` at once, and in its caller's context.
        insert(node.start, node.delegate ? "__driftwood.resume(" : "__driftwood.first(");
        if (!node.argument) return insert(node.end, ` void (${SAVE}), __saved = null)`);
        return surround(node.argument.start, " __driftwood.first(", children, node.end, `, ${SAVE}), __saved, __saved = null)`);
      case "ReturnStatement":
        return node.argument && visitResult(node.argument);
      case "TryStatement":
        if (node.handler) insert(node.handler.body.start + 1, RESTORE);
        if (node.finalizer) insert(node.finalizer.start + 1, RESTORE);
        return children();
      case "ForOfStatement":
        return node.await ? visitForAwait(node, labelled ?? node.start) : children();
      default:
        return children();
    }
  }

  function visitChildren(node, isAsync, labelled) {
    for (const key in node) {
      const value = node[key];
      if (Array.isArray(value)) for (const child of value) child && visit(child, isAsync);
      else if (typeof value?.type === "string") visit(value, isAsync, labelled);
    }
  }

  function visitAsyncFunction({ params, body }) {
    for (const parameter of params) visit(parameter, false);
    if (body.type !== "BlockStatement") return surround(body.start, "{ let __saved; return ", () => visitResult(body), body.end, " }");
    insert(body.start + 1, "let __saved;");
    visit(body, true);
  }

  /** A result that is a thenable has its `then` called later. */
  function visitResult(value) {
    surround(value.start, " __driftwood.carry((", () => visit(value, true), value.end, "))");
  }

  /** The loop awaits before each pass of its body, and once more as it ends in any way. */
  function visitForAwait({ left, right, body, end }, start) {
    insert(start, "try { ");
    visit(left, true);
    surround(right.start, " __driftwood.first(", () => visit(right, true), right.end, `, ${SAVE})`);
    surround(body.start, `{ ${RESTORE} try { `, () => visit(body, true), body.end, ` } finally { ${RESTORE} ${SAVE} } }`);
    insert(end, ` } finally { ${RESTORE} }`);
  }

  visit(parse(source, { ecmaVersion: "latest", sourceType: "module", preserveParens: true }), false);
  // The sort is stable, which keeps edits at one place properly nested.
  return edits.sort((one, other) => one.at - other.at);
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
