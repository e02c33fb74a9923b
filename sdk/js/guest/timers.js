// Timers as Node.js has them: objects that can be unreferenced, and that also work as numbers.

import { noteTimer } from "./carry/pending.js";
import { bindContext, currentContext, inContext } from "./context.js";
import { addDeadline, removeDeadline } from "./deadlines.js";
import { hold, release } from "./lifetime.js";
import { callBack } from "./report.js";
import { withTicks } from "./ticks.js";

const MAX_DELAY_MS = 2 ** 31 - 1;

/** The pending timers whose numbers have been asked for. */
const numbered = new Map();
let lastNumber = 0;

class Timeout {
  #callback;
  /** That of whoever started the timer, until it has finished. */
  #context;
  #delayMs;
  #orderMs;
  #repeats;
  #task;
  #number;
  #isReferenced = true;

  /** Node.js counts a timer's delay as `leastMs` at least, which here affects only the order. */
  constructor(callback, args, delayMs, repeats, leastMs = 1) {
    if (typeof callback !== "function") throw new TypeError("a timer's callback must be a function");
    this.#callback = noteTimer(this, () => withTicks(() => callBack(callback, this, ...args)));
    this.#delayMs = delayMs >= 0 && delayMs <= MAX_DELAY_MS ? Math.ceil(delayMs) : 0;
    this.#orderMs = Math.max(this.#delayMs && Math.trunc(delayMs), leastMs);
    this.#repeats = repeats;
    this.refresh();
  }

  /** Starts the delay again from now, even if the timer has fired. */
  refresh() {
    if (!this.#callback) return this;
    this.#context ??= currentContext();
    if (this.#task !== undefined) removeDeadline(this.#task);
    this.#task = addDeadline(() => this.#fire(), this.#delayMs, this.#orderMs);
    if (this.#isReferenced) hold(this);
    return this;
  }

  ref() {
    this.#isReferenced = true;
    if (this.#task !== undefined) hold(this);
    return this;
  }

  unref() {
    this.#isReferenced = false;
    release(this);
    return this;
  }

  /** For guest/carry/pending.js. */
  get isPending() {
    return this.#task !== undefined;
  }

  hasRef() {
    return this.#isReferenced;
  }

  close() {
    if (this.#task !== undefined) removeDeadline(this.#task);
    this.#task = this.#callback = undefined;
    this.#finish();
    return this;
  }

  [Symbol.dispose]() {
    this.close();
  }

  [Symbol.toPrimitive]() {
    this.#number ??= ++lastNumber;
    if (this.#task !== undefined) numbered.set(this.#number, this);
    return this.#number;
  }

  #fire() {
    this.#task = undefined;
    if (this.#repeats) this.refresh();
    inContext(this.#context, this.#callback, undefined, []);
    if (this.#task === undefined) this.#finish();
  }

  #finish() {
    this.#context = undefined;
    numbered.delete(this.#number);
    release(this);
  }
}

export const setTimeout = (callback, delayMs, ...args) => new Timeout(callback, args, delayMs, false);
export const setInterval = (callback, delayMs, ...args) => new Timeout(callback, args, delayMs, true);
export const setImmediate = (callback, ...args) => new Timeout(callback, args, 0, false, 0);

export function clearTimeout(timer) {
  (timer instanceof Timeout ? timer : numbered.get(Number(timer)))?.close();
}

export { clearTimeout as clearImmediate, clearTimeout as clearInterval };

const queueEngineMicrotask = globalThis.queueMicrotask;

export function queueMicrotask(callback) {
  if (typeof callback !== "function") throw new TypeError("a microtask must be a function");
  queueEngineMicrotask(bindContext(() => callBack(callback)));
}

for (const [timer, name] of [[setTimeout, "setTimeout"], [setImmediate, "setImmediate"]]) {
  timer[Symbol.for("nodejs.util.promisify.custom")] = (...args) => __driftwood.require("timers/promises")[name](...args);
}
