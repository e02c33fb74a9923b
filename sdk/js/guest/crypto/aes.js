// AES's modes. The host runs their loops, and ends the program if a length is wrong, so each is checked here.

import { aesCbc, aesCtr, ghash } from "driftwood:host/bytes@0.1.0";

import { CALL_BYTES, join } from "../bytes.js";
import { bytesOf } from "./der.js";
import { areEqual } from "./rsa.js";

const [BLOCK_BYTES, COUNTER_BITS, GCM_COUNTER_BITS, USUAL_IV_BYTES] = [16, 128, 32, 12];
const ZEROS = new Uint8Array(BLOCK_BYTES);

/** @param {Uint8Array} data */
const piecesOf = (data) => Array.from({ length: Math.ceil(data.length / CALL_BYTES) }, (_, place) => data.subarray(place * CALL_BYTES, (place + 1) * CALL_BYTES));

/** Only the last `bits` of the counter count, and they wrap round. @type {(key: Uint8Array, counter: Uint8Array, bits: number, data: Uint8Array, skipped?: number) => Uint8Array} */
export function ctr(key, counter, bits, data, skipped = 0) {
  if (counter.length !== BLOCK_BYTES) throw new Error("the counter must have 16 bytes");
  if (!(bits >= 1 && bits <= COUNTER_BITS) || data.length > BLOCK_BYTES * 2 ** bits) throw new Error("the counter's length does not suit the data");
  return join(piecesOf(data).map((piece, place) => aesCtr(key, counter, Math.trunc(bits), skipped + (place * CALL_BYTES) / BLOCK_BYTES, piece)));
}

/** @type {(key: Uint8Array, iv: Uint8Array, isDecrypting: boolean, data: Uint8Array) => Uint8Array} */
function cbc(key, iv, isDecrypting, data) {
  if (iv.length !== BLOCK_BYTES) throw new Error("the IV must have 16 bytes");
  const convert = (/** @type {Uint8Array} */ piece) => {
    const output = aesCbc(key, iv, isDecrypting, piece);
    iv = (isDecrypting ? piece : output).subarray(-BLOCK_BYTES);
    return output;
  };
  return join(piecesOf(data).map(convert));
}

/** @param {number} count */
const paddingOf = (count) => new Uint8Array(count).fill(count);

/** @type {(key: Uint8Array, iv: Uint8Array, text: Uint8Array) => Uint8Array} */
export const encryptCbc = (key, iv, text) => cbc(key, iv, false, join([text, paddingOf(BLOCK_BYTES - (text.length % BLOCK_BYTES))]));

/** @type {(key: Uint8Array, iv: Uint8Array, data: Uint8Array) => Uint8Array} */
export function decryptCbc(key, iv, data) {
  const text = data.length % BLOCK_BYTES === 0 ? cbc(key, iv, true, data) : ZEROS;
  const count = text.at(-1);
  if (!(count >= 1 && count <= BLOCK_BYTES) || !areEqual(text.subarray(-count), paddingOf(count))) throw new Error("the data cannot be decrypted");
  return text.slice(0, -count);
}

/** @type {(key: Uint8Array, iv: Uint8Array, extra: Uint8Array, tagBytes: number) => Record<"encrypt" | "decrypt", (data: Uint8Array) => Uint8Array>} */
export function gcm(key, iv, extra, tagBytes) {
  if (iv.length < USUAL_IV_BYTES) throw new Error("the IV must have at least 12 bytes");
  const hashKey = ctr(key, ZEROS, COUNTER_BITS, ZEROS);
  /** @type {(first: Uint8Array, second: Uint8Array) => Uint8Array} */
  const hash = (first, second) => {
    const lengths = join([first, second].map(({ length }) => bytesOf(8n * BigInt(length), 8)));
    return [first, second, lengths].flatMap(piecesOf).reduce((state, piece) => ghash(hashKey, state, piece), ZEROS);
  };
  const counter = iv.length === USUAL_IV_BYTES ? join([iv, Uint8Array.of(0, 0, 0, 1)]) : hash(ZEROS.subarray(0, 0), iv);
  const convert = (/** @type {Uint8Array} */ data) => ctr(key, counter, GCM_COUNTER_BITS, data, 1);
  const tagOf = (/** @type {Uint8Array} */ sealed) => ctr(key, counter, GCM_COUNTER_BITS, hash(extra, sealed)).subarray(0, tagBytes);
  return {
    encrypt(text) {
      const sealed = convert(text);
      return join([sealed, tagOf(sealed)]);
    },
    decrypt(data) {
      const sealed = data.subarray(0, -tagBytes);
      if (!areEqual(tagOf(sealed), data.subarray(-tagBytes))) throw new Error("the data cannot be decrypted");
      return convert(sealed);
    },
  };
}
