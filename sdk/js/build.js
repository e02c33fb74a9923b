// Turns a TypeScript or JavaScript project into a component. `driftwood build` runs this, once it
// has installed the project's dependencies.
//
// Usage: node build.js MAIN WORK. It leaves WORK/component.wasm.

import { readFile, writeFile } from "node:fs/promises";
import { isBuiltin } from "node:module";
import { dirname, join } from "node:path";
import { fileURLToPath } from "node:url";

import { componentize } from "@bytecodealliance/componentize-js";
import { parse } from "acorn";
import { build, formatMessages } from "esbuild";
import rewritePattern from "regexpu-core";

import { repairBindings } from "./repairs.js";

const sdk = fileURLToPath(new URL(".", import.meta.url));
const [main, work] = process.argv.slice(2);

const NO_NATIVE_CODE = "native code cannot run in a harness; use a pure JavaScript package, or call a service";
const NO_NODE = "a harness has the web's APIs (fetch, streams, crypto); use packages that work in a browser";

// Packages load their addons through these, by names that a bundler cannot follow.
const ADDON = /\.node$|^(bindings|node-gyp-build(-optional-packages)?|@mapbox\/node-pre-gyp)$/;

/** The package that a file belongs to, or else the file. */
const ownerOf = (path) => path.match(/.*node_modules\/((?:@[^/]+\/)?[^/]+)/)?.[1] ?? path;

const refusals = {
  name: "refusals",
  setup(bundler) {
    bundler.onResolve({ filter: ADDON }, ({ importer }) => ({
      errors: [{ text: `\`${ownerOf(importer)}\` has native code`, detail: NO_NATIVE_CODE }],
    }));
    // A library may try one of Node's modules, and do without it.
    bundler.onResolve({ filter: /^node:/ }, ({ path, kind }) =>
      kind === "dynamic-import" ? { path, namespace: "absent" } : undefined,
    );
    bundler.onLoad({ filter: /^/, namespace: "absent" }, ({ path }) => ({
      contents: `throw new Error("${path} exists only in Node.js")`,
    }));
  },
};

async function explain(errors) {
  const native = errors.find((error) => error.detail === NO_NATIVE_CODE);
  if (native) return `${native.text}\nhelp: ${NO_NATIVE_CODE}`;
  for (const { text, location } of errors) {
    const name = text.match(/^Could not resolve "(.*)"/)?.[1];
    if (name && isBuiltin(name)) {
      return `\`${ownerOf(location.file)}\` imports \`${name}\`, which exists only in Node.js\nhelp: ${NO_NODE}`;
    }
  }
  return "\n" + (await formatMessages(errors, { kind: "error" })).join("").trimEnd();
}

/** The engine has no tables for `\p{…}`, so each becomes the list of characters that it stands for. */
function spellOutProperties(source) {
  const literals = [];
  const onToken = (token) => /\\p\{/i.test(token.value?.pattern) && literals.push(token);
  parse(source, { ecmaVersion: "latest", sourceType: "module", onToken });
  return literals.reduceRight((text, { start, end, value: { pattern, flags } }) => {
    const plain = rewritePattern(pattern, flags, { unicodePropertyEscapes: "transform" });
    return `${text.slice(0, start)}/${plain}/${flags}${text.slice(end)}`;
  }, source);
}

async function bundle(outfile) {
  await build({
    entryPoints: [join(sdk, "guest/entry.js")],
    alias: { driftwood: join(sdk, "guest/serve.js"), "driftwood-main": main },
    external: ["wasi:*", "driftwood:*"],
    absWorkingDir: dirname(main),
    bundle: true,
    format: "esm",
    platform: "browser",
    target: "es2022",
    loader: { ".html": "text", ".md": "text", ".txt": "text" },
    // Left to itself, the bundler would make this a constant.
    define: { "process.env.NODE_ENV": "process.env.NODE_ENV" },
    plugins: [refusals],
    logLevel: "silent",
    outfile,
  });
  await writeFile(outfile, spellOutProperties(await readFile(outfile, "utf8")));
}

try {
  const sourcePath = join(work, "bundle.js");
  await bundle(sourcePath);
  await repairBindings();
  const { component } = await componentize({
    sourcePath,
    witPath: join(sdk, "wit"),
    worldName: "program",
    disableFeatures: ["fetch-event"],
  });
  await writeFile(join(work, "component.wasm"), component);
} catch (error) {
  console.error(error.errors ? await explain(error.errors) : (error.message ?? error));
  process.exitCode = 1;
}
