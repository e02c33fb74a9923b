// RSA and its paddings (RFC 8017), on the engine's BigInt.

import { invert, pow } from "@noble/curves/abstract/modular.js";

import { concat } from "../bytes.js";
import { bytesOf, element, numberOf, sequence, Tag } from "./der.js";

/** @typedef {import("./hashes.js").Hash} Hash */
/** @typedef {{ kty: "RSA" } & Record<"n" | "e", bigint> & Partial<Record<"d" | "p" | "q" | "dp" | "dq" | "qi", bigint>>} RsaKey */

/** With random candidates of 512 bits or more, this lets fewer than one composite in 2^100 through (FIPS 186-4, C.3). */
const PRIMALITY_ROUNDS = 7;
const SIEVE_LIMIT = 4096;
/** OpenSSL's limits. A key may come from a stranger, and a larger one would keep the program busy for minutes. */
const [MAX_BITS, MAX_BITS_FOR_ANY_EXPONENT, MAX_EXPONENT] = [16384, 3072, 1n << 64n];

/** @type {(key: RsaKey) => number} */
export const bitsOf = ({ n }) => n.toString(2).length;
/** @type {(key: RsaKey) => number} */
const lengthOf = (key) => Math.ceil(bitsOf(key) / 8);
/** @type {(count: number) => Uint8Array} */
const draw = (count) => crypto.getRandomValues(new Uint8Array(count));
/** @type {(bits: number) => bigint} */
const drawBits = (bits) => BigInt.asUintN(bits, numberOf(draw(Math.ceil(bits / 8))));
/** @type {(one: bigint, other: bigint) => bigint} */
function gcd(one, other) {
  while (other !== 0n) [one, other] = [other, one % other];
  return one;
}
/** @type {(one: Uint8Array, other: Uint8Array) => boolean} */
export const areEqual = (one, other) => one.length === other.length && one.reduce((sum, byte, at) => sum | (byte ^ other[at]), 0) === 0;

/**
 * @param {number} bits
 * @param {bigint} e
 * @returns {RsaKey}
 */
export function generate(bits, e) {
  if (!(Number.isInteger(bits) && bits >= 512 && bits <= MAX_BITS) || e < 3n || e % 2n === 0n) {
    throw new RangeError("an RSA key needs from 512 to 16384 bits, and an odd exponent of 3 or more");
  }
  const [p, q] = [drawPrime(Math.ceil(bits / 2), e), drawPrime(Math.floor(bits / 2), e)];
  const d = invert(e, ((p - 1n) * (q - 1n)) / gcd(p - 1n, q - 1n));
  return { kty: "RSA", n: p * q, e, d, p, q, dp: d % (p - 1n), dq: d % (q - 1n), qi: invert(q, p) };
}

/**
 * Its two top bits are set, so that a product of two has all its bits.
 * @param {number} bits
 * @param {bigint} e
 */
function drawPrime(bits, e) {
  /** @type {bigint[]} */
  const small = [];
  for (let number = 3n; number < SIEVE_LIMIT; number += 2n) if (small.every((prime) => number % prime !== 0n)) small.push(number);
  for (;;) {
    const candidate = drawBits(bits) | (3n << BigInt(bits - 2)) | 1n;
    if (small.every((prime) => candidate % prime !== 0n) && gcd(candidate - 1n, e) === 1n && passesMillerRabin(candidate, bits)) return candidate;
  }
}

/**
 * @param {bigint} candidate
 * @param {number} bits
 */
function passesMillerRabin(candidate, bits) {
  const last = candidate - 1n;
  const odd = last / (last & -last);
  for (let round = 0; round < PRIMALITY_ROUNDS; round++) {
    /** @type {bigint} */
    let power = pow(drawBits(bits - 1) | 2n, odd, candidate);
    if (power === 1n) continue;
    for (let exponent = odd * 2n; power !== last && exponent < last; exponent *= 2n) power = (power * power) % candidate;
    if (power !== last) return false;
  }
  return true;
}

/**
 * Gives nothing if `bytes` is no number of this key's, or the key is beyond the limits.
 * @param {RsaKey} key
 * @param {Uint8Array} bytes
 */
function applyPublic(key, bytes) {
  if (bitsOf(key) > MAX_BITS || key.e >= (bitsOf(key) > MAX_BITS_FOR_ANY_EXPONENT ? MAX_EXPONENT : key.n)) return undefined;
  const number = numberOf(bytes);
  return bytes.length === lengthOf(key) && number < key.n ? bytesOf(pow(number, key.e, key.n), bytes.length) : undefined;
}

/**
 * The input is blinded, since BigInt's time depends on its operands. The result is checked, since a
 * wrong one would give the key away.
 * @param {RsaKey} key
 * @param {Uint8Array} bytes
 */
function applyPrivate(key, bytes) {
  const { n, e, p, q, dp, dq, qi } = key;
  const [input, blind] = [numberOf(bytes), drawBits(bitsOf(key) - 1) | 1n];
  /** @type {bigint} */
  const blinded = (input * pow(blind, e, n)) % n;
  /** @type {bigint[]} */
  const [underP, underQ] = [pow(blinded % p, dp, p), pow(blinded % q, dq, q)];
  const output = ((underQ + q * (((underP - (underQ % p) + p) * qi) % p)) * invert(blind, n)) % n;
  if (pow(output, e, n) !== input) throw new Error("the RSA key is not valid, or the input is too large for it");
  return bytesOf(output, lengthOf(key));
}

/**
 * `bytes`, masked with MGF1 of `seed`.
 * @param {Hash} hash
 * @param {Uint8Array} seed
 * @param {Uint8Array} bytes
 */
function masked(hash, seed, bytes) {
  const blocks = Array.from({ length: Math.ceil(bytes.length / hash.outputLen) }, (_, count) => hash(concat([seed, bytesOf(BigInt(count), 4)])));
  const mask = concat(blocks);
  return bytes.map((byte, at) => byte ^ mask[at]);
}

/**
 * @param {RsaKey} key
 * @param {Hash} hash
 * @param {Uint8Array} digest
 */
function padded(key, hash, digest) {
  const id = element(Tag.OID, Uint8Array.fromHex(hash.oid));
  const info = sequence(sequence(id, element(Tag.NULL)), element(Tag.OCTETS, digest));
  if (lengthOf(key) < info.length + 11) throw new RangeError("the RSA key is too short for this hash");
  return concat([Uint8Array.of(0, 1), new Uint8Array(lengthOf(key) - info.length - 3).fill(0xff), Uint8Array.of(0), info]);
}

/** @type {(key: RsaKey, hash: Hash, digest: Uint8Array) => Uint8Array} */
export const signPkcs1 = (key, hash, digest) => applyPrivate(key, padded(key, hash, digest));

/** @type {(key: RsaKey, hash: Hash, digest: Uint8Array, signature: Uint8Array) => boolean} */
export const verifyPkcs1 = (key, hash, digest, signature) => areEqual(applyPublic(key, signature) ?? new Uint8Array(), padded(key, hash, digest));

/** @type {(key: RsaKey, hash: Hash) => number} */
export const longestSalt = (key, hash) => Math.ceil((bitsOf(key) - 1) / 8) - hash.outputLen - 2;

/**
 * @param {RsaKey} key
 * @param {Hash} hash
 * @param {Uint8Array} digest
 * @param {Uint8Array} salt
 */
function saltedMessage(key, hash, digest, salt) {
  const check = hash(concat([new Uint8Array(8), digest, salt]));
  const block = masked(hash, check, concat([new Uint8Array(longestSalt(key, hash) - salt.length), Uint8Array.of(1), salt]));
  return bytesOf(BigInt.asUintN(bitsOf(key) - 1, numberOf(concat([block, check, Uint8Array.of(0xbc)]))), lengthOf(key));
}

/**
 * @param {RsaKey} key
 * @param {Hash} hash
 * @param {Uint8Array} digest
 * @param {number} saltLength
 */
export function signPss(key, hash, digest, saltLength) {
  if (!(saltLength >= 0 && saltLength <= longestSalt(key, hash))) throw new RangeError("the salt does not fit the RSA key");
  return applyPrivate(key, saltedMessage(key, hash, digest, draw(saltLength)));
}

/**
 * Only the salt is taken from the signature. The rest is made again, and compared.
 * @param {RsaKey} key
 * @param {Hash} hash
 * @param {Uint8Array} digest
 * @param {Uint8Array} signature
 * @param {number} [saltLength] Any, if it is left out.
 */
export function verifyPss(key, hash, digest, signature, saltLength) {
  const message = applyPublic(key, signature);
  if (!message || longestSalt(key, hash) < 0) return false;
  const checkAt = message.length - hash.outputLen - 1;
  const block = masked(hash, message.subarray(checkAt, -1), message.subarray(checkAt - longestSalt(key, hash) - 1, checkAt));
  block[0] &= 0xff >> (-(bitsOf(key) - 1) & 7);
  const saltAt = block.findIndex((byte) => byte !== 0) + 1;
  const salt = block.subarray(saltAt);
  return saltAt > 0 && salt.length === (saltLength ?? salt.length) && areEqual(message, saltedMessage(key, hash, digest, salt));
}

/**
 * @param {RsaKey} key
 * @param {Hash} hash
 * @param {Uint8Array} label
 * @param {Uint8Array} text
 */
export function encryptOaep(key, hash, label, text) {
  const room = lengthOf(key) - 2 * hash.outputLen - 2 - text.length;
  if (room < 0) throw new RangeError("the data is too long for the RSA key");
  const seed = draw(hash.outputLen);
  const block = masked(hash, seed, concat([hash(label), new Uint8Array(room), Uint8Array.of(1), text]));
  const sealed = applyPublic(key, concat([Uint8Array.of(0), masked(hash, block, seed), block]));
  if (!sealed) throw new RangeError("the RSA key, or its exponent, is too large");
  return sealed;
}

/**
 * Every flaw gives the same error after the same steps, since to tell them apart is to decrypt.
 * @param {RsaKey} key
 * @param {Hash} hash
 * @param {Uint8Array} label
 * @param {Uint8Array} bytes
 */
export function decryptOaep(key, hash, label, bytes) {
  const size = hash.outputLen;
  if (bytes.length !== lengthOf(key) || bytes.length < 2 * size + 2) throw new Error("the data cannot be decrypted");
  const message = applyPrivate(key, bytes);
  const hidden = message.subarray(1 + size);
  const block = masked(hash, masked(hash, hidden, message.subarray(1, 1 + size)), hidden);
  const markAt = block.reduceRight((found, byte, at) => (at >= size && byte !== 0 ? at : found), size);
  if (message[0] | (block[markAt] ^ 1) | Number(!areEqual(block.subarray(0, size), hash(label)))) throw new Error("the data cannot be decrypted");
  return block.slice(markAt + 1);
}
