// `process.nextTick`. As in Node.js, the ticks of an event come before any promise, and those of a microtask
// once no microtask is left.

import { bindContext } from "./context.js";
import { callBack } from "./report.js";

/** See build/microtasks.js. @type {any} */
const engine = globalThis;
const { hasMicrotasks, queueMicrotask: queueEngineMicrotask } = engine;
delete engine.hasMicrotasks;

/** @type {(() => void)[]} */
const ticks = [];
let [isInEvent, isWaiting] = [false, false];

/** @type {(callback: Function, ...args: unknown[]) => void} */
export function nextTick(callback, ...args) {
  if (typeof callback !== "function") throw Object.assign(new TypeError("a tick must be a function"), { code: "ERR_INVALID_ARG_TYPE" });
  ticks.push(bindContext(() => callBack(callback, undefined, ...args)));
  if (isInEvent || isWaiting) return;
  isWaiting = true;
  queueEngineMicrotask(runIfLast);
}

/** @returns {void} */
function runIfLast() {
  if (hasMicrotasks()) return void queueEngineMicrotask(runIfLast);
  isWaiting = false;
  withTicks(() => {});
}

/** Runs `work` as Node's event loop would, though here it is often a microtask. @type {<T>(work: () => T) => T} */
export function withTicks(work) {
  if (isInEvent) return work();
  isInEvent = true;
  try {
    return work();
  } finally {
    while (ticks.length > 0) for (const tick of ticks.splice(0)) tick();
    isInEvent = false;
  }
}
