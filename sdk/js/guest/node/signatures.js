// The signatures of `node:crypto`, and its other uses of asymmetric keys.

import { Buffer } from "node:buffer";
import { Writable } from "node:stream";

import { viewOf } from "../bytes.js";
import * as curves from "../crypto/curves.js";
import { hashNamed } from "../crypto/hashes.js";
import * as rsa from "../crypto/rsa.js";
import { readKeyOf } from "./keys.js";

/** @typedef {import("../crypto/hashes.js").Hash} Hash */

const [PKCS1_PADDING, OAEP_PADDING, PSS_PADDING] = [1, 4, 6];
/** A lower `saltLength` means the longest when signing, and any when verifying. */
const SALT_AS_DIGEST = -1;

/** @type {(data: any, encoding?: BufferEncoding) => Uint8Array} */
const bytesOf = (data, encoding) => viewOf(typeof data === "string" ? Buffer.from(data, encoding) : data);

/**
 * How a key that was given with `options` signs and verifies a digest.
 * @param {any} key
 * @param {any} options
 * @param {Hash} hash
 * @returns {{ sign(digest: Uint8Array): Uint8Array, verify(digest: Uint8Array, signature: Uint8Array): boolean }}
 */
function schemeFor(key, { dsaEncoding = "der", padding = PKCS1_PADDING, saltLength }, hash) {
  if (key.kty === "EC") {
    const format = dsaEncoding === "der" ? "der" : "compact";
    return { sign: (digest) => curves.sign(key, digest, format), verify: (digest, signature) => curves.verify(key, digest, signature, format) };
  }
  if (key.kty !== "RSA") throw new Error(`a key for ${key.crv} cannot sign a digest`);
  if (padding === PKCS1_PADDING) return { sign: (digest) => rsa.signPkcs1(key, hash, digest), verify: (digest, signature) => rsa.verifyPkcs1(key, hash, digest, signature) };
  if (padding !== PSS_PADDING) throw new Error(`the padding ${padding} is not supported on Driftwood`);
  const salt = saltLength === SALT_AS_DIGEST ? hash.outputLen : saltLength >= 0 ? saltLength : undefined;
  return {
    sign: (digest) => rsa.signPss(key, hash, digest, salt ?? rsa.longestSalt(key, hash)),
    verify: (digest, signature) => rsa.verifyPss(key, hash, digest, signature, salt),
  };
}

/** It serves as both `Sign` and `Verify`. */
class Signature extends Writable {
  #hash;
  #state;

  /** @param {string} name */
  constructor(name) {
    super();
    this.#hash = hashNamed(name);
    this.#state = this.#hash.create();
  }

  /** @type {(data: any, encoding?: BufferEncoding) => this} */
  update(data, encoding) {
    this.#state.update(bytesOf(data, encoding));
    return this;
  }

  /** @type {(key: any, encoding?: BufferEncoding) => Buffer | string} */
  sign(key, encoding) {
    const signature = Buffer.from(schemeFor(readKeyOf(key, "private"), key, this.#hash).sign(this.#state.digest()));
    return Buffer.isEncoding(encoding) ? signature.toString(encoding) : signature;
  }

  /** @type {(key: any, signature: any, encoding?: BufferEncoding) => boolean} */
  verify(key, signature, encoding) {
    return schemeFor(readKeyOf(key, "public", "private"), key, this.#hash).verify(this.#state.digest(), bytesOf(signature, encoding));
  }

  /** @type {Writable["_write"]} */
  _write(bytes, _, done) {
    this.update(bytes);
    done();
  }
}

export { Signature as Sign, Signature as Verify };

/** @type {(name: string) => Signature} */
export const createSign = (name) => new Signature(name);
export const createVerify = createSign;

/** @type {(name: string | null, data: any, key: any) => Buffer | string} */
export function sign(name, data, key) {
  const material = readKeyOf(key, "private");
  return material.crv === "Ed25519" && !name ? Buffer.from(curves.sign(material, bytesOf(data))) : createSign(name ?? "sha256").update(data).sign(key);
}

/** @type {(name: string | null, data: any, key: any, signature: any) => boolean} */
export function verify(name, data, key, signature) {
  const material = readKeyOf(key, "public", "private");
  return material.crv === "Ed25519" && !name ? curves.verify(material, bytesOf(data), viewOf(signature)) : createVerify(name ?? "sha256").update(data).verify(key, signature);
}

/** @type {(apply: typeof rsa.encryptOaep, ...types: string[]) => (key: any, data: any) => Buffer} */
const withOaep = (apply, ...types) => (key, data) => {
  const { padding = OAEP_PADDING, oaepHash = "sha1", oaepLabel = "", encoding } = key;
  const material = readKeyOf(key, ...types);
  if (padding !== OAEP_PADDING || material.kty !== "RSA") throw new Error("only RSA with OAEP is supported on Driftwood");
  return Buffer.from(apply(material, hashNamed(oaepHash), bytesOf(oaepLabel, encoding), bytesOf(data, encoding)));
};

export const publicEncrypt = withOaep(rsa.encryptOaep, "public", "private");
export const privateDecrypt = withOaep(rsa.decryptOaep, "private");

/** @param {{ privateKey: any, publicKey: any }} keys */
export function diffieHellman({ privateKey, publicKey }) {
  const [ours, theirs] = [readKeyOf(privateKey, "private"), readKeyOf(publicKey, "public", "private")];
  if (ours.crv !== theirs.crv || [undefined, "Ed25519"].includes(ours.crv)) throw new Error("the keys must be on one curve that allows agreement");
  return Buffer.from(curves.agree(ours, theirs));
}
