// The standard AbortController and AbortSignal.

import { setTimeout } from "./timers.js";

let abort;

const isCapturing = (options) => Boolean(typeof options === "object" ? options?.capture : options);

export class AbortSignal extends EventTarget {
  aborted = false;
  reason = undefined;
  #onabort = null;
  #callOnabort;

  // A signal of `any` follows its sources, which may live much longer. They hold it weakly, unless
  // it has listeners. A source is never itself a follower, so no chain has a link to lose.

  /** Of a follower. */
  #sources;
  /** Of a follower: its listeners that do not capture, and those that do. */
  #listeners;
  /** Of a source: weak references, in the order in which they were made. */
  #followers = new Set();
  /** Of a source: the followers that have listeners. */
  #heldFollowers;
  #nextSweep = 0;

  static {
    abort = (signal, reason = new DOMException("The operation was aborted.", "AbortError")) => {
      if (signal.aborted) return signal;
      const followers = [...signal.#followers].map((follower) => follower.deref()).filter((follower) => follower && !follower.aborted);
      signal.#followers.clear();
      for (const each of [signal, ...followers]) Object.assign(each, { aborted: true, reason }).#updateHold();
      for (const each of [signal, ...followers]) each.dispatchEvent(new Event("abort"));
      return signal;
    };
  }

  static abort(reason) {
    return abort(new AbortSignal(), reason);
  }

  /** As in Node.js, this does not keep the program from ending. */
  static timeout(ms) {
    if (!(ms >= 0 && ms < 2 ** 32)) throw new RangeError("a timeout must be from 0 to 2^32 - 1 milliseconds");
    const signal = new AbortSignal();
    setTimeout(() => abort(signal, new DOMException("The operation timed out.", "TimeoutError")), ms).unref();
    return signal;
  }

  static any(iterable) {
    const [signals, follower] = [[...iterable], new AbortSignal()];
    const aborted = signals.find((signal) => signal.aborted);
    if (aborted) return abort(follower, aborted.reason);
    follower.#sources = [...new Set(signals.flatMap((signal) => signal.#sources ?? [signal]))];
    follower.#listeners = [new Set(), new Set()];
    for (const source of follower.#sources) source.#lead(follower);
    return follower;
  }

  get onabort() {
    return this.#onabort;
  }

  set onabort(handler) {
    this.#onabort = typeof handler === "function" ? handler : null;
    this.#callOnabort ??= (event) => this.#onabort(event);
    if (this.#onabort) this.addEventListener("abort", this.#callOnabort);
    else this.removeEventListener("abort", this.#callOnabort);
  }

  addEventListener(type, listener, options) {
    super.addEventListener(type, listener, options);
    if (type === "abort" && listener && !options?.signal?.aborted) this.#listeners?.[Number(isCapturing(options))].add(listener);
    this.#updateHold();
  }

  removeEventListener(type, listener, options) {
    super.removeEventListener(type, listener, options);
    if (type === "abort") this.#listeners?.[Number(isCapturing(options))].delete(listener);
    this.#updateHold();
  }

  throwIfAborted() {
    if (this.aborted) throw this.reason;
  }

  #updateHold() {
    if (!this.#sources) return;
    const isHeld = !this.aborted && this.#listeners.some(({ size }) => size > 0);
    for (const source of this.#sources) {
      if (isHeld) (source.#heldFollowers ??= new Set()).add(this);
      else source.#heldFollowers?.delete(this);
    }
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
