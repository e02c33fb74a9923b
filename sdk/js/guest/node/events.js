// `node:events`. The package's `EventEmitter` can be called on an object, as old subclasses do.

import EventEmitter from "events";

Object.assign(EventEmitter, {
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

  async once(emitter, name, options) {
    for await (const args of EventEmitter.on(emitter, name, options)) return args;
  },

  on(emitter, name, { signal, close = [] } = {}) {
    if (signal?.aborted) throw abortError(signal);
    const queue = [];
    let [wake, ending] = [];
    const removers = [];
    const listen = (source, event, listener) => {
      const [add, remove] = source.on ? ["on", "removeListener"] : ["addEventListener", "removeEventListener"];
      source[add](event, listener);
      removers.push(() => source[remove](event, listener));
    };
    const end = (outcome) => {
      ending ??= outcome;
      for (const remove of removers) remove();
      wake?.();
    };
    listen(emitter, name, (...args) => queue.push(args) && wake?.());
    if (name !== "error" && emitter.on) listen(emitter, "error", (error) => end({ error }));
    if (signal) listen(signal, "abort", () => end({ error: abortError(signal) }));
    for (const event of close) listen(emitter, event, () => end({}));

    return (async function* () {
      try {
        while (queue.length > 0 || !ending) {
          if (queue.length > 0) yield queue.shift();
          else await new Promise((resolve) => (wake = resolve));
        }
        if ("error" in ending) throw ending.error;
      } finally {
        end({});
      }
    })();
  },
});

/** What Node's own functions fail with when their signal is aborted. */
export function abortError({ reason: cause }) {
  return Object.assign(new Error("The operation was aborted", { cause }), { name: "AbortError", code: "ABORT_ERR" });
}

export default EventEmitter;
