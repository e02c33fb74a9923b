// Whole programs, whose output and exit code are compared.

import { randomBytes } from "node:crypto";
import { gzipSync } from "node:zlib";

import { sleep } from "./probes.js";

async function fail() {
  await sleep(1);
  throw new Error("the work was not done");
}

/** Each of these keeps nothing, and would outgrow the test's `memory` if what it makes were not freed. */
const repeat = (turns, turn) => async () => {
  for (let done = 0; done < turns; done++) await Promise.all([turn(), sleep(0)]);
  console.log("finished");
};

const upload = new Uint8Array(1 << 20);

async function readStart(chunk, through) {
  const source = new ReadableStream({ start: (output) => output.enqueue(chunk) });
  const reader = source.pipeThrough(through).getReader();
  await reader.read();
  await reader.cancel();
}

let gzipStart;

/** mod.rs has their names too. */
export const ENDINGS = {
  rejects: fail,
  "rejects-and-exits": () => (process.on("beforeExit", () => process.exit(0)), fail()),
  "rejects-before-exit": () => (setImmediate(() => process.exit(0)), Promise.reject(new Error())),
  "throws-in-a-timer": () => setTimeout(() => null.field),
  "throws-in-a-listener": () => {
    const target = new EventTarget();
    target.addEventListener("event", () => null.field);
    target.dispatchEvent(new Event("event"));
  },
  catches: () => fail().catch(() => console.log("caught")),
  listens: () => (process.on("unhandledRejection", () => console.log("told")), fail()),
  "listens-for-exceptions": () => (process.on("uncaughtException", (_, origin) => console.log(origin)), fail()),
  "reads-for-ever": () => void new ReadableStream().getReader().read(),
  "waits-for-ever": () => new Promise(() => {}),
  uploads: repeat(400, () => new FormData().append("file", new Blob([upload]), "recording.wav")),
  "abandoned-gunzips": repeat(4000, () => readStart((gzipStart ??= gzipSync(randomBytes(1000)).subarray(0, 500)), new DecompressionStream("gzip"))),
};
