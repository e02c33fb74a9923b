// Has each of the project's own files tell guest/carry/ its top-level names and the locals of its closures, so that an upgrade can reach them.

import { realpathSync } from "node:fs";
import { readFile } from "node:fs/promises";
import { basename, extname, relative } from "node:path";

import { decode } from "@jridgewell/sourcemap-codec";
import { parse } from "acorn";
import { transform } from "esbuild";

import { capturedLocals, childrenOf, namesIn } from "./closures.js";

/** @typedef {Record<string, any>} Node */

/** A script with no `node_modules` in its path. The bundler's patterns cannot look ahead, and to be asked about every file is slow. */
const OWN_SCRIPT = (() => {
  const word = "node_modules";
  const others = [...word].map((letter, at) => `${word.slice(0, at)}(?:[^/${letter}][^/]*)?`);
  return new RegExp(`^(?:(?:${others.join("|")}|${word}[^/]+)/)*[^/]*\\.(?:[cm]?[jt]s|[jt]sx)$`);
})();

/**
 * The first steps of the names in a file. The main file's have none.
 * @param {string} file @param {string} main Both are relative to the project. @returns {string}
 */
export function moduleOf(file, main) {
  return file === main ? "" : file.replace(/(\/index)?\.\w+$/, "").replace(/^(\.\.\/)+/, "").replaceAll("/", ".");
}

/** A plugin for esbuild. @param {string} main The path of the main file. */
export const ownVariables = (main) => ({
  name: "own variables",
  /** @param {{ initialOptions: { absWorkingDir: string }, onLoad(options: object, load: (file: { path: string }) => Promise<object>): void }} bundler */
  setup(bundler) {
    const from = (/** @type {string} */ path) => relative(realpathSync(bundler.initialOptions.absWorkingDir), path);
    bundler.onLoad({ filter: OWN_SCRIPT, namespace: "file" }, async ({ path }) => {
      const source = (await readFile(path, "utf8")).replace(/^\ufeff/, "").replace(/^#!/, "//");
      const loader = extname(path).replace(/^\.[cm]?/, "");
      const module = moduleOf(from(path), from(realpathSync(main)));
      // If it cannot be read, the bundler will say why. Should that succeed, upgrades are refused.
      const { names, text } = await describe(source, loader, module, path).catch(() => ({ names: "null", text: source }));
      // It comes first, since a top level may never end, and adds no line, so stacks still match the file.
      return { contents: `__driftwood.declare(${JSON.stringify(module)}, ${source.includes("/.driftwood/")}, ${names});${text}`, loader };
    });
  },
});

/**
 * The text of an array of guest/carry/names.js's `Declaration`s, and the source with what declares its locals.
 * @param {string} source @param {string} loader @param {string} module @param {string} path
 */
async function describe(source, loader, module, path) {
  const tsconfigRaw = { compilerOptions: { experimentalDecorators: true, useDefineForClassFields: true } };
  const { code, map } = await transform(source, { loader, tsconfigRaw, logLevel: "silent", sourcemap: true });
  const tree = parse(code, { ecmaVersion: "latest", sourceType: "module", allowReturnOutsideFunction: true, locations: true });
  const { body } = tree;
  /** @type {Node[]} */
  const statements = body.map((/** @type {Node} */ it) => it.declaration ?? it);
  const functions = new Set(statements.filter((it) => it.type === "FunctionDeclaration").map((it) => it.id?.name));
  /** @type {Map<string, Node>} */
  const found = new Map();
  for (const statement of statements) {
    if (!/^(Function|Class)Declaration$/.test(statement.type) || !statement.id) continue;
    found.set(statement.id.name, { kind: "code", ...shapeOf(statement) });
  }
  for (const { kind, declarations } of statements.flatMap(declarationsIn)) {
    for (const { id, init } of declarations) {
      for (const name of namesIn(id)) found.set(name, describeVariable(name, kind, id.type === "Identifier" ? init : null, functions, source));
    }
  }
  // Lowering adds helpers, which the file itself does not have.
  const words = new Set(source.match(/[\p{ID_Continue}$]+/gu));
  const entries = [...found].filter(([name]) => words.has(name)).map(([name, facts]) => declaration(name, name, facts));
  for (const name of globalsIn(tree)) entries.push(declaration(name, name, { kind: "let", isGlobal: true }));
  let text = withLocals(source, tree, decode(JSON.parse(map).mappings), module);
  const exported = body.find((/** @type {Node} */ it) => it.type === "ExportDefaultDeclaration")?.declaration;
  // Only an import can name that value.
  if (module && /^(Array|Object|New|Call)Expression$/.test(exported?.type)) {
    entries.push(declaration("default", "__ownDefault", { kind: "const" }));
    text += `\nimport __ownDefault from ${JSON.stringify(`./${basename(path)}`)};`;
  }
  return { names: `[${entries.join(", ")}]`, text };
}

/** @param {string} name @param {string} place How the code reaches it. @param {Node} facts */
function declaration(name, place, facts) {
  const setter = facts.kind === "let" ? `, set(__value) { ${place} = __value }` : "";
  return `{ facts: ${JSON.stringify(JSON.stringify({ name, ...facts }))}, get() { return ${place} }${setter} }`;
}

/** The properties of the global object to which the file assigns anything but a function. @param {Node} tree @returns {Set<string>} */
function globalsIn(tree) {
  const assignments = [...nodesIn(tree, () => true)].filter((it) => it.type === "AssignmentExpression" && !/Function|Class/.test(it.right.type));
  const targets = assignments.map((it) => it.left).filter((it) => /^global(This)?$/.test(it.object?.name) && !it.computed);
  return new Set(targets.map((it) => `globalThis.${it.property.name}`));
}

/**
 * Each captured local is declared if its block runs while the program starts. The tree is that of the code without its types.
 * @param {string} source @param {Node} tree @param {number[][][]} lines Its decoded source map. @param {string} module
 */
function withLocals(source, tree, lines, module) {
  const lineStarts = [0, ...Array.from(source.matchAll(/\r\n|[\r\n\u2028\u2029]/g), (it) => it.index + it[0].length)];
  const insertions = capturedLocals(tree).flatMap(({ name, path, kind, init, at }) => {
    const [, , line, column] = lines[at.loc.start.line - 1]?.findLast((it) => it[0] <= at.loc.start.column) ?? [];
    const [start, facts] = [lineStarts[line] + column, describeVariable(name, kind, init, new Set(), "")];
    // What lowering has added is not in the source.
    if (line === undefined || !source.startsWith(at.kind ?? "{", start) || !/^(let|const)$/.test(facts.kind)) return [];
    const text = `;__driftwood.isStarting && __driftwood.declareLocal(${JSON.stringify(module)}, ${declaration([...path, name].join("."), name, facts)});`;
    return [{ offset: at.kind ? start : start + 1, text }];
  });
  insertions.sort((a, b) => b.offset - a.offset);
  return insertions.reduce((whole, { offset, text }) => whole.slice(0, offset) + text + whole.slice(offset), source);
}

/** @param {string} name @param {string} kind @param {Node?} init @param {Set<string>} functions @param {string} source @returns {Node} */
function describeVariable(name, kind, init, functions, source) {
  const loaded = init?.argument ?? init;
  const isModule = loaded?.type === "ImportExpression" || loaded?.callee?.name === "require";
  const isType = kind !== "const" && new RegExp(`\\b(enum|class)\\s+${name.replaceAll("$", "\\$")}\\b`).test(source);
  if (kind === "const" && isModule) return { kind: "module" };
  if (isType || (kind === "const" && /(Class|Function)Expression/.test(init?.type))) return { kind: "code", ...shapeOf(init) };
  if (kind === "let" || kind === "var") return { kind: "let" };
  const isMade = init?.type === "CallExpression" && (functions.has(init.callee.name) || /Function/.test(init.callee.type));
  return { kind: "const", isMade, written: name === name.toUpperCase() ? written(init) : undefined };
}

/** A `var` in a block belongs to the top level too. @param {Node} statement @returns {Node[]} */
function declarationsIn(statement) {
  if (statement.type === "VariableDeclaration") return [statement];
  return [...nodesIn(statement, (it) => !/Function|Class/.test(it.type))].filter((it) => it.kind === "var");
}

/** @param {Node} node @param {(node: Node) => boolean} enters @returns {Generator<Node>} */
function* nodesIn(node, enters) {
  yield node;
  if (enters(node)) for (const child of childrenOf(node)) yield* nodesIn(child, enters);
}

/** What a class gives its instances, and what it keeps itself. @param {Node?} node @returns {Node} */
function shapeOf(node) {
  if (!node?.type.startsWith("Class")) return {};
  /** @type {Record<string, { isThereAtOnce?: boolean, written?: string }>[]} */
  const [fields, statics] = [Object.create(null), Object.create(null)];
  for (const member of node.body.body) {
    if (member.type === "PropertyDefinition" && member.key.type === "Identifier" && !member.computed) {
      (member.static ? statics : fields)[member.key.name] = { isThereAtOnce: Boolean(member.value), written: written(member.value) };
    }
    for (const { type, left } of member.static ? [] : nodesIn(member, (it) => !it.type.startsWith("Class"))) {
      if (type !== "AssignmentExpression" || left.object?.type !== "ThisExpression" || left.computed) continue;
      (fields[left.property.name] ??= {}).isThereAtOnce ||= member.kind === "constructor";
    }
  }
  /** @type {Node[]} */
  const hidden = node.body.body.filter((/** @type {Node} */ it) => it.key?.type === "PrivateIdentifier");
  const hidesState = hidden.some((it) => it.static && it.type === "PropertyDefinition");
  return { fields, statics, hidesState, hasPrivate: hidden.some((it) => !it.static) };
}

/** As JSON, if it is written out in full. @param {Node?} node @returns {string | undefined} */
function written(node) {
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
