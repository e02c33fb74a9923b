// Has each of the project's own files tell guest/carry/ its top-level names and the locals of its closures, so that an upgrade can reach them.

import { realpathSync } from "node:fs";
import { readFile } from "node:fs/promises";
import { basename, extname, relative } from "node:path";

import { decode } from "@jridgewell/sourcemap-codec";
import { parse } from "acorn";
import { transform } from "esbuild";

import { shapeOf, written } from "./classes.js";
import { assigns, capturedLocals, namesIn, nodesIn } from "./closures.js";
import { notesOfInstances } from "./instances.js";
import { changesToLibraries } from "./libraries.js";
import { wordsIn } from "./words.js";

/** @typedef {Record<string, any>} Node */

const SYNTAX = { target: "es2022", supported: { "import-assertions": false, "import-attributes": true } };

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
      const { names, words, text } = await describe(source, loader, module, path).catch((error) => ({ names: JSON.stringify(error.message.split("\n")[0]), words: "{}", text: source }));
      // It comes first, since a top level may never end, and adds no line, so stacks still match the file.
      return { contents: `__driftwood.declare(${JSON.stringify(module)}, ${source.includes("/.driftwood/")}, ${names}, ${words});${module ? "" : mainFileIn(source)}${text}`, loader };
    });
  },
});

/** See guest/meta.js. A file that names `module` is taken for CommonJS. @param {string} source */
function mainFileIn(source) {
  if (!/import\s*\.\s*meta|__filename|require\.main/.test(source)) return "";
  const isScript = source.includes("require.main") && !/^\s*(im|ex)port\b/m.test(source);
  return `var __driftwoodFile = __driftwood.mainFile(${isScript ? "module" : ""});`;
}

/**
 * The text of an array of guest/carry/names.js's `Declaration`s, and the source with what declares its locals.
 * @param {string} source @param {string} loader @param {string} module @param {string} path
 */
async function describe(source, loader, module, path) {
  const tsconfigRaw = { compilerOptions: { experimentalDecorators: true, useDefineForClassFields: true } };
  // The parser knows less than the bundler does, so this leaves only what the engine will get.
  const { code, map } = await transform(source, { loader, tsconfigRaw, logLevel: "silent", sourcemap: true, ...SYNTAX });
  const offsetOf = offsetsIn(source, decode(JSON.parse(map).mappings));
  const shape = (/** @type {Node} */ node) => shapeOf(node, node?.loc ? source.slice(offsetOf(node.loc.start), offsetOf(node.body?.loc?.end ?? node.loc.end)) : "");
  const tree = parse(code, { ecmaVersion: "latest", sourceType: "module", allowReturnOutsideFunction: true, locations: true });
  const { body } = tree;
  /** @type {Node[]} */
  const statements = body.map((/** @type {Node} */ it) => it.declaration ?? it);
  const functions = new Set(statements.filter((it) => it.type === "FunctionDeclaration").map((it) => it.id?.name));
  /** @type {Map<string, Node>} */
  const found = new Map();
  for (const statement of statements) {
    if (!/^(Function|Class)Declaration$/.test(statement.type) || !statement.id) continue;
    found.set(statement.id.name, { kind: "code", ...shape(statement) });
  }
  for (const { kind, declarations } of statements.flatMap(declarationsIn)) {
    for (const { id, init } of declarations) {
      for (const name of namesIn(id)) found.set(name, describeVariable(name, kind, id.type === "Identifier" ? init : null, functions, source, shape));
    }
  }
  for (const { specifiers } of body.filter((/** @type {Node} */ it) => it.type === "ImportDeclaration" && isData(it.source))) {
    for (const { local } of specifiers.filter((/** @type {Node} */ it) => it.type !== "ImportNamespaceSpecifier")) found.set(local.name, { kind: "const", isData: true });
  }
  // Lowering adds helpers, which the file itself does not have.
  const words = new Set(source.match(/[\p{ID_Continue}$]+/gu));
  const entries = [...found].filter(([name]) => words.has(name)).map(([name, facts]) => declaration(name, name, facts));
  for (const name of globalsIn(tree)) entries.push(declaration(name, name, { kind: "let", isGlobal: true }));
  entries.push(...changesToLibraries(tree).filter((it) => words.has(it.root.split(".")[0])).map(declarationInLibrary));
  if (assignsToExports(tree)) entries.push(declaration("exports", "module.exports", { kind: "const", isLiteral: true }));
  let text = withLocals(source, tree, offsetOf, module);
  const exported = body.find((/** @type {Node} */ it) => it.type === "ExportDefaultDeclaration")?.declaration;
  // Only an import can name that value.
  if (module && exported && !/Function|Class|^(Identifier|Literal)$/.test(exported.type)) {
    entries.push(declaration("default", "__ownDefault", { kind: "const", isLiteral: isLiteral(exported) }));
    text += `\nimport __ownDefault from ${JSON.stringify(`./${basename(path)}`)};`;
  }
  return { names: `[${entries.join(", ")}]`, words: wordsIn(tree, [...found.keys(), ...capturedLocals(tree).map((it) => it.name)]), text };
}

/** @param {string} name @param {string} place How the code reaches it. @param {Node} facts */
function declaration(name, place, facts) {
  const setter = facts.kind === "let" ? `, set(__value) { ${place} = __value }` : "";
  return `{ facts: ${JSON.stringify(JSON.stringify({ name, ...facts }))}, get() { return ${place} }${setter} }`;
}

/** @param {import("./libraries.js").Change} change */
function declarationInLibrary({ path, root, how }) {
  const facts = { name: path, kind: how === "assigns" ? "let" : "const", inLibrary: how, isGlobal: root === "process.env" };
  // The environment would store `undefined` as a text.
  const setter = `, set(__value) { ${root === "process.env" ? `if (__value === undefined) delete ${path}; else ` : ""}${path} = __value }`;
  return `{ facts: ${JSON.stringify(JSON.stringify(facts))}, root() { return ${root} }, get() { return ${path} }${how === "assigns" ? setter : ""} }`;
}

/** The properties of the global object to which the file assigns anything but a function. @param {Node} tree @returns {Set<string>} */
function globalsIn(tree) {
  const assignments = [...nodesIn(tree, () => true)].filter((it) => it.type === "AssignmentExpression" && !/Function|Class/.test(it.right.type));
  const targets = assignments.map((it) => it.left).filter((it) => /^global(This)?$/.test(it.object?.name) && !it.computed);
  return new Set(targets.map((it) => `globalThis.${it.property.name}`));
}

/** Returns where a position of the tree is in the source. @param {string} source @param {number[][][]} lines Its decoded source map. */
function offsetsIn(source, lines) {
  const lineStarts = [0, ...Array.from(source.matchAll(/\r\n|[\r\n\u2028\u2029]/g), (it) => it.index + it[0].length)];
  return (/** @type {{ line: number, column: number }} */ at) => {
    const [, , line, column] = lines[at.line - 1]?.findLast((it) => it[0] <= at.column) ?? [];
    return line === undefined ? undefined : lineStarts[line] + column;
  };
}

/** @type {(path: Node | undefined) => boolean} */
const isData = (path) => String(path?.value).endsWith(".json");

/** Whether it is CommonJS, and exports anything but functions and its variables. @param {Node} tree */
function assignsToExports(tree) {
  /** @type {(it: Node) => boolean} */
  const isExports = (it) => Boolean(it) && (it.name === "exports" || (it.object?.name === "module" && it.property.name === "exports") || isExports(it.object));
  const isCode = (/** @type {Node} */ it) => /Function|Class|^Identifier$/.test(it?.type) || Boolean(it?.properties?.length && it.properties.every((/** @type {Node} */ part) => isCode(part.value)));
  const changes = [...nodesIn(tree, () => true)].filter((it) => (it.type === "AssignmentExpression" && !isCode(it.right) && it.left.type !== "Identifier") || it.type === "UpdateExpression");
  return !tree.body.some((/** @type {Node} */ it) => /^(Im|Ex)port/.test(it.type)) && changes.some((it) => isExports(it.left ?? it.argument));
}

/** Whether any function in its value is written right there. @param {Node?} node */
function isLiteral(node) {
  const isCall = (/** @type {Node} */ it) => /^(Call|New|Await|TaggedTemplate|Member)Expression$/.test(it.type) && !/^(Map|Set)$/.test(it.callee?.name);
  const value = node?.callee?.object?.name === "Object" && node.callee.property.name === "freeze" ? node.arguments[0] : node;
  return /^(Array|Object|New|\w*Function)Expression$/.test(value?.type) && ![...nodesIn(value, (it) => !/Function/.test(it.type))].some(isCall);
}

/**
 * Each captured local is declared if its block runs while the program starts. The tree is that of the code without its types.
 * @param {string} source @param {Node} tree @param {ReturnType<typeof offsetsIn>} offsetOf @param {string} module
 */
function withLocals(source, tree, offsetOf, module) {
  const insertions = capturedLocals(tree).flatMap(({ name, path, kind, init, at, isParameter, isPassed }) => {
    const [start, facts] = [offsetOf(leftmost(at).loc.start), describeVariable(name, isParameter && assigns(at, name) ? "let" : kind, init, new Set(), "", () => ({}))];
    if (start === undefined || !/^(let|const)$/.test(facts.kind)) return [];
    // The tree has a number after a name that shadows another.
    const spellings = [...nodesIn(at, () => true)].filter((it) => it.type === "Identifier" && it.name === name).map((it) => /^[\p{ID_Continue}$]+/u.exec(source.slice(offsetOf(it.loc.start), offsetOf(it.loc.start) + name.length + 1))?.[0]);
    const spelled = spellings.find((it) => it && name.startsWith(it) && /^\d*$/.test(name.slice(it.length))) ?? name;
    const [whole, declared] = [JSON.stringify([module, ...path, spelled].filter(Boolean).join(".")), declaration([...path, spelled].join("."), spelled, facts)];
    const declare = isPassed ? `wantsLoose(${whole}) && __driftwood.declareLoose(${whole}` : `declareLocal(${JSON.stringify(module)}`;
    const call = `__driftwood.isStarting && __driftwood.${declare}, ${declared})`;
    // What lowering has added is not in the source.
    if (isParameter && at.type !== "BlockStatement") {
      const arrow = source.lastIndexOf("=>", start - 2) + 2;
      return arrow > 1 && /^[\s(]*$/.test(source.slice(arrow, start)) ? [{ offset: arrow, text: ` ${call} ? 0 : ` }] : [];
    }
    return source.startsWith(at.kind ?? "{", start) ? [{ offset: at.kind ? start : start + 1, text: `;${call};` }] : [];
  });
  insertions.push(...notesOfInstances(source, tree, offsetOf, module));
  insertions.sort((a, b) => b.offset - a.offset);
  return insertions.reduce((whole, { offset, text }) => whole.slice(0, offset) + text + whole.slice(offset), source);
}

/** The source map has no position for a parenthesis. @param {Node} node @returns {Node} */
function leftmost(node) {
  const first = node.object ?? (node.type === "CallExpression" ? node.callee : undefined) ?? node.left ?? node.test ?? (node.type === "SequenceExpression" ? node.expressions[0] : undefined);
  return first ? leftmost(first) : node;
}

/** @param {string} name @param {string} kind @param {Node?} init @param {Set<string>} functions @param {string} source @param {(node: Node) => Node} shape @returns {Node} */
function describeVariable(name, kind, init, functions, source, shape) {
  const loaded = init?.argument ?? init;
  const isModule = loaded?.type === "ImportExpression" || (loaded?.callee?.name === "require" && !isData(loaded.arguments[0]));
  const type = kind !== "const" && new RegExp(`\\b(enum|class)\\s+${name.replaceAll("$", "\\$")}\\b`).exec(source)?.[1];
  if (kind === "const" && isModule) return { kind: "module" };
  if (type === "enum") return { kind: "code", isEnum: true };
  if (type || (kind === "const" && /(Class|Function)Expression/.test(init?.type))) return { kind: "code", ...shape(init) };
  if (kind === "let" || kind === "var") return { kind: "let", isLiteral: isLiteral(init) };
  const isMade = init?.type === "CallExpression" && (functions.has(init.callee.name) || /Function/.test(init.callee.type));
  return { kind: "const", isMade, isData: loaded?.callee?.name === "require" || undefined, isLiteral: isLiteral(init), written: name === name.toUpperCase() ? written(init) : undefined };
}

/** A `var` in a block belongs to the top level too. @param {Node} statement @returns {Node[]} */
function declarationsIn(statement) {
  if (statement.type === "VariableDeclaration") return [statement];
  return [...nodesIn(statement, (it) => !/Function|Class/.test(it.type))].filter((it) => it.kind === "var");
}
