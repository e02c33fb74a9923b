// Undoes an answer's `Content-Encoding`.

import { decoded } from "./body.js";
import { byteStream } from "./byte-streams.js";
import { concat } from "./bytes.js";
import { bodyDecoder } from "./compression.js";

/** As the standard says, a body with an encoding that we do not know is passed on as it is. `explain` gives the error for a failure. */
export function decompress(body, encodings, explain) {
  const names = encodings.toLowerCase().match(/[\w-]+/g) ?? [];
  if (names.length === 0 || !names.every((name) => Object.hasOwn(DECODERS, name))) return body;
  const reader = names.reduceRight((stream, name) => stream.pipeThrough(DECODERS[name]()), body).getReader();
  const next = () => reader.read().then(({ value }) => value?.slice(), (error) => Promise.reject(explain(error)));
  const plain = byteStream(next, (reason) => reader.cancel(reason));
  decoded.add(plain);
  return plain;
}

const DECODERS = {
  br: brotli,
  deflate: () => bodyDecoder("deflate"),
  gzip: () => bodyDecoder("gzip"),
  "x-gzip": () => bodyDecoder("gzip"),
  zstd() {
    throw new TypeError("its answer is compressed with zstd; leave that out of Accept-Encoding");
  },
};

/** This decoder needs the whole body, so nothing can be read until that has arrived. */
function brotli() {
  const parts = [];
  return new TransformStream({
    transform: (part) => void parts.push(part),
    flush: (output) => void (parts.length > 0 && output.enqueue(require("brotli/decompress").decompress(concat(parts)))),
  });
}
