// Deep equality, for `node:assert` and `node:util`. The package compares only enumerable properties,
// and build/packages.js has it compare this too.

/** What Node.js tells two objects apart by, beyond those. */
__driftwood.hiddenState = (value) => {
  if (value instanceof Error) return [Object.hasOwn(value, "cause"), value.cause, value.errors];
  if (value instanceof Blob) return [value.size, value.type];
  if (value instanceof FormData) return [...value];
  if (value instanceof RegExp) return value.lastIndex;
  if (value instanceof URL) return value.href;
  if (value instanceof WeakMap || value instanceof WeakSet) return Symbol();
  if (value instanceof Request || value instanceof Response) throw new TypeError("comparing requests or responses is not supported on Driftwood");
};

export const assert = require("assert");
export const { isDeepStrictEqual } = require("assert/build/internal/util/comparisons.js");
