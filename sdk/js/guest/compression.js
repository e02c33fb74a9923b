// The standard compression streams. The engine's take half an input for a whole one, and are never
// freed if they are cancelled.

import { viewOf } from "./bytes.js";

const FORMAT_NAMES = { deflate: ["Deflate", "Inflate"], "deflate-raw": ["DeflateRaw", "InflateRaw"], gzip: ["Gzip", "Gunzip"] };

function codecStream(format, isDecoding, mayBeEmpty) {
  if (!Object.hasOwn(FORMAT_NAMES, format)) throw new TypeError(`${format} is not a format of compression`);
  const { FORMATS, openCodec, Z_FINISH, Z_NO_FLUSH } = require("./codec.js");
  let push;
  let needsEnd = !mayBeEmpty;
  const open = (name, output) => {
    push = openCodec(FORMATS[FORMAT_NAMES[name][Number(isDecoding)]], {}, (bytes) => output.enqueue(bytes));
  };
  const feed = (bytes, flush) => {
    try {
      push(bytes, flush);
    } catch (cause) {
      throw new TypeError(`the ${format} data is damaged or cut short: ${cause.message}`, { cause });
    }
  };
  const { readable, writable } = new TransformStream({
    start: (output) => open(format, output),
    transform(chunk, output) {
      const bytes = typeof chunk === "string" ? new TextEncoder().encode(chunk) : viewOf(chunk);
      // Some servers send `deflate` without zlib's header, whose first byte ends in 8.
      if (!needsEnd && format === "deflate" && bytes.length > 0 && (bytes[0] & 0xf) !== 8) open("deflate-raw", output);
      needsEnd ||= bytes.length > 0;
      feed(bytes, Z_NO_FLUSH);
    },
    flush: () => void (needsEnd && feed(new Uint8Array(), Z_FINISH)),
  });
  return { readable, writable };
}

export class CompressionStream {
  constructor(format) {
    Object.assign(this, codecStream(format, false, false));
  }
}

export class DecompressionStream {
  constructor(format) {
    Object.assign(this, codecStream(format, true, false));
  }
}

/** Servers name an encoding for an empty body too. */
export const bodyDecoder = (format) => codecStream(format, true, true);
