// The hashes that `node:crypto` and `crypto.subtle` share, with HMAC and the keys that are derived by it. The host computes them.

import { hash as advance, stretch } from "driftwood:host/bytes@0.1.0";

import { CALL_BYTES, concat, join } from "../bytes.js";

const [IS_KEYED, IS_LAST] = [1, 2];
const CALL_ROUNDS = 1024;
const NOTHING = new Uint8Array();

/** @typedef {((bytes: Uint8Array) => Uint8Array) & { number: number, outputLen: number, blockLen: number, oid: string, create(key?: Uint8Array): Hashing }} Hash */

/** In the order of the host's numbers: the bytes of a digest and of a block, and the identifier. @type {[string, number, number, string][]} */
const KINDS = [
  ["md5", 16, 64, "2a864886f70d0205"],
  ["ripemd160", 20, 64, "2b24030201"],
  ["sha1", 20, 64, "2b0e03021a"],
  ["sha224", 28, 64, "608648016503040204"],
  ["sha256", 32, 64, "608648016503040201"],
  ["sha384", 48, 128, "608648016503040202"],
  ["sha512", 64, 128, "608648016503040203"],
  ["sha3-256", 32, 136, "608648016503040208"],
  ["sha3-384", 48, 104, "608648016503040209"],
  ["sha3-512", 64, 72, "60864801650304020a"],
];

class Hashing {
  #number;
  #key;
  /** @type {Uint8Array | undefined} */
  #state;

  /**
   * @param {number} number
   * @param {Uint8Array} [key] Makes it an HMAC.
   * @param {Uint8Array} [state]
   */
  constructor(number, key, state = NOTHING) {
    this.#number = number;
    this.#key = key;
    this.#state = state;
  }

  #unfinished() {
    if (this.#state) return this.#state;
    throw Object.assign(new Error("Digest already called"), { code: "ERR_CRYPTO_HASH_FINALIZED" });
  }

  /** @type {(step: number, bytes: Uint8Array) => Uint8Array} */
  #advance(step, bytes) {
    return advance(this.#number, this.#key ? step | IS_KEYED : step, this.#key ?? NOTHING, this.#unfinished(), bytes);
  }

  /** @param {Uint8Array} bytes */
  update(bytes) {
    for (; bytes.length > CALL_BYTES; bytes = bytes.subarray(CALL_BYTES)) this.#state = this.#advance(0, bytes.subarray(0, CALL_BYTES));
    this.#state = this.#advance(0, bytes);
    return this;
  }

  digest() {
    const digest = this.#advance(IS_LAST, NOTHING);
    this.#state = undefined;
    return digest;
  }

  clone() {
    return new Hashing(this.#number, this.#key, this.#unfinished());
  }
}

/** @type {Record<string, Hash>} */
export const HASHES = Object.fromEntries(
  KINDS.map(([name, outputLen, blockLen, oid], number) => {
    /** @type {Hash} */
    const hash = Object.assign((/** @type {Uint8Array} */ bytes) => new Hashing(number).update(bytes).digest(), {
      number,
      outputLen,
      blockLen,
      oid,
      create: (/** @type {Uint8Array=} */ key) => new Hashing(number, key && shortKey(hash, key)),
    });
    return [name, hash];
  }),
);

/** HMAC takes a long key's digest in its place. This is a copy either way. @type {(hash: Hash, key: Uint8Array) => Uint8Array} */
const shortKey = (hash, key) => (key.length > hash.blockLen ? hash(key) : new Uint8Array(key));

/** @param {string} name */
export function hashNamed(name) {
  const key = Object.hasOwn(HASHES, name) && typeof name === "string" ? name : name.toLowerCase().replace(/^(rsa-)?sha-?(?=1|2|384|512)/, "sha");
  if (!Object.hasOwn(HASHES, key)) throw new Error(`the hash ${name} is not supported on Driftwood, which has ${Object.keys(HASHES).join(", ")}`);
  return HASHES[key];
}

/** @type {(hash: Hash, key: Uint8Array, ...parts: Uint8Array[]) => Uint8Array} */
export const hmac = (hash, key, ...parts) => hash.create(key).update(concat(parts)).digest();

/** @type {(what: string, number: number, least: number, most: number) => void} */
function checkRange(what, number, least, most) {
  if (!Number.isInteger(number) || number < least || number > most) throw new RangeError(`the ${what} must be a whole number from ${least} to ${most}`);
}

/** @type {(hash: Hash, secret: Uint8Array, salt: Uint8Array, info: Uint8Array, length: number) => Uint8Array} */
export function hkdf(hash, secret, salt, info, length) {
  checkRange("length", length, 0, 255 * hash.outputLen);
  const [key, blocks] = [hmac(hash, salt, secret), /** @type {Uint8Array[]} */ ([])];
  while (blocks.length * hash.outputLen < length) blocks.push(hmac(hash, key, blocks.at(-1) ?? NOTHING, info, Uint8Array.of(blocks.length + 1)));
  return join(blocks).slice(0, length);
}

/** @type {(hash: Hash, password: Uint8Array, salt: Uint8Array, iterations: number, length: number) => Uint8Array} */
export function pbkdf2(hash, password, salt, iterations, length) {
  checkRange("count of iterations", iterations, 1, 2 ** 31 - 1);
  checkRange("length", length, 0, 2 ** 31 - 1);
  const [key, blocks] = [shortKey(hash, password), /** @type {Uint8Array[]} */ ([])];
  while (blocks.length * hash.outputLen < length) {
    const first = hmac(hash, key, salt, new Uint8Array(Uint32Array.of(blocks.length + 1).buffer).reverse());
    let state = join([first, first]);
    for (let left = iterations - 1; left > 0; left -= CALL_ROUNDS) state = stretch(hash.number, Math.min(left, CALL_ROUNDS), key, state);
    blocks.push(state.subarray(hash.outputLen));
  }
  return join(blocks).slice(0, length);
}
