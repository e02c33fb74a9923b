// What each algorithm of `crypto.subtle` does, once subtle.js has checked the key.

import { hkdf } from "@noble/hashes/hkdf.js";
import { pbkdf2 } from "@noble/hashes/pbkdf2.js";

import { concat, viewOf } from "../bytes.js";
import * as curves from "./curves.js";
import { numberOf } from "./der.js";
import { hashNamed } from "./hashes.js";
import * as rsa from "./rsa.js";
import { stateOf } from "./web.js";

/** @typedef {import("./web.js").KeyState} KeyState */
/** @typedef {(parameters: any, key: KeyState, ...inputs: any[]) => any} Operation */
/**
 * `usages` has those that each type of key may have.
 * @typedef {{ kty: string, usages: Record<string, string[]> } & Partial<Record<"sign" | "verify" | "encrypt" | "decrypt" | "deriveBits", Operation>>} Algorithm
 */

const GCM_TAG_BITS = [32, 64, 96, 104, 112, 120, 128];
const [AES_BLOCK_BYTES, COUNTER_BITS] = [16, 128];

const SIGNING = { private: ["sign"], public: ["verify"] };
/** @type {Algorithm["usages"]} */
const AGREEING = { private: ["deriveKey", "deriveBits"], public: [] };
const CIPHERING = { secret: ["encrypt", "decrypt", "wrapKey", "unwrapKey"] };
const DERIVING = { secret: ["deriveKey", "deriveBits"] };

const aes = () => require("./packages.js");
/** @type {(value: unknown) => Uint8Array} */
const optional = (value) => (value === undefined ? new Uint8Array() : viewOf(value));
/** @type {(key: KeyState) => import("./hashes.js").Hash} */
const hashOf = ({ algorithm }) => hashNamed(algorithm.hash.name);

/**
 * @param {any} parameters
 * @param {string} name
 */
export function required(parameters, name) {
  if (parameters[name] === undefined) throw new TypeError(`${parameters.name} needs \`${name}\``);
  return parameters[name];
}

/** @param {any} parameters */
export function hashNameIn(parameters) {
  const hash = required(parameters, "hash");
  const name = String(hash.name ?? hash).toUpperCase();
  if (!/^SHA-(1|256|384|512)$/.test(name)) throw new DOMException(`${name} is not a hash of crypto.subtle`, "NotSupportedError");
  return name;
}

/**
 * The engine's hashes are compiled, and far quicker than the package's.
 * @type {(name: string, bytes: Uint8Array) => Promise<Uint8Array>}
 */
const digest = async (name, bytes) => new Uint8Array(await crypto.subtle.digest(name, /** @type {BufferSource} */ (bytes)));

/** @type {Operation} */
async function authenticate(_, { algorithm, material }, data) {
  const { name } = algorithm.hash;
  const block = new Uint8Array(hashNamed(name).blockLen);
  block.set(material.bytes.length > block.length ? await digest(name, material.bytes) : material.bytes);
  return digest(name, concat([block.map((byte) => byte ^ 0x5c), await digest(name, concat([block.map((byte) => byte ^ 0x36), data]))]));
}

/** @param {any} parameters */
function tagBytes({ tagLength = 128 }) {
  if (!GCM_TAG_BITS.includes(tagLength)) throw new Error(`${tagLength} is not the length of a tag`);
  return tagLength / 8;
}

/** @type {Operation} */
const gcm = (parameters, { material }) => aes().gcm(material.bytes, viewOf(parameters.iv), optional(parameters.additionalData));

/** @type {Operation} */
const sealGcm = (parameters, key, data) => gcm(parameters, key).encrypt(data).subarray(0, data.length + tagBytes(parameters));

/**
 * The package takes only whole tags. To encrypt a ciphertext is to decrypt it, and the text then gives its tag.
 * @type {Operation}
 */
function openGcm(parameters, key, data) {
  if (tagBytes(parameters) === AES_BLOCK_BYTES) return gcm(parameters, key).decrypt(data);
  const text = gcm(parameters, key).encrypt(data.subarray(0, -tagBytes(parameters))).subarray(0, -AES_BLOCK_BYTES);
  if (!rsa.areEqual(sealGcm(parameters, key, text), data)) throw new Error("the data cannot be decrypted");
  return text;
}

/**
 * Only the last `length` bits count, and they wrap round, whereas the package would carry.
 * @type {Operation}
 */
function applyCtr(parameters, { material }, data) {
  const [counter, length] = [viewOf(parameters.counter), required(parameters, "length")];
  if (!(length >= 1 && length <= COUNTER_BITS) || data.length > AES_BLOCK_BYTES * 2 ** length) throw new Error("the counter's length does not suit the data");
  const wrapAt = AES_BLOCK_BYTES * Number((1n << BigInt(length)) - BigInt.asUintN(length, numberOf(counter)));
  const wrapped = counter.map((byte, at) => byte & (0xff << Math.min(Math.max(length - 8 * (counter.length - 1 - at), 0), 8)));
  const apply = (/** @type {Uint8Array} */ start, /** @type {Uint8Array} */ part) => aes().ctr(material.bytes, start).encrypt(part);
  return concat([apply(counter, data.subarray(0, wrapAt)), apply(wrapped, data.subarray(wrapAt))]);
}

/** @type {Operation} */
function agree(parameters, { algorithm, material }, bits) {
  const theirs = stateOf(parameters.public);
  if (theirs.type !== "public" || theirs.algorithm.name !== algorithm.name || theirs.material.crv !== material.crv) {
    throw new DOMException("`public` must be a public key for the same algorithm and curve", "InvalidAccessError");
  }
  const shared = curves.agree(material, theirs.material);
  bits ??= 8 * shared.length;
  if (bits > 8 * shared.length) throw new Error("the curve gives fewer bits than that");
  return shared.slice(0, Math.ceil(bits / 8)).map((byte, at) => byte & (0xff << Math.max(8 * (at + 1) - bits, 0)));
}

/** @param {number | null} bits */
function wholeBytes(bits) {
  if (bits === null || bits % 8 !== 0) throw new Error("the length must be a multiple of 8");
  return bits / 8;
}

/** @type {Record<string, Algorithm>} */
export const ALGORITHMS = {
  "RSASSA-PKCS1-v1_5": {
    kty: "RSA",
    usages: SIGNING,
    sign: async (_, key, data) => rsa.signPkcs1(key.material, hashOf(key), await digest(key.algorithm.hash.name, data)),
    verify: async (_, key, data, signature) => rsa.verifyPkcs1(key.material, hashOf(key), await digest(key.algorithm.hash.name, data), signature),
  },
  "RSA-PSS": {
    kty: "RSA",
    usages: SIGNING,
    sign: async (parameters, key, data) => rsa.signPss(key.material, hashOf(key), await digest(key.algorithm.hash.name, data), required(parameters, "saltLength")),
    verify: async (parameters, key, data, signature) =>
      rsa.verifyPss(key.material, hashOf(key), await digest(key.algorithm.hash.name, data), signature, required(parameters, "saltLength")),
  },
  "RSA-OAEP": {
    kty: "RSA",
    usages: { private: ["decrypt", "unwrapKey"], public: ["encrypt", "wrapKey"] },
    encrypt: ({ label }, key, data) => rsa.encryptOaep(key.material, hashOf(key), optional(label), data),
    decrypt: ({ label }, key, data) => rsa.decryptOaep(key.material, hashOf(key), optional(label), data),
  },
  ECDSA: {
    kty: "EC",
    usages: SIGNING,
    sign: async (parameters, { material }, data) => curves.sign(material, await digest(hashNameIn(parameters), data)),
    verify: async (parameters, { material }, data, signature) => curves.verify(material, await digest(hashNameIn(parameters), data), signature),
  },
  Ed25519: {
    kty: "OKP",
    usages: SIGNING,
    sign: (_, { material }, data) => curves.sign(material, data),
    verify: (_, { material }, data, signature) => curves.verify(material, data, signature),
  },
  ECDH: { kty: "EC", usages: AGREEING, deriveBits: agree },
  X25519: { kty: "OKP", usages: AGREEING, deriveBits: agree },
  HMAC: {
    kty: "oct",
    usages: { secret: ["sign", "verify"] },
    sign: authenticate,
    verify: async (_, key, data, signature) => rsa.areEqual(await authenticate(_, key, data), signature),
  },
  "AES-GCM": { kty: "oct", usages: CIPHERING, encrypt: sealGcm, decrypt: openGcm },
  "AES-CTR": { kty: "oct", usages: CIPHERING, encrypt: applyCtr, decrypt: applyCtr },
  "AES-CBC": {
    kty: "oct",
    usages: CIPHERING,
    encrypt: ({ iv }, { material }, data) => aes().cbc(material.bytes, viewOf(iv)).encrypt(data),
    decrypt: ({ iv }, { material }, data) => aes().cbc(material.bytes, viewOf(iv)).decrypt(data),
  },
  "AES-KW": {
    kty: "oct",
    usages: { secret: ["wrapKey", "unwrapKey"] },
    encrypt: (_, { material }, data) => aes().aeskw(material.bytes).encrypt(data),
    decrypt: (_, { material }, data) => aes().aeskw(material.bytes).decrypt(data),
  },
  HKDF: {
    kty: "oct",
    usages: DERIVING,
    deriveBits: (parameters, { material }, bits) => hkdf(hashNamed(hashNameIn(parameters)), material.bytes, viewOf(parameters.salt), viewOf(parameters.info), wholeBytes(bits)),
  },
  PBKDF2: {
    kty: "oct",
    usages: DERIVING,
    deriveBits: (parameters, { material }, bits) =>
      pbkdf2(hashNamed(hashNameIn(parameters)), material.bytes, viewOf(parameters.salt), { c: required(parameters, "iterations"), dkLen: wholeBytes(bits) }),
  },
};
