// The standard AbortController and AbortSignal.

import { scheduleTask } from "./lifetime.js";
import { callBack } from "./report.js";

let abort;

export class AbortSignal extends EventTarget {
  aborted = false;
  reason = undefined;
  onabort = null;
  /** Weak references to the signals of `any` that follow this one, which may live much longer. */
  #followers = new Set();
  #nextSweep = 0;

  static {
    abort = (signal, reason = new DOMException("The operation was aborted.", "AbortError")) => {
      if (signal.aborted) return signal;
      Object.assign(signal, { aborted: true, reason });
      const event = new Event("abort");
      if (signal.onabort) callBack(signal.onabort, signal, event);
      signal.dispatchEvent(event);
      for (const follower of signal.#followers) if (follower.deref()) abort(follower.deref(), reason);
      return signal;
    };
  }

  static abort(reason) {
    return abort(new AbortSignal(), reason);
  }

  /** As in Node.js, this does not keep the program from ending. */
  static timeout(ms) {
    const signal = new AbortSignal();
    scheduleTask(() => abort(signal, new DOMException("The operation timed out.", "TimeoutError")), ms);
    return signal;
  }

  static any(signals) {
    const follower = new AbortSignal();
    for (const signal of signals) {
      if (signal.aborted) return abort(follower, signal.reason);
      signal.#lead(follower);
    }
    return follower;
  }

  throwIfAborted() {
    if (this.aborted) throw this.reason;
  }

  #lead(follower) {
    if (this.#followers.size >= this.#nextSweep) {
      for (const old of this.#followers) if (!old.deref() || old.deref().aborted) this.#followers.delete(old);
      this.#nextSweep = 2 * this.#followers.size;
    }
    this.#followers.add(new WeakRef(follower));
  }
}

export class AbortController {
  signal = new AbortSignal();

  abort(reason) {
    abort(this.signal, reason);
  }
}

/** The engine's `addEventListener` heeds only the engine's signals. */
export function letSignalsRemoveListeners() {
  const { addEventListener: add, removeEventListener: remove } = EventTarget.prototype;
  EventTarget.prototype.addEventListener = function (type, listener, options) {
    if (options?.signal?.aborted) return;
    add.call(this, type, listener, options ?? false);
    if (options?.signal) add.call(options.signal, "abort", () => remove.call(this, type, listener, options));
  };
}
