// One process of the load: a share of the model, and of the users who check and time what it sends.

import assert from "node:assert";
import { on, once } from "node:events";
import { createServer, get } from "node:http";
import { createInterface } from "node:readline";
import { setTimeout as sleep } from "node:timers/promises";

const MODEL_PORT = 9200;
const EVENTS_PER_S = 200;
const EVENT_BYTES = 200;

// The same in every process.
const nowMs = () => Number(process.hrtime.bigint() / 1000n) / 1000;

/** @type {import("node:http").RequestListener} */
async function model(request, response) {
  const began = nowMs();
  for (let event = 0; event < Number(request.url.slice(1)); event++) {
    const early = began + (event * 1000) / EVENTS_PER_S - nowMs();
    if (early > 0) await sleep(early);
    response.write(`${event} ${nowMs()} `.padEnd(EVENT_BYTES - 1, "x") + "\n");
  }
  response.end();
}

/** Returns the delay of each event after the first second. @param {string} url @param {number} seconds */
async function user(url, seconds) {
  await sleep(Math.random() * 500);
  const events = seconds * EVENTS_PER_S;
  const [answer] = await once(get(`${url}?model=http://127.0.0.1:${MODEL_PORT}/${events}`, { agent: false }), "response");
  /** @type {number[]} */
  const delaysMs = [];
  for await (const line of createInterface({ input: answer })) {
    const [event, sentMs] = line.split(" ", 2).map(Number);
    assert(event === delaysMs.length && line.length === EVENT_BYTES - 1, `event ${delaysMs.length} is ${line}`);
    delaysMs.push(nowMs() - sentMs);
  }
  assert.equal(delaysMs.length, events);
  return delaysMs.slice(EVENTS_PER_S);
}

await once(createServer({ keepAliveTimeout: 0 }, model).listen(MODEL_PORT, "127.0.0.1"), "listening");
process.send("ready");
for await (const [{ urls, seconds }] of on(process, "message")) {
  process.send((await Promise.all(urls.map((/** @type {string} */ url) => user(url, seconds)))).flat());
}
