// `node:crypto`: random numbers, hashes, key derivation, keys and signatures. It has no ciphers.

import { Buffer } from "node:buffer";
import { Transform } from "node:stream";

import { scrypt as deriveScrypt } from "@noble/hashes/scrypt.js";

import { viewOf } from "../bytes.js";
import { HASHES, hashNamed, hkdf as deriveHkdf, pbkdf2 as derivePbkdf2 } from "../crypto/hashes.js";
import { CryptoKey } from "../crypto/web.js";
import { KeyObject, readKeyOf } from "./keys.js";
import * as signatures from "./signatures.js";

export { createPrivateKey, createPublicKey, createSecretKey, generateKeyPair, generateKeyPairSync, KeyObject } from "./keys.js";
export { createSign, createVerify, diffieHellman, privateDecrypt, publicEncrypt, Sign, Verify } from "./signatures.js";

/** The most that `getRandomValues` gives at once. */
const DRAW_BYTES = 65536;

export const webcrypto = globalThis.crypto;
export const { subtle } = webcrypto;
export const getRandomValues = (array) => webcrypto.getRandomValues(array);
export const randomUUID = () => webcrypto.randomUUID();
export const getHashes = () => Object.keys(HASHES);

const bytesOf = (data, encoding) => (typeof data === "string" ? Buffer.from(data, encoding) : viewOf(data));

const secretOf = (key, encoding) => (key instanceof KeyObject || key instanceof CryptoKey ? readKeyOf(key, "secret").bytes : bytesOf(key, encoding));

/** The form of `compute` that takes a callback as its last argument. */
const withCallback = (compute) => (...args) => {
  const callback = args.pop();
  setImmediate(callback, null, compute(...args));
};

/** For the functions whose callback may be left out. */
const withOptionalCallback = (compute) => (...args) => (typeof args.at(-1) === "function" ? withCallback(compute) : compute)(...args);

export const [sign, verify] = [signatures.sign, signatures.verify].map(withOptionalCallback);

/** As in Node.js, a hash becomes a stream only once it is used as one, since that takes longer than to hash a line. */
function LazyTransform() {}
Object.setPrototypeOf(LazyTransform, Transform);
Object.setPrototypeOf(LazyTransform.prototype, Transform.prototype);
for (const name of ["_readableState", "_writableState"]) {
  Object.defineProperty(LazyTransform.prototype, name, {
    get() {
      Transform.call(this);
      return this[name];
    },
    set(value) {
      Object.defineProperty(this, name, { value, configurable: true, enumerable: true, writable: true });
    },
  });
}

export class Hash extends LazyTransform {
  #state;
  /** The end of the stream leaves the digest here, for one call of `digest`. */
  #flushed;

  constructor(state) {
    super();
    this.#state = state;
  }

  update(data, encoding) {
    this.#state.update(bytesOf(data, encoding));
    return this;
  }

  digest(encoding) {
    const digest = Object.setPrototypeOf(this.#flushed ?? this.#state.digest(), Buffer.prototype);
    this.#flushed = undefined;
    return encoding && encoding !== "buffer" ? digest.toString(encoding) : digest;
  }

  copy() {
    return new Hash(this.#state.clone());
  }

  _transform(bytes, _, done) {
    this.update(bytes);
    done();
  }

  _flush(done) {
    this.#flushed = this.#state.digest();
    done(null, Buffer.from(this.#flushed));
  }
}

export const createHash = (name) => new Hash(hashNamed(name).create());
export const createHmac = (name, key, options) => new Hash(hashNamed(name).create(secretOf(key, options?.encoding)));
export const hash = (name, data, encoding = "hex") => createHash(name).update(data).digest(encoding);

export function randomFillSync(target, offset = 0, count = undefined) {
  const unit = target.BYTES_PER_ELEMENT ?? 1;
  const bytes = bytesOf(target).subarray(offset * unit, count === undefined ? undefined : (offset + count) * unit);
  if (offset < 0 || (offset + (count ?? 0)) * unit > target.byteLength) throw new RangeError("the part to fill is outside the buffer");
  for (let at = 0; at < bytes.length; at += DRAW_BYTES) getRandomValues(bytes.subarray(at, at + DRAW_BYTES));
  return target;
}

export const randomFill = withCallback(randomFillSync);
export const randomBytes = withOptionalCallback((count) => randomFillSync(Buffer.alloc(count)));

export const randomInt = withOptionalCallback((...bounds) => {
  const [least, limit] = bounds.length === 1 ? [0, ...bounds] : bounds;
  const range = limit - least;
  if (![least, limit].every(Number.isSafeInteger) || range < 1 || range >= 2 ** 48) throw new RangeError("the range must hold from 1 to 2^48 - 1 integers");
  for (;;) {
    // A draw from the last, incomplete run of `range` numbers would favour the small ones.
    const draw = randomBytes(6).readUIntBE(0, 6);
    if (draw < 2 ** 48 - (2 ** 48 % range)) return least + (draw % range);
  }
});

export function timingSafeEqual(one, other) {
  const [left, right] = [bytesOf(one), bytesOf(other)];
  if (left.length !== right.length) throw new RangeError("Input buffers must have the same byte length");
  return left.reduce((difference, byte, at) => difference | (byte ^ right[at]), 0) === 0;
}

export const pbkdf2Sync = (password, salt, iterations, length, name) =>
  Buffer.from(derivePbkdf2(hashNamed(name), bytesOf(password), bytesOf(salt), iterations, length));

export const hkdfSync = (name, key, salt, info, length) =>
  deriveHkdf(hashNamed(name), secretOf(key), bytesOf(salt), bytesOf(info), length).buffer;

export function scryptSync(password, salt, length, options = {}) {
  const { cost = 16384, blockSize = 8, parallelization = 1, N = cost, r = blockSize, p = parallelization } = options;
  return Buffer.from(deriveScrypt(bytesOf(password), bytesOf(salt), { N, r, p, dkLen: length }));
}

export const [pbkdf2, hkdf, scrypt] = [pbkdf2Sync, hkdfSync, scryptSync].map(withCallback);
