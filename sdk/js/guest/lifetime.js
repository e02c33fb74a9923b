// The program's tasks, and its end when it has nothing left to wait for, as in Node.js.
//
// The engine ends it when `run` returns, and traps if it runs out of work before that, so the work
// in progress has to be counted here.

import { enterContext } from "./context.js";
import { reportRejections } from "./report.js";

/** Looking after every task would double the number of times that a program is woken. */
const REJECTION_CHECK_MS = 1000;

const { setTimeout: setEngineTimer, clearTimeout: clearEngineTimer } = globalThis;

/** Timers, connections, and the promises of requests and reads. */
const busy = new Set();
let handleIdle;
let isCheckScheduled = false;

/** Runs `callback` as a task of its own, which does not keep the program alive. Returns an id. */
export function scheduleTask(callback, delayMs) {
  return setEngineTimer(() => {
    beginTask();
    callback();
  }, delayMs);
}

export { clearEngineTimer as cancelTask };

/** The engine has no hook for the end of a task, so a task's rejections are reported by the next. */
export function beginTask() {
  enterContext();
  reportRejections();
  if (isCheckScheduled) return;
  isCheckScheduled = true;
  setEngineTimer(() => {
    isCheckScheduled = false;
    enterContext();
    reportRejections();
  }, REJECTION_CHECK_MS);
}

export function hold(work) {
  busy.add(work);
}

export function release(work) {
  busy.delete(work);
  // Let the code that was waiting for that work start more before checking for idleness.
  if (busy.size === 0) scheduleTask(() => busy.size === 0 && handleIdle?.(), 0);
}

/** Never resolves once `keepAliveForever` has been called. */
export function whenIdle() {
  return new Promise((resolve) => {
    handleIdle = resolve;
    release();
  });
}

let isForever = false;

/** A server has no end, and so no need to pay for counting every read. */
export function keepAliveForever() {
  isForever = true;
  hold("forever");
}

export function keepAliveWhileReading() {
  countCalls(globalThis, ["fetch"]);
  countCalls(Response.prototype, ["arrayBuffer", "blob", "formData", "json", "text"]);
  countCalls(Blob.prototype, ["arrayBuffer", "bytes", "text"]);
  countCalls(ReadableStream.prototype, ["pipeTo"]);
  countCalls(ReadableStreamDefaultReader.prototype, ["read"]);
}

function countCalls(owner, names) {
  for (const name of names) {
    const original = owner[name];
    owner[name] = function (...args) {
      const promise = original.apply(this, args);
      if (isForever) return promise;
      hold(promise);
      return promise.finally(() => release(promise));
    };
  }
}
