// Owns all that the controller has said: about which path, and how long ago.
//
// The pages keep nothing and fetch nothing. Each time that they are drawn, they ask `know` for the paths that they show.
// A path is polled by itself for as long as it is asked for, and is then forgotten. So no answer can
// appear under another name, and no call that fails or hangs can hold up the others.

import { call, Refusal } from "./api.js";

const POLL_MS = 1000;
/** What was said is old once the next answer is so late. `status` may itself wait 3 s for a leader. */
const PATIENCE_MS = 4000;
/** A call is then made afresh. A controller waits 8 s for an election before it says why it cannot answer. */
const TIMEOUT_MS = 15_000;
/** A search through a million programs is work for the leader, so a slow one is followed by a longer rest. */
const SEARCH = { restFactor: 5, restMsMax: 15_000, timeoutMs: 120_000 };
/** These refusals say nothing about the subject. Any other is an answer, which replaces the last. */
const PASSING = new Set(["pending", "unavailable", "overloaded"]);

/**
 * @template T
 * @typedef {object} Options
 * @property {(signal: AbortSignal, last: T | undefined) => Promise<T>} [read] In place of one GET of JSON.
 * @property {boolean} [isSearch]
 * @property {(value: T) => boolean} [isFinal] Whether an answer stays true, so that it is not asked for again. Then so does a refusal.
 */

/** @template T */
export class Fact {
  /** The last answer. @type {T | undefined} */
  value;
  /** Why the last call brought none. @type {Error | undefined} */
  error;
  // By the wall clock, which goes on while a laptop sleeps.
  #toldAt = 0;
  #dueAt = Date.now() + PATIENCE_MS;
  #wanted = new AbortController();

  /** @param {string} path @param {Options<T>} options */
  constructor(path, { read = async (signal) => (await call(path, { signal })).json(), isSearch = false, isFinal }) {
    this.#poll(read, isSearch, isFinal);
  }

  /** Whether the value may have stopped being true, or there is none though it is time for one. */
  get isOld() {
    return this.error !== undefined || Date.now() > this.#dueAt;
  }

  get ageMs() {
    return Date.now() - this.#toldAt;
  }

  /** The kind, if the controller answered and said no. */
  get refusal() {
    return this.error instanceof Refusal ? this.error.kind : undefined;
  }

  forget() {
    this.#wanted.abort();
  }

  /** @param {Options<T>["read"]} read @param {boolean} isSearch @param {Options<T>["isFinal"]} isFinal @returns {Promise<void>} */
  async #poll(read, isSearch, isFinal) {
    const wanted = this.#wanted.signal;
    while (!wanted.aborted) {
      const askedAt = Date.now();
      let restMs = POLL_MS;
      try {
        const timeout = AbortSignal.timeout(isSearch ? SEARCH.timeoutMs : TIMEOUT_MS);
        this.value = await read(AbortSignal.any([wanted, timeout]), this.value);
        [this.error, this.#toldAt] = [undefined, Date.now()];
        const tookMs = isSearch ? this.#toldAt - askedAt : 0;
        restMs += Math.min(SEARCH.restFactor * tookMs, SEARCH.restMsMax);
        this.#dueAt = isFinal?.(this.value) ? Infinity : this.#toldAt + restMs + tookMs + PATIENCE_MS;
      } catch (error) {
        this.error = error;
        if (this.refusal && !PASSING.has(this.refusal)) this.value = undefined;
      }
      if (!wanted.aborted) redraw();
      // A token's role never changes, and each refusal takes a place in the audit log.
      if (this.refusal === "forbidden") return;
      if (this.#dueAt === Infinity || (isFinal && this.refusal && !PASSING.has(this.refusal))) return;
      await new Promise((resolve) => setTimeout(resolve, restMs));
    }
  }
}

/** @type {Map<string, Fact<any>>} */
const facts = new Map();
/** @type {Set<string>} */
const asked = new Set();
let draw = () => {};

/** @template T @param {string} path @param {Options<T>} options @returns {Fact<T>} */
export function know(path, options = {}) {
  asked.add(path);
  if (!facts.has(path)) facts.set(path, new Fact(path, options));
  return facts.get(path);
}

/** Calls `drawing` at every answer, and as answers age. @param {() => void} drawing @returns {void} */
export function keepDrawing(drawing) {
  draw = drawing;
  setInterval(redraw, POLL_MS);
  redraw();
}

/** @returns {void} */
export function redraw() {
  asked.clear();
  draw();
  forgetAllBut(asked);
}

/** What one token was told is not for the next. @returns {void} */
export function forgetAll() {
  forgetAllBut(new Set());
}

/** @param {Set<string>} paths @returns {void} */
function forgetAllBut(paths) {
  for (const [path, fact] of facts) {
    if (paths.has(path)) continue;
    fact.forget();
    facts.delete(path);
  }
}
