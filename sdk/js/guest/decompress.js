// Undoes an answer's `Content-Encoding`.

import { concat } from "./connection.js";

/** As the standard says, a body with an encoding that we do not know is passed on as it is. */
export function decompress(body, encodings) {
  const names = encodings.toLowerCase().match(/[\w-]+/g) ?? [];
  if (!names.every((name) => Object.hasOwn(DECODERS, name))) return body;
  return names.reduceRight((stream, name) => stream.pipeThrough(DECODERS[name]()), body);
}

const DECODERS = {
  br: brotli,
  deflate: () => new DecompressionStream("deflate"),
  gzip: () => new DecompressionStream("gzip"),
  "x-gzip": () => new DecompressionStream("gzip"),
  zstd() {
    throw new TypeError("its answer is compressed with zstd; leave that out of Accept-Encoding");
  },
};

/** This decoder needs the whole body, so nothing can be read until that has arrived. */
function brotli() {
  const parts = [];
  return new TransformStream({
    transform: (part) => void parts.push(part),
    flush: (output) => output.enqueue(require("brotli/decompress").decompress(concat(parts))),
  });
}
