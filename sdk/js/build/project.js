// Bundles a project and its dependencies.

import { isBuiltin } from "node:module";
import { basename, dirname } from "node:path";

import { decode } from "@jridgewell/sourcemap-codec";
import { build, formatMessages } from "esbuild";

import { awsOverHttp1 } from "./aws.js";
import { builtins } from "./builtins.js";
import { namedCalls } from "./calls.js";
import { withLeftOverBuilds } from "./left-over-builds.js";
import { splitBundle } from "./split.js";
import { ownVariables } from "./variables.js";
import { pakoOnEngine } from "./zlib.js";

const CONDITIONS = ["workerd", "worker"];

const NO_NATIVE_CODE = "native code cannot run in a harness; use a pure JavaScript package, or call a service";

// Packages load their addons through these, by names that a bundler cannot follow.
const ADDON = /\.node$|^(bindings|node-gyp-build(-optional-packages)?|@mapbox\/node-pre-gyp)$/;

/**
 * Their builds for Node.js work here, and their others give other results. That cannot be the rule, since
 * some builds for Node.js need what we lack. See journal/bugs/packages-got-builds-with-other-results.md.
 */
const FOR_NODE = ["iconv-lite", "stripe"];

/** See guest/meta.js. */
const OWN_FILE = {
  "import.meta": "__driftwoodFile.meta",
  __dirname: "__driftwoodFile.meta.dirname",
  __filename: "__driftwoodFile.meta.filename",
  "require.main": "__driftwoodFile.module",
};

/** See guest/text/intl.js. */
const INTL = { "Intl.Collator": "__driftwood.Collator", "Intl.Segmenter": "__driftwood.Segmenter" };

/** The package that a file belongs to, or else the file. */
const ownerOf = (path) => path.match(/.*node_modules\/((?:@[^/]+\/)?[^/]+)/)?.[1] ?? path;

/** Returns the parts that split.js makes, and the names of the files in their source maps. */
export async function bundleProject(main) {
  const { outputFiles: [map, { text }], metafile } = await bundle(main);
  const { mappings, sources: files } = JSON.parse(map.text);
  const parts = splitBundle({ text, lines: decode(mappings) }, files, metafile);
  return { ...parts, files, main: basename(main), usesContext: text.includes("async_hooks") };
}

/** Asking a plugin about every import is slow, so it is asked only about those that have failed. */
async function bundle(main, unresolved = new Set(), forNode = new Set(FOR_NODE)) {
  let built;
  try {
    built = await build(options(main, unresolved, forNode));
  } catch ({ errors }) {
    const tied = errors.flatMap(({ location, text }) => (text.startsWith('Could not resolve "cloudflare:') ? ownerOf(location.file) : []));
    if (tied.some((name) => !forNode.has(name))) return bundle(main, unresolved, new Set([...forNode, ...tied]));
    const names = errors.flatMap(({ text }) => text.match(/^Could not resolve "(.*)"$/)?.[1] ?? []);
    if (names.some((name) => !unresolved.has(name))) return bundle(main, new Set([...unresolved, ...names]), forNode);
    const native = errors.find((error) => error.detail === NO_NATIVE_CODE);
    if (native) throw new Error(`${native.text}\nhelp: ${NO_NATIVE_CODE}`);
    throw new Error("\n" + (await formatMessages(errors, { kind: "error" })).join("").trimEnd());
  }
  const leftOver = (await withLeftOverBuilds(dirname(main), built.metafile.inputs, CONDITIONS)).filter((name) => !forNode.has(name));
  return leftOver.length > 0 ? bundle(main, unresolved, new Set([...forNode, ...leftOver])) : built;
}

function options(main, unresolved, forNode) {
  return {
    stdin: { contents: `import ${JSON.stringify(main)};`, resolveDir: dirname(main) },
    absWorkingDir: dirname(main),
    bundle: true,
    format: "esm",
    target: "es2022",
    // The builds for Cloudflare Workers expect what we have: the web's APIs and Node's modules.
    // Those for browsers do without AsyncLocalStorage, and so lose features without a word.
    platform: "neutral",
    conditions: CONDITIONS,
    mainFields: ["module", "main"],
    loader: { ".html": "text", ".md": "text", ".txt": "text", ".wasm": "binary" },
    define: { ...OWN_FILE, ...INTL },
    plugins: [builtins((name) => /^(driftwood$|node:)/.test(name) || isBuiltin(name)), addons, awsOverHttp1, namedCalls, pakoOnEngine, ownVariables(main), buildsForNode(forNode), secondChance(unresolved)],
    // The bundler renames a function or a class whose name is taken. See rewrite.js.
    keepNames: true,
    // The engine keeps the text, so it is made short. Names stay, for the sake of stacks.
    minifyWhitespace: true,
    lineLimit: 200,
    legalComments: "none",
    logLevel: "silent",
    metafile: true,
    outfile: "project.js",
    sourcemap: "external",
    sourcesContent: false,
    write: false,
  };
}

const addons = {
  name: "addons",
  setup(bundler) {
    bundler.onResolve({ filter: ADDON }, ({ importer }) => ({
      errors: [{ text: `\`${ownerOf(importer)}\` has native code`, detail: NO_NATIVE_CODE }],
    }));
  },
};

const anyOf = (names) => [...names].map((name) => name.replace(/[^\w@/-]/g, "\\$&")).join("|");

/** For those above, and for packages whose builds for Workers import modules that only Cloudflare has. */
const buildsForNode = (packages) => ({
  name: "builds for Node.js",
  setup(bundler) {
    bundler.onResolve({ filter: new RegExp(`^(${anyOf(packages)})(/|$)`) }, async ({ path, kind, resolveDir }) => ({
      path: await resolveFor("node", { ...bundler.initialOptions, conditions: [] }, path, { kind, resolveDir }),
    }));
  },
});

/**
 * A package may have builds only for browsers and for Node.js. And a library may load an optional
 * dependency on demand, which has to fail then, as it would in Node.js, and not during the build.
 */
const secondChance = (unresolved) => ({
  name: "second chance",
  setup(bundler) {
    if (unresolved.size === 0) return;
    const filter = new RegExp(`^(${anyOf(unresolved)})$`);
    bundler.onResolve({ filter }, async ({ path, kind, importer, resolveDir }) => {
      for (const platform of ["neutral", "browser", "node"]) {
        const found = await resolveFor(platform, bundler.initialOptions, path, { kind, resolveDir });
        if (found) return { path: found };
      }
      const isOptional = importer.includes("node_modules") && ["dynamic-import", "require-call"].includes(kind);
      if (isOptional) return { path, external: true };
    });
  },
});

async function resolveFor(platform, { conditions, mainFields }, path, from) {
  let found;
  const setup = (bundler) => bundler.onStart(async () => void (found = await bundler.resolve(path, from)));
  await build({ platform, conditions, mainFields, bundle: true, logLevel: "silent", plugins: [{ name: "resolve", setup }] });
  return found.path;
}
