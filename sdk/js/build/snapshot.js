// From a project's bundle to its component, by way of a snapshot of the engine's memory.
//
// The engine compiles the bundle to bytecode during the build, so that all of an app's programs
// share it. Nothing but the engine's memory differs from one project to the next, so the component
// is a copy of an empty project's, with the sections that describe the memory replaced.

import { spawnSync } from "node:child_process";
import { copyFile, mkdir, readFile, rm, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { fileURLToPath } from "node:url";

import wizer from "@bytecodealliance/wizer";

const dir = fileURLToPath(new URL("../prepared", import.meta.url));

/** What prepare.js leaves. */
export const PREPARED = {
  dir,
  /** The SDK's guest code, bundled. It imports ./project.js. */
  runtime: join(dir, "runtime.js"),
  /** See features.js. */
  stubNames: join(dir, "stub-names.json"),
  /** The engine with our imports and exports spliced in, before it has run. */
  engine: join(dir, "engine.wasm"),
  /** The script that connects those to JavaScript. */
  bindings: join(dir, "bindings.js"),
  /** The variables from which the engine learns their names. */
  environment: join(dir, "environment.json"),
  /** The component of an empty project. */
  template: join(dir, "template.wasm"),
};

const HEADER_BYTES = 8;
const CORE_MODULE_SECTION = 1;
/** The ids of the memory, global, data and data count sections. */
const STATE_SECTIONS = [5, 6, 11, 12];

export async function makeComponent(project, work) {
  return withState(await readFile(PREPARED.template), await takeSnapshot(project, work));
}

/** Returns the engine as a core module that starts with `project` compiled and not yet run. */
export async function takeSnapshot(project, work) {
  const sources = join(work, "sources");
  const output = join(work, "snapshot.wasm");
  await mkdir(sources, { recursive: true });
  await writeFile(join(sources, "project.js"), project);
  await copyFile(PREPARED.runtime, join(sources, "runtime.js"));
  await copyFile(PREPARED.bindings, join(sources, "bindings.js"));
  const flags = ["--allow-wasi", "--inherit-env=true", "--wasm-bulk-memory=true", "--init-func=componentize.wizer"];
  const { status, stderr, error } = spawnSync(wizer, [...flags, "--mapdir=/::.", `-o=${output}`, PREPARED.engine], {
    cwd: sources,
    env: JSON.parse(await readFile(PREPARED.environment, "utf8")),
    input: "--initializer-script-path /bindings.js --strip-path-prefix / runtime.js",
    encoding: "utf8",
  });
  if (status !== 0) throw new Error(`the JavaScript engine cannot load the project:\n${error ?? stderr}`);
  const snapshot = await readFile(output);
  await rm(output);
  return snapshot;
}

/** Gives the engine inside `component` the memory and globals of `snapshot`. */
export function withState(component, snapshot) {
  const state = new Map(split(snapshot).map(({ id, body }) => [id, body]));
  const sections = split(component);
  const modules = sections.filter(({ id }) => id === CORE_MODULE_SECTION);
  const engine = modules.reduce((largest, next) => (next.body.length > largest.body.length ? next : largest));
  const replaced = split(engine.body).map(({ id, body }) => ({ id, body: STATE_SECTIONS.includes(id) ? state.get(id) : body }));
  engine.body = assemble(engine.body, replaced);
  return assemble(component, sections);
}

/** Modules and components alike are a header and then sections: an id, a length in LEB128, a body. */
export function split(wasm) {
  const sections = [];
  for (let at = HEADER_BYTES; at < wasm.length; ) {
    const [length, start] = readNumber(wasm, at + 1);
    sections.push({ id: wasm[at], body: wasm.subarray(start, (at = start + length)) });
  }
  return sections;
}

/** Reads LEB128, and returns where it ends too. */
export function readNumber(wasm, at) {
  let number = 0;
  for (let scale = 1, more = true; more; scale *= 0x80) {
    number += (wasm[at] & 0x7f) * scale;
    more = wasm[at++] >= 0x80;
  }
  return [number, at];
}

export const leb128 = (number) => (number < 0x80 ? [number] : [(number & 0x7f) | 0x80, ...leb128(number >>> 7)]);

export function assemble(original, sections) {
  const parts = sections.flatMap(({ id, body }) => [Buffer.from([id, ...leb128(body.length)]), body]);
  return Buffer.concat([original.subarray(0, HEADER_BYTES), ...parts]);
}
