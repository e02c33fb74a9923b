// `process.nextTick`. A timer's ticks come before any promise, as in Node.js. Other code runs in a
// microtask, and the engine does not say when those have ended, so its ticks are microtasks too.

import { bindContext } from "./context.js";
import { callBack } from "./report.js";

const { queueMicrotask: queueEngineMicrotask } = globalThis;

/** Set while a timer fires. @type {(() => void)[] | undefined} */
let ticks;

/** @type {(callback: Function, ...args: unknown[]) => void} */
export function nextTick(callback, ...args) {
  if (typeof callback !== "function") throw Object.assign(new TypeError("a tick must be a function"), { code: "ERR_INVALID_ARG_TYPE" });
  const tick = bindContext(() => callBack(callback, undefined, ...args));
  if (ticks) ticks.push(tick);
  else queueEngineMicrotask(tick);
}

/** @param {() => void} work It must not throw. */
export function withTicks(work) {
  ticks = [];
  work();
  while (ticks.length > 0) for (const tick of ticks.splice(0)) tick();
  ticks = undefined;
}
