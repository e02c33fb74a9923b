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
