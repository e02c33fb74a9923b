// Bundles guest/, the part of the SDK that runs inside every program.

import { builtinModules, createRequire, isBuiltin } from "node:module";
import { fileURLToPath } from "node:url";

import { build } from "esbuild";

import { builtins } from "./builtins.js";
import { collationWeights } from "./collation.js";
import { editedPackages } from "./packages.js";
import { applyEdits, findEdits } from "./rewrite.js";
import { casedCharacters, cases, normalForms, unicodeProperties } from "./unicode.js";
import { timeZones } from "./zones.js";

const require = createRequire(import.meta.url);

/** guest/ imports these as `generated:NAME`. Each is text, which a program parses only if it must. */
const GENERATED = {
  cased: casedCharacters,
  cases,
  collation: collationWeights,
  "node-outline": () => JSON.stringify(nodeOutline()),
  "normal-forms": normalForms,
  properties: unicodeProperties,
  zones: timeZones,
};

export async function bundleRuntime() {
  const guest = fileURLToPath(new URL("../guest/", import.meta.url));
  // In guest/, `node:util` is our module and `util` is the package that it is made from.
  const isOurs = (name, importer) => isBuiltin(name) && (name.startsWith("node:") || !importer.startsWith(guest));
  const { outputFiles } = await build({
    entryPoints: [`${guest}entry.js`],
    external: ["wasi:*", "driftwood:*", "./project.js"],
    bundle: true,
    format: "esm",
    platform: "browser",
    target: "es2022",
    // What rewritten code calls, here and in the project. See rewrite.js.
    banner: { js: "const __driftwood = {};" },
    // Left to itself, the bundler would make this a constant.
    define: { "process.env.NODE_ENV": "process.env.NODE_ENV" },
    plugins: [builtins(isOurs), editedPackages, generated],
    minifyWhitespace: true,
    write: false,
  });
  const [{ text }] = outputFiles;
  return applyEdits(text, findEdits(text, { usesContext: true }));
}

const generated = {
  name: "generated",
  setup(bundler) {
    bundler.onResolve({ filter: /^generated:/ }, ({ path }) => ({ path: path.split(":")[1], namespace: "generated" }));
    bundler.onLoad({ filter: /^/, namespace: "generated" }, ({ path }) => ({ contents: GENERATED[path](), loader: "text" }));
  },
};

/** We have nearly all of these, and only their classes get stubs. Their functions' names are so common that features.js would edit most tests. */
const WITHOUT_STUBS = /^(assert|buffer|console|events|path|punycode|querystring|stream|string_decoder|timers|url)\b/;

/** These have no name without `node:`, and the Node.js that runs the build may be too old to have them. */
const PREFIXED = { "node:sea": ["getAsset", "isSea"], "node:sqlite": ["DatabaseSync", "StatementSync"], "node:test": [], "node:test/reporters": [] };

/** As JSON, the names that a stub may have. */
export const stubNames = () => JSON.stringify([...new Set(Object.values(nodeOutline()).flatMap((outline) => JSON.parse(outline).functions))]);

/** For each of Node's modules, as JSON: the names of its functions, and its tables of constants. */
function nodeOutline() {
  const outline = (name) => {
    const module = require(name);
    const entries = Object.entries(module);
    const isTable = ([key]) => name === "constants" || ["constants", "METHODS", "STATUS_CODES"].includes(key);
    const functions = entries.filter(([key, value]) => typeof value === "function" && (/^[A-Z]/.test(key) || !WITHOUT_STUBS.test(name))).map(([key]) => key);
    return JSON.stringify({ functions, constants: Object.fromEntries(entries.filter(isTable)) });
  };
  const names = builtinModules.filter((name) => !/^(_|node:)/.test(name));
  const prefixed = Object.entries(PREFIXED).map(([name, functions]) => [name, JSON.stringify({ functions })]);
  return Object.fromEntries([...names.map((name) => [name, outline(name)]), ...prefixed]);
}
