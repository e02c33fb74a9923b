// Ends the program when it has nothing left to wait for, as Node.js does.
//
// The engine ends it when `run` returns, and traps if it runs out of work before that, so the work
// in progress has to be counted here.

import { callBack } from "./report.js";

export const { setTimeout: nativeSetTimeout, clearTimeout: nativeClearTimeout } = globalThis;

/** The ids of timers, and the promises of requests and reads. */
const busy = new Set();
let handleIdle;

export function keepAliveWhileBusy() {
  countTimers("setTimeout", "clearTimeout", { repeats: false });
  countTimers("setInterval", "clearInterval", { repeats: true });
  countCalls(globalThis, ["fetch"]);
  countCalls(Response.prototype, ["arrayBuffer", "blob", "formData", "json", "text"]);
  countCalls(ReadableStream.prototype, ["pipeTo"]);
  countCalls(ReadableStreamDefaultReader.prototype, ["read"]);
}

/** Never resolves once `keepAliveForever` has been called. */
export function whenIdle() {
  return new Promise((resolve) => {
    handleIdle = resolve;
    finish();
  });
}

const originals = [];

/** A server has no end, and so no need to pay for counting every read. */
export function keepAliveForever() {
  busy.add("forever");
  for (const [owner, name, original] of originals) owner[name] = original;
}

function finish(work) {
  busy.delete(work);
  // Let the code that was waiting for that work start more before checking for idleness.
  if (busy.size === 0) nativeSetTimeout(() => busy.size === 0 && handleIdle?.(), 0);
}

function countTimers(setName, clearName, { repeats }) {
  const { [setName]: set, [clearName]: clear } = globalThis;
  globalThis[setName] = (callback, delay, ...args) => {
    const id = set(() => {
      callBack(callback, undefined, ...args);
      if (!repeats) finish(id);
    }, delay ?? 0);
    busy.add(id);
    return id;
  };
  globalThis[clearName] = (id) => {
    if (!busy.has(id)) return;
    clear(id);
    finish(id);
  };
}

function countCalls(owner, names) {
  for (const name of names) {
    const original = owner[name];
    originals.push([owner, name, original]);
    owner[name] = function (...args) {
      const promise = original.apply(this, args);
      busy.add(promise);
      return promise.finally(() => finish(promise));
    };
  }
}
