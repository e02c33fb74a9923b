// Gzip and deflate, for `node:zlib` and the web's compression streams.
//
// A package compresses, since it gives the same bytes as the zlib of Node.js, and the engine's does not.

import { Deflate, Z_FINISH, Z_FULL_FLUSH, Z_NO_FLUSH } from "pako";

import { concat, viewOf } from "./bytes.js";
import { GZIP, Inflater, OUTPUT_BYTES, Z_BUF_ERROR, Z_NEED_DICT, Z_OK, Z_STREAM_END, ZLIB } from "./inflate.js";

export { Z_FINISH, Z_FULL_FLUSH, Z_NO_FLUSH };

export const FORMATS = {
  Deflate: [openDeflater, {}],
  DeflateRaw: [openDeflater, { raw: true }],
  Gzip: [openDeflater, { gzip: true }],
  Gunzip: [openInflater, GZIP],
  Inflate: [openInflater, ZLIB],
  InflateRaw: [openInflater, 0],
  Unzip: [openInflater, GZIP | ZLIB],
};

const GZIP_FIRST_BYTE = 0x1f;
const ADLER_MODULUS = 65521;
const ERROR_CODES = { 2: "Z_NEED_DICT", "-2": "Z_STREAM_ERROR", "-3": "Z_DATA_ERROR", "-4": "Z_MEM_ERROR", "-5": "Z_BUF_ERROR" };

const failure = (message, errno) => Object.assign(new Error(message), { errno, code: ERROR_CODES[errno] });

/** How much input a stream takes before it looks for room again. Inflating can make a thousand times as much of it. */
export const stepBytes = ([open]) => (open === openInflater ? 512 : Infinity);

/**
 * Returns a function that takes some input, and gives `emit` the output that is ready, or only whole pieces if it `hasMore`.
 * That returns how many bytes of the input lie beyond the end of the data.
 */
export function openCodec([open, format], options, emit) {
  let room = options?.maxOutputLength ?? Infinity;
  return open(format, options ?? {}, (bytes) => {
    if ((room -= bytes.length) < 0) throw new RangeError("the output is longer than maxOutputLength");
    if (bytes.length > 0) emit(bytes);
  });
}

function openDeflater(format, options, emit) {
  const isSetting = ([name, value]) => /^(dictionary|level|memLevel|strategy|windowBits)$/.test(name) && value !== undefined;
  const deflater = new Deflate({ ...Object.fromEntries(Object.entries(options).filter(isSetting)), ...format });
  deflater.onData = (bytes) => emit(bytes.slice());
  return (bytes, flush) => {
    deflater.push(bytes, flush);
    if (deflater.err) throw failure(deflater.msg, deflater.err);
    return 0;
  };
}

function openInflater(wrap, options, emit) {
  const dictionary = options.dictionary === undefined ? undefined : viewOf(options.dictionary);
  let [inflater, status, parts, heldBytes] = [new Inflater(wrap), Z_OK, [], 0];
  let mayHaveMembers;
  if (dictionary && wrap === 0) inflater.setDictionary(dictionary);

  const emitHeld = () => {
    const held = concat(parts);
    [parts, heldBytes] = [[], 0];
    emit(held);
  };

  return (input, flush, hasMore = false) => {
    if (input.length > 0) mayHaveMembers ??= wrap & GZIP && input[0] === GZIP_FIRST_BYTE;
    let bytes = viewOf(input);
    for (let isFull = false; bytes.length > 0 || isFull; ) {
      if (status === Z_STREAM_END) {
        // A gzip file may have several members, and zeros after the last.
        mayHaveMembers &&= bytes[0] !== 0;
        if (!mayHaveMembers) break;
        [inflater, status] = [new Inflater(wrap), Z_OK];
      }
      if (status === Z_OK) status = inflater.step(bytes, OUTPUT_BYTES - heldBytes);
      if (status === Z_NEED_DICT) {
        if (!dictionary?.length) throw failure("Missing dictionary", status);
        if (adler32(dictionary) !== inflater.checksum) throw failure("Bad dictionary", status);
        inflater.setDictionary(dictionary);
        status = Z_OK;
      }
      if (status === Z_BUF_ERROR) status = Z_OK;
      if (status < 0) throw failure(inflater.message, status);
      bytes = bytes.subarray(inflater.taken);
      heldBytes += inflater.output.length;
      if (inflater.output.length > 0) parts.push(inflater.output.slice());
      isFull = heldBytes === OUTPUT_BYTES && status === Z_OK;
      if (heldBytes === OUTPUT_BYTES) emitHeld();
    }
    if ((!hasMore || bytes.length > 0) && heldBytes > 0) emitHeld();
    if (flush === Z_FINISH && status !== Z_STREAM_END) throw failure("unexpected end of file", Z_BUF_ERROR);
    return bytes.length;
  };
}

function adler32(bytes) {
  let [sum, sumOfSums] = [1, 0];
  for (const byte of bytes) sumOfSums = (sumOfSums + (sum = (sum + byte) % ADLER_MODULUS)) % ADLER_MODULUS;
  return sumOfSums * 2 ** 16 + sum;
}
