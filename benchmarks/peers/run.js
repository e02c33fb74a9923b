// Gives one system the job of relaying streams, and prints a line of figures for each number of them.
// README.md has the method.

import cluster from "node:cluster";
import { once } from "node:events";
import { mkdtempSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { parseArgs } from "node:util";
import { Systems } from "./systems.js";

const SYSTEMS = /** @type {const} */ (["native", "embedded", "replicated", "restate", "dbos"]);
const LOAD_PROCESSES = 8;
const WARM_UP_S = 4;

const { values, positionals } = parseArgs({
  allowPositionals: true,
  options: {
    cores: { type: "string", default: "0-7" },
    seconds: { type: "string", default: "10" },
    driftwood: { type: "string", default: `${import.meta.dirname}/../../target/release/driftwood` },
    manifest: { type: "string", default: `${import.meta.dirname}/relay/driftwood.toml` },
  },
});
const system = SYSTEMS.find((name) => name === positionals[0]);
if (!system) throw new Error(`usage: node run.js ${SYSTEMS.join("|")} STREAMS...`);

/** For how long the system's cores have been busy, from an arbitrary start. The kernel times idleness exactly, and only samples the rest. */
function busySeconds() {
  const [first, last] = values.cores.split("-").map(Number);
  const cores = readFileSync("/proc/stat", "utf8").split("\n").slice(first + 1, last + 2);
  return cores.reduce((sum, line) => {
    const [, , , , idle, iowait, , , stolen] = line.split(" ").map(Number);
    return sum + performance.now() / 1000 - (idle + iowait + stolen) / 100;
  }, 0);
}

/** Returns the events' delays. @param {string[]} urls @param {number} seconds @returns {Promise<number[]>} */
async function play(urls, seconds) {
  const answers = loads.map(async (load, share) => {
    load.send({ urls: urls.filter((_, index) => index % LOAD_PROCESSES === share), seconds });
    return (await once(load, "message"))[0];
  });
  return (await Promise.race([Promise.all(answers), failure])).flat();
}

cluster.setupPrimary({ exec: `${import.meta.dirname}/load.js`, serialization: "advanced" });
const loads = Array.from({ length: LOAD_PROCESSES }, () => cluster.fork());
const failure = once(cluster, "exit").then(() => Promise.reject(new Error("the load has failed")));
await Promise.all(loads.map((load) => once(load, "message")));

const folder = mkdtempSync(`${tmpdir()}/peers-`);
const systems = new Systems({ ...values, folder });
try {
  const addRelay = await systems[system]();
  /** @type {string[]} */
  const urls = [];
  for (const streams of positionals.slice(1).map(Number)) {
    while (urls.length < streams) urls.push(addRelay(urls.length));
    await play(urls.slice(0, streams), WARM_UP_S);
    const before = busySeconds();
    const delaysMs = await play(urls.slice(0, streams), Number(values.seconds));
    const events = (delaysMs.length * Number(values.seconds)) / (Number(values.seconds) - 1);
    const cpuUs = ((busySeconds() - before) * 1e6) / events;
    delaysMs.sort((a, b) => a - b);
    const [p50, p99] = [0.5, 0.99].map((share) => delaysMs[Math.floor(share * delaysMs.length)].toFixed(1));
    console.log(`${system} streams ${streams} p50 ${p50} p99 ${p99} ms, CPU ${cpuUs.toFixed(0)} µs an event`);
  }
} finally {
  await systems.stop();
  rmSync(folder, { recursive: true });
  for (const load of loads) load.kill();
}
