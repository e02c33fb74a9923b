// `node:util`, from two packages of Node's own code.

import util from "util";

import { format, formatWithOptions, inspect, stripVTControlCharacters } from "../inspect.js";

const PROMISIFIED = Symbol.for("nodejs.util.promisify.custom");

const promisify = (original) => original[PROMISIFIED] ?? util.promisify(original);

const hasTag = (tag) => (value) => value?.[Symbol.toStringTag] === tag;

export default {
  ...util,
  format,
  formatWithOptions,
  inspect,
  isDeepStrictEqual: (one, other) => require("./equality.js").isDeepStrictEqual(one, other),
  promisify: Object.assign(promisify, { custom: PROMISIFIED }),
  stripVTControlCharacters,
  /** Node.js too leaves text plain when the output is not a terminal. */
  styleText: (_style, text) => text,
  TextDecoder,
  TextEncoder,
  toUSVString: (text) => String(text).toWellFormed(),
  types: { ...util.types, isCryptoKey: hasTag("CryptoKey"), isKeyObject: hasTag("KeyObject"), isNativeError: Error.isError, isPromise: (value) => value instanceof Promise },
};
