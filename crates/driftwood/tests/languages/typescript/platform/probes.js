const probes = [];

export const probe = (name, observe) => void probes.push([name, observe]);
export const sleep = (ms) => new Promise((resolve) => setTimeout(resolve, ms));

export async function runProbes() {
  for (const [name, observe] of probes) console.log(`${name}: ${JSON.stringify(await observe())}`);
}
