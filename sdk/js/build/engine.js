// Makes the engine for wit/world.wit, and the component of an empty project.
//
// These are the steps of componentize-js's `componentize`, which takes them all for every build.
// Taken apart, only the snapshot has to be repeated.

import { readFile, writeFile } from "node:fs/promises";
import { fileURLToPath } from "node:url";

import { componentNew, preview1AdapterReactorPath } from "@bytecodealliance/jco";

import { saveFewerStacks } from "./promises.js";
import { repairBindings } from "./repairs.js";
import { PREPARED, takeSnapshot } from "./snapshot.js";
import { exposeInflate } from "./zlib.js";

const LIBRARY = new URL("../../node_modules/@bytecodealliance/componentize-js/lib/", import.meta.url);
const FEATURES = ["stdio", "random", "clocks", "http"];
const WORLD = [undefined, fileURLToPath(new URL("../wit", import.meta.url)), "program"];
const EMPTY_PROJECT = "export const runProject = null, usesContext = false, positions = null;";

export async function prepareEngine() {
  const { splicer } = await import(new URL("spidermonkey-embedding-splicer.js", LIBRARY));
  const stock = await readFile(new URL("starlingmonkey_embedding.wasm", LIBRARY));
  const { wasm, jsBindings, exports, imports } = splicer.spliceBindings(saveFewerStacks(stock), FEATURES, ...WORLD, false);
  await writeFile(PREPARED.engine, exposeInflate(wasm, stock));
  await writeFile(PREPARED.bindings, await repairBindings(jsBindings));
  await writeFile(PREPARED.environment, JSON.stringify(describe(exports, imports)));

  const module = splicer.stubWasi(await takeSnapshot(EMPTY_PROJECT, PREPARED.dir), FEATURES, ...WORLD);
  const adapters = [["wasi_snapshot_preview1", await readFile(preview1AdapterReactorPath())]];
  await writeFile(PREPARED.template, await componentNew(module, adapters));
}

/** The core signatures of the world's functions, as the variables that the engine reads. */
function describe(exports, imports) {
  const pointer = (isPointer) => (isPointer ? "*" : "");
  return Object.fromEntries([
    ...Object.entries({ DEBUG: "", SOURCE_NAME: "source.js", FEATURE_CLOCKS: "1" }),
    ...Object.entries({ EXPORT_CNT: `${exports.length}`, IMPORT_CNT: `${imports.length}` }),
    ...exports.flatMap(([name, { paramptr, params, retptr, ret, retsize }], index) => [
      [`EXPORT${index}_NAME`, name],
      [`EXPORT${index}_ARGS`, pointer(paramptr) + params],
      [`EXPORT${index}_RET`, pointer(retptr) + (ret ?? "")],
      [`EXPORT${index}_RETSIZE`, `${retsize}`],
    ]),
    ...imports.flatMap(([, name, argumentCount], index) => [
      [`IMPORT${index}_NAME`, name],
      [`IMPORT${index}_ARGCNT`, `${argumentCount}`],
    ]),
  ]);
}
