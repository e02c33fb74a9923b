// Gzip and deflate, for `node:zlib` and the web's compression streams.

import { Deflate, Inflate, Z_FINISH, Z_NO_FLUSH, Z_SYNC_FLUSH } from "pako";

export { Z_FINISH, Z_NO_FLUSH, Z_SYNC_FLUSH };

/** To zlib, 16 more `windowBits` mean gzip, and 32 more mean either format. */
export const FORMATS = {
  Deflate: [Deflate, {}],
  DeflateRaw: [Deflate, { raw: true }],
  Gzip: [Deflate, { gzip: true }],
  Gunzip: [Inflate, { windowBits: 15 + 16 }],
  Inflate: [Inflate, { windowBits: 15 }],
  InflateRaw: [Inflate, { raw: true }],
  Unzip: [Inflate, { windowBits: 15 + 32 }],
};

const GZIP_FIRST_BYTE = 0x1f;
const ERROR_CODES = { 2: "Z_NEED_DICT", "-2": "Z_STREAM_ERROR", "-3": "Z_DATA_ERROR", "-4": "Z_MEM_ERROR", "-5": "Z_BUF_ERROR" };

/** How much input a stream takes before it looks for room again. Inflating can make a thousand times as much of it. */
export const stepBytes = ([Codec]) => (Codec === Inflate ? 512 : Infinity);

/** Returns a function that takes some input, and gives `emit` the output that is ready, or only whole pieces if it `hasMore`. */
export function openCodec([Codec, format], options, emit) {
  const isSetting = ([name, value]) => /^(dictionary|level|memLevel|strategy|windowBits)$/.test(name) && value !== undefined;
  const settings = { ...Object.fromEntries(Object.entries(options ?? {}).filter(isSetting)), ...format };
  let room = options?.maxOutputLength ?? Infinity;
  const onData = (bytes) => {
    if ((room -= bytes.length) < 0) throw new RangeError("the output is longer than maxOutputLength");
    if (bytes.length > 0) emit(bytes.slice());
  };
  const open = () => Object.assign(new Codec(settings), { onData });
  let codec = open();
  let isGzip;
  return (bytes, flush, hasMore = false) => {
    // A gzip file may have several members, and zeros after the last. The package goes on to the
    // next member only if that starts in the piece in which the one before it ends.
    if (Codec === Inflate && bytes.length > 0) {
      isGzip ??= settings.windowBits > 15 && bytes[0] === GZIP_FIRST_BYTE;
      if (isGzip && codec.ended && !codec.err && codec.strm.avail_in === 0) {
        if (bytes[0] === 0) isGzip = false;
        else codec = open();
      }
    }
    // Left to itself, the package holds back what it has inflated until it has 64 KiB.
    codec.push(bytes, flush === Z_NO_FLUSH && Codec === Inflate && !hasMore ? Z_SYNC_FLUSH : flush);
    if (codec.err) throw Object.assign(new Error(codec.msg), { errno: codec.err, code: ERROR_CODES[codec.err] });
    if (flush === Z_FINISH && !codec.ended) throw Object.assign(new Error("unexpected end of file"), { errno: -5, code: "Z_BUF_ERROR" });
  };
}
