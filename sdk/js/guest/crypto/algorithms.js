// What each algorithm of `crypto.subtle` does, once subtle.js has checked the key.

import { viewOf } from "../bytes.js";
import * as aes from "./aes.js";
import * as curves from "./curves.js";
import { hashNamed, hkdf, hmac, pbkdf2 } from "./hashes.js";
import * as rsa from "./rsa.js";
import { stateOf } from "./web.js";

/** @typedef {import("./web.js").KeyState} KeyState */
/** @typedef {(parameters: any, key: KeyState, ...inputs: any[]) => any} Operation */
/**
 * `usages` has those that each type of key may have.
 * @typedef {{ kty: string, usages: Record<string, string[]> } & Partial<Record<"sign" | "verify" | "encrypt" | "decrypt" | "deriveBits", Operation>>} Algorithm
 */

const GCM_TAG_BITS = [32, 64, 96, 104, 112, 120, 128];

const SIGNING = { private: ["sign"], public: ["verify"] };
/** @type {Algorithm["usages"]} */
const AGREEING = { private: ["deriveKey", "deriveBits"], public: [] };
const CIPHERING = { secret: ["encrypt", "decrypt", "wrapKey", "unwrapKey"] };
const DERIVING = { secret: ["deriveKey", "deriveBits"] };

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

/** @type {Operation} */
const authenticate = (_, key, data) => hmac(hashOf(key), key.material.bytes, data);

/** @param {any} parameters */
function tagBytes({ tagLength = 128 }) {
  if (!GCM_TAG_BITS.includes(tagLength)) throw new Error(`${tagLength} is not the length of a tag`);
  return tagLength / 8;
}

/** @type {Operation} */
const gcm = (parameters, { material }) => aes.gcm(material.bytes, viewOf(parameters.iv), optional(parameters.additionalData), tagBytes(parameters));

/** @type {Operation} */
const applyCtr = (parameters, { material }, data) => aes.ctr(material.bytes, viewOf(parameters.counter), required(parameters, "length"), data);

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
    sign: (_, key, data) => rsa.signPkcs1(key.material, hashOf(key), hashOf(key)(data)),
    verify: (_, key, data, signature) => rsa.verifyPkcs1(key.material, hashOf(key), hashOf(key)(data), signature),
  },
  "RSA-PSS": {
    kty: "RSA",
    usages: SIGNING,
    sign: (parameters, key, data) => rsa.signPss(key.material, hashOf(key), hashOf(key)(data), required(parameters, "saltLength")),
    verify: (parameters, key, data, signature) =>
      rsa.verifyPss(key.material, hashOf(key), hashOf(key)(data), signature, required(parameters, "saltLength")),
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
    sign: (parameters, { material }, data) => curves.sign(material, hashNamed(hashNameIn(parameters))(data)),
    verify: (parameters, { material }, data, signature) => curves.verify(material, hashNamed(hashNameIn(parameters))(data), signature),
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
    verify: (_, key, data, signature) => rsa.areEqual(authenticate(_, key, data), signature),
  },
  "AES-GCM": { kty: "oct", usages: CIPHERING, encrypt: (how, key, data) => gcm(how, key).encrypt(data), decrypt: (how, key, data) => gcm(how, key).decrypt(data) },
  "AES-CTR": { kty: "oct", usages: CIPHERING, encrypt: applyCtr, decrypt: applyCtr },
  "AES-CBC": {
    kty: "oct",
    usages: CIPHERING,
    encrypt: ({ iv }, { material }, data) => aes.encryptCbc(material.bytes, viewOf(iv), data),
    decrypt: ({ iv }, { material }, data) => aes.decryptCbc(material.bytes, viewOf(iv), data),
  },
  "AES-KW": {
    kty: "oct",
    usages: { secret: ["wrapKey", "unwrapKey"] },
    encrypt: (_, { material }, data) => require("./packages.js").aeskw(material.bytes).encrypt(data),
    decrypt: (_, { material }, data) => require("./packages.js").aeskw(material.bytes).decrypt(data),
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
      pbkdf2(hashNamed(hashNameIn(parameters)), material.bytes, viewOf(parameters.salt), required(parameters, "iterations"), wholeBytes(bits)),
  },
};
