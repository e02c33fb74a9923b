// Gives one system the job of relaying streams, and prints a line of figures for each number of them.
// README.md has the method.

import cluster from "node:cluster";
import { once } from "node:events";
import { mkdtempSync, readdirSync, rmSync } from "node:fs";
import { readFile } from "node:fs/promises";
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

/** The CPU time of all processes that are confined to the system's cores, and of their children that have ended. */
function cpuSeconds() {
  const read = (/** @type {string} */ path) => readFile(path, "utf8");
  return readdirSync("/proc").filter(Number).reduce(async (sum, pid) => {
    const [status, stat] = await Promise.all([read(`/proc/${pid}/status`), read(`/proc/${pid}/stat`)]).catch(() => [""]);
    if (!status.includes(`Cpus_allowed_list:\t${values.cores}\n`)) return sum;
    return stat.split(") ")[1].split(" ").slice(11, 15).reduce((all, ticks) => all + Number(ticks) / 100, await sum);
  }, Promise.resolve(0));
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
    const before = await cpuSeconds();
    const delaysMs = await play(urls.slice(0, streams), Number(values.seconds));
    const events = (delaysMs.length * Number(values.seconds)) / (Number(values.seconds) - 1);
    const cpuUs = (((await cpuSeconds()) - before) * 1e6) / events;
    delaysMs.sort((a, b) => a - b);
    const [p50, p99] = [0.5, 0.99].map((share) => delaysMs[Math.floor(share * delaysMs.length)].toFixed(1));
    console.log(`${system} streams ${streams} p50 ${p50} p99 ${p99} ms, CPU ${cpuUs.toFixed(0)} µs an event`);
  }
} finally {
  await systems.stop();
  rmSync(folder, { recursive: true });
  for (const load of loads) load.kill();
}
