// `node:events`. The package's `EventEmitter` can be called on an object, as old subclasses do.

import EventEmitter from "events";

const CAPTURES = Symbol();
const captureRejectionSymbol = Symbol.for("nodejs.rejection");
const errorMonitor = Symbol("events.errorMonitor");

const { init } = EventEmitter;
const { emit, listenerCount } = EventEmitter.prototype;

Object.assign(EventEmitter, {
  captureRejections: false,
  captureRejectionSymbol,
  errorMonitor,

  /** build/packages.js has the constructor pass its options on. */
  init(options) {
    init.call(this);
    if (options?.captureRejections || EventEmitter.captureRejections) this[CAPTURES] = true;
  },

  getEventListeners: (emitter, name) => emitter.listeners(name),
  getMaxListeners: (emitter) => emitter.getMaxListeners?.() ?? Infinity,

  /** An EventTarget has no limit here. */
  setMaxListeners(count, ...targets) {
    if (targets.length === 0) EventEmitter.defaultMaxListeners = count;
    for (const target of targets) target.setMaxListeners?.(count);
  },

  addAbortListener(signal, listener) {
    if (signal.aborted) queueMicrotask(listener);
    else signal.addEventListener("abort", listener, { once: true });
    return { [Symbol.dispose]: () => signal.removeEventListener("abort", listener) };
  },

  async once(emitter, name, { signal } = {}) {
    return new Promise((resolve, reject) => {
      const stop = listen(emitter, name, { signal }, (args) => (stop(), resolve(args)), (outcome) => reject(outcome.error));
    });
  },

  on: (emitter, name, options = {}) => queueEvents(emitter, name, options, (args) => args),
});

Object.assign(EventEmitter.prototype, {
  emit(name, ...args) {
    if (name === "error" && this._events?.[errorMonitor]) this.emit(errorMonitor, ...args);
    if (!this[CAPTURES] || !this._events?.[name]) return emit.call(this, name, ...args);
    for (const listener of this.rawListeners(name)) {
      listener.apply(this, args)?.then?.(undefined, (error) => process.nextTick(handleRejection, this, error, name, args));
    }
    return true;
  },

  listenerCount(name, listener) {
    return listener ? this.listeners(name).filter((it) => it === listener).length : listenerCount.call(this, name);
  },
});

function handleRejection(emitter, error, name, args) {
  if (emitter[captureRejectionSymbol]) return emitter[captureRejectionSymbol](error, name, ...args);
  // A listener for `error` that fails must not be called again.
  emitter[CAPTURES] = false;
  try {
    emitter.emit("error", error);
  } finally {
    emitter[CAPTURES] = true;
  }
}

/** Listens until the function that it returns is called, or it has called `handleEnd`. */
function listen(emitter, name, { signal, close = [] }, handleEvent, handleEnd) {
  if (signal?.aborted) throw abortError(signal);
  const removers = [];
  const add = (source, event, listener) => {
    const [adding, removing] = source.on ? ["on", "removeListener"] : ["addEventListener", "removeEventListener"];
    source[adding](event, listener);
    removers.push(() => source[removing](event, listener));
  };
  const stop = () => removers.splice(0).forEach((remove) => remove());
  const end = (outcome) => (stop(), handleEnd(outcome));
  add(emitter, name, (...args) => handleEvent(args));
  if (name !== "error" && emitter.on) add(emitter, "error", (error) => end({ error }));
  if (signal) add(signal, "abort", () => end({ error: abortError(signal) }));
  for (const event of close) add(emitter, event, () => end({}));
  return stop;
}

/** An iterator over events. A generator could not be ended while it waits, or before it has begun. */
export function queueEvents(emitter, name, options, valueOf) {
  const [values, readers] = [[], []];
  const { highWaterMark = Infinity, lowWaterMark = 1 } = options;
  let ending;
  let isPaused = false;
  const settle = () => {
    while (readers.length > 0 && (values.length > 0 || ending)) {
      const { resolve, reject } = readers.shift();
      if (values.length > 0) resolve({ value: values.shift(), done: false });
      else if (!("error" in ending)) resolve({ value: undefined, done: true });
      else {
        reject(ending.error);
        ending = {};
      }
    }
    if (isPaused ? values.length < lowWaterMark : values.length > highWaterMark) {
      isPaused = !isPaused;
      emitter[isPaused ? "pause" : "resume"]();
    }
  };
  const end = (outcome) => ((ending ??= outcome), stop(), settle());
  const stop = listen(emitter, name, options, (args) => (values.push(valueOf(args)), settle()), end);
  return {
    next: () => new Promise((resolve, reject) => (readers.push({ resolve, reject }), settle())),
    return: async () => (end({}), { value: undefined, done: true }),
    throw: (error) => end({ error }),
    [Symbol.asyncIterator]() {
      return this;
    },
  };
}

/** What Node's own functions fail with when their signal is aborted. */
export function abortError({ reason: cause }) {
  return Object.assign(new Error("The operation was aborted", { cause }), { name: "AbortError", code: "ABORT_ERR" });
}

export default EventEmitter;
