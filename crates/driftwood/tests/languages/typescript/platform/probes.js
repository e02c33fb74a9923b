import { createHash } from "node:crypto";

const probes = [];

export const probe = (name, observe) => void probes.push([name, observe]);
export const sleep = (ms) => new Promise((resolve) => setTimeout(resolve, ms));

/** The result of each of `cases`, or "thrown". Errors' wordings differ between the two engines. */
export function probeEach(group, cases) {
  for (const [name, observe] of Object.entries(cases)) probe(`${group}, ${name}`, () => (async () => observe())().catch(() => "thrown"));
}

/** A web stream of these chunks. */
export const streamOf = (...chunks) => new ReadableStream({ start: (output) => (chunks.forEach((chunk) => output.enqueue(chunk)), output.close()) });

export async function runProbes() {
  for (const [name, observe] of probes) console.log(`${name}: ${JSON.stringify(await observe())}`);
}

/** For a result that is too long to print. */
export const digest = (text) => createHash("sha256").update(text).digest("hex").slice(0, 8);

/** Returns a function that picks from a list, in the same way on every run. */
export function randomChoices() {
  let state = 1;
  return (choices) => choices[(state = (state * 48271) % 0x7fffffff) % choices.length];
}
