// The two classes of `Intl` that need no locale's data. The build sends a use of either here.
//
// There is still no global `Intl`, since a library that finds one takes the rest for granted. A project's polyfill comes first.

import { collator } from "../locale.js";

class Collator {
  /** @type {(one: string, other: string) => number} */
  compare;

  /** @param {string | string[]} [locales] @param {object} [options] */
  constructor(locales, options) {
    this.compare = collator("Intl.Collator", locales, options);
  }
}

const OURS = {
  /** It may be called without `new`. */
  Collator: () => new Proxy(Collator, { apply: (_, __, [locales, options]) => new Collator(locales, options) }),
  Segmenter: () => require("unicode-segmenter/intl-adapter").Segmenter,
};

/** @type {any} */
const global = globalThis;

for (const [name, load] of Object.entries(OURS)) {
  /** @type {unknown} */
  let ours;
  Object.defineProperty(__driftwood, name, {
    get: () => (global.Intl ? global.Intl[name] : (ours ??= load())),
    set(value) {
      global.Intl[name] = value;
    },
  });
}
