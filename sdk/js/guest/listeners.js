// Repairs to the engine's EventTarget, which heeds only the engine's signals, calls a listener on
// the global object, and does not report one that fails.

import { callBack } from "./report.js";

const { addEventListener: add, removeEventListener: remove } = EventTarget.prototype;

/** What the engine calls in each listener's place. */
const guards = new WeakMap();

EventTarget.prototype.addEventListener = function (type, listener, options) {
  if (!listener || options?.signal?.aborted) return;
  if (!guards.has(listener)) {
    const isFunction = typeof listener === "function";
    guards.set(listener, (event) => callBack(isFunction ? listener : listener.handleEvent, isFunction ? event.currentTarget : listener, event));
  }
  add.call(this, type, guards.get(listener), options ?? false);
  options?.signal?.addEventListener("abort", () => this.removeEventListener(type, listener, options));
};

EventTarget.prototype.removeEventListener = function (type, listener, options) {
  if (guards.has(listener)) remove.call(this, type, guards.get(listener), options ?? false);
};
