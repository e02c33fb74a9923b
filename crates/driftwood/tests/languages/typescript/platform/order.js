// The order of timers, and signals that must arrive.

import fs from "node:fs";
import { stat } from "node:fs/promises";
import http from "node:http";
import { Readable } from "node:stream";
import zlib from "node:zlib";

import { probeEach, sleep } from "./probes.js";

function compute(ms) {
  for (const end = Date.now() + ms; Date.now() < end; );
}

/** Runs `make` again if the machine stalled in it, since that moves deadlines past each other. */
async function withoutStall(make) {
  for (;;) {
    const start = performance.now();
    const result = make();
    const isSound = performance.now() - start < 50;
    compute(350);
    if (isSound) return result;
    await result;
  }
}

async function collectGarbage() {
  for (let round = 0; round < 30; round++) {
    Array.from({ length: 20_000 }, (_, at) => ({ text: `garbage ${at}` }));
    await sleep(1);
  }
}

async function orderOf(starts) {
  const order = [];
  await Promise.all(Object.entries(starts).map(([name, start]) => new Promise((resolve) => start(() => resolve(order.push(name))))));
  return order;
}

probeEach("timers", {
  "due together": () =>
    withoutStall(() =>
      orderOf({
        last: (done) => setTimeout(done, 300),
        signal: (done) => AbortSignal.timeout(200).addEventListener("abort", done),
        first: (done) => setTimeout(done, 100),
      }),
    ),
  "of one delay": () => orderOf({ one: (done) => setTimeout(done, 1), zero: (done) => setTimeout(done, 0), none: (done) => setTimeout(done) }),
  "after an immediate": async () => {
    // Node.js promises this order only to a callback of I/O.
    await stat("/");
    return orderOf({ timer: (done) => (setTimeout(done), compute(5)), immediate: (done) => setImmediate(done) });
  },
  "cleared when due": async () => {
    const fired = [];
    const timers = [0, 1, 2].map((at) => setTimeout(() => (fired.push(at), clearTimeout(timers[at + 1])), 5));
    compute(10);
    await sleep(10);
    return fired;
  },
});

probeEach("signals", {
  "through a collection": async () => {
    const [cancel, heard] = [new AbortController(), []];
    const withOwn = (signal) => AbortSignal.any([signal, new AbortController().signal]);
    const chained = withOwn(withOwn(cancel.signal));
    withOwn(cancel.signal).addEventListener("abort", () => heard.push("listener"));
    withOwn(withOwn(cancel.signal)).onabort = () => heard.push("handler");
    await collectGarbage();
    cancel.abort("reason");
    return [chained.reason, heard];
  },
  listeners: () => {
    const [cancel, remover, heard] = [new AbortController(), new AbortController(), []];
    cancel.signal.addEventListener("abort", function () {
      heard.push(["first", this === cancel.signal]);
    });
    cancel.signal.onabort = ({ target }) => heard.push(["handler", target.aborted]);
    cancel.signal.addEventListener("abort", () => heard.push("removed"), { signal: remover.signal });
    cancel.signal.addEventListener("abort", { handleEvent: ({ type }) => heard.push(type) });
    remover.abort();
    cancel.abort();
    return heard;
  },
});

probeEach("ticks", {
  "in a timer": async () => {
    const log = [];
    setTimeout(() => {
      Promise.resolve().then(() => log.push("promise"));
      process.nextTick(() => (log.push("tick"), process.nextTick(() => log.push("its tick"))));
    });
    await sleep(2);
    return log;
  },
  async "after a stream has failed"() {
    const stream = new Readable().destroy(new Error("heard"));
    for (let count = 0; count < 50; count++) await null;
    return new Promise((resolve) => (stream.on("error", ({ message }) => resolve(message)), setImmediate(resolve, "missed")));
  },
});

const PLACES = {
  "a microtask": (act) => queueMicrotask(act),
  "a tick": (act) => process.nextTick(act),
  "a file's callback": (act) => fs.stat("/", act),
  "a read's callback": (act) => fs.read(fs.openSync("/dev/null"), Buffer.alloc(1), 0, 1, null, act),
  "a file's promise": (act) => stat("/").then(act),
  "zlib's callback": (act) => zlib.gzip("", act),
  "an answer's callback": (act) => http.request(process.env.SERVER, { method: "HEAD" }, (answer) => (answer.resume(), act())).end(),
};
for (const [place, start] of Object.entries(PLACES)) {
  const starts = {
    tick: (done) => process.nextTick(done),
    promise: (done) => Promise.resolve().then(done),
    "tick's promise": (done) => process.nextTick(queueMicrotask, done),
    "tick's tick": (done) => process.nextTick(process.nextTick, done),
    "promise's tick": (done) => queueMicrotask(() => process.nextTick(done)),
    "late promise": (done) => Promise.resolve().then().then().then().then(done),
  };
  probeEach("ticks", { [`in ${place}`]: () => new Promise((resolve) => start(() => resolve(orderOf(starts)))) });
}
