// The standard Blob and File. The engine's never frees a File, hides a Blob's bytes from the
// collector, and ends the program when a Blob's stream is cancelled during a read.

import { byteStream } from "./byte-streams.js";
import { concat, copyOf } from "./bytes.js";

const PIECE_BYTES = 64 << 10;

const decoder = new TextDecoder();

/** A Blob's own bytes, which must not be changed. */
export let contentOf;

/** `structuredClone` throws on such an object. It would copy an ordinary one without its private fields. */
export function Uncloneable() {
  return Reflect.construct(WeakSet, [], new.target);
}

export class Blob extends Uncloneable {
  #bytes;
  #type;

  static {
    contentOf = (blob) => blob.#bytes;
  }

  constructor(parts = [], options) {
    super();
    if (typeof parts !== "object") throw new TypeError("the parts of a Blob must be in a list");
    if (!["object", "function", "undefined"].includes(typeof options)) throw new TypeError("the options of a Blob must be an object");
    const lines = (part) => (options?.endings === "native" && typeof part === "string" ? part.replaceAll("\r\n", "\n") : part);
    this.#bytes = concat([...parts].map((part) => (part instanceof Blob ? part.#bytes : copyOf(lines(part)))));
    const { type = "" } = options ?? {};
    this.#type = /[^ -~]/.test(type) ? "" : `${type}`.toLowerCase();
  }

  get size() {
    return this.#bytes.length;
  }

  get type() {
    return this.#type;
  }

  slice(start, end, type) {
    return new Blob([this.#bytes.subarray(start, end)], { type });
  }

  async arrayBuffer() {
    return this.#bytes.slice().buffer;
  }

  async bytes() {
    return this.#bytes.slice();
  }

  async text() {
    return decoder.decode(this.#bytes);
  }

  stream() {
    let at = 0;
    return byteStream(() => (at < this.size ? this.#bytes.slice(at, (at += PIECE_BYTES)) : undefined));
  }

  [Symbol.for("nodejs.util.inspect.custom")]() {
    return `${this[Symbol.toStringTag]} { size: ${this.size}, type: '${this.type}' }`;
  }
}

export class File extends Blob {
  #name;
  #lastModified;

  constructor(parts, name, options) {
    if (arguments.length < 2) throw new TypeError("a File needs its parts and a name");
    super(parts, options);
    this.#name = `${name}`.toWellFormed();
    this.#lastModified = Number(options?.lastModified ?? Date.now()) || 0;
  }

  get name() {
    return this.#name;
  }

  get lastModified() {
    return this.#lastModified;
  }
}
