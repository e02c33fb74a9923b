// The keys of `node:crypto`.

import { Buffer } from "node:buffer";

import { isBinary, viewOf } from "../bytes.js";
import * as curves from "../crypto/curves.js";
import { fromJwk, publicPartOf, READERS, toBase64Url, toJwk, WRITERS } from "../crypto/formats.js";
import * as rsa from "../crypto/rsa.js";
import { CryptoKey, stateOf, typeOf } from "../crypto/web.js";
import { coded } from "./errors.js";

/**
 * The labels of PEM, and the forms that they stand for.
 * @type {Record<string, string>}
 */
const LABELS = {
  "PUBLIC KEY": "spki",
  "PRIVATE KEY": "pkcs8",
  "RSA PUBLIC KEY": "pkcs1",
  "RSA PRIVATE KEY": "pkcs1",
  "EC PRIVATE KEY": "sec1",
  CERTIFICATE: "certificate",
};

/** @type {(key: KeyObject) => any} */
export let materialOf;

export class KeyObject {
  #material;

  static {
    materialOf = (key) => key.#material;
  }

  /** @param {CryptoKey} key */
  static from(key) {
    return new KeyObject(stateOf(key).material);
  }

  /** @param {any} material */
  constructor(material) {
    this.#material = material;
  }

  get [Symbol.toStringTag]() {
    return "KeyObject";
  }

  get type() {
    return typeOf(this.#material);
  }

  get symmetricKeySize() {
    return this.#material.bytes?.length;
  }

  get asymmetricKeyType() {
    const { kty, crv } = this.#material;
    return kty === "oct" ? undefined : (kty === "OKP" ? crv : kty).toLowerCase();
  }

  get asymmetricKeyDetails() {
    const { kty, crv, e } = this.#material;
    if (kty === "RSA") return { modulusLength: rsa.bitsOf(this.#material), publicExponent: e };
    return kty === "EC" ? { namedCurve: curves.CURVES[crv].alias } : kty === "OKP" ? {} : undefined;
  }

  /** @param {KeyObject} other */
  equals(other) {
    const [ours, theirs] = [this, other].map((key) => Buffer.from(JSON.stringify(key.export({ format: "jwk" }))));
    return rsa.areEqual(ours, theirs);
  }

  /** @param {{ format?: string, type?: string, cipher?: string }} options */
  export({ format, type, cipher } = {}) {
    const material = this.#material;
    if (material.kty === "oct") return format === "jwk" ? { kty: "oct", k: toBase64Url(material.bytes) } : Buffer.from(material.bytes);
    if (cipher) throw new Error("keys with a passphrase are not supported on Driftwood");
    if (format === "jwk") return toJwk(material);
    const label = `${{ spki: "", pkcs8: "" }[type] ?? `${material.kty} `}${this.type.toUpperCase()} KEY`;
    if (!type || LABELS[label] !== type || !["der", "pem"].includes(format)) throw coded(TypeError, "ERR_INVALID_ARG_VALUE", `this key has no form ${type} in ${format}`);
    const der = Buffer.from(WRITERS[type](material));
    return format === "der" ? der : `-----BEGIN ${label}-----\n${der.toString("base64").replace(/.{1,64}/g, "$&\n")}-----END ${label}-----\n`;
  }
}

/** @type {(data: any, encoding?: BufferEncoding) => Uint8Array} */
const bytesOf = (data, encoding) => (typeof data === "string" ? viewOf(Buffer.from(data, encoding)) : viewOf(data).slice());

/**
 * Takes a key in any of the ways in which Node.js does.
 * @param {any} input
 */
export function readKey(input) {
  const isBare = typeof input === "string" || isBinary(input) || input instanceof KeyObject || input instanceof CryptoKey;
  const { key, format = "pem", type, encoding } = isBare ? { key: input } : input;
  if (key instanceof KeyObject) return materialOf(key);
  if (key instanceof CryptoKey) return stateOf(key).material;
  if (format === "jwk") return fromJwk(key);
  if (format === "der") {
    if (!Object.hasOwn(WRITERS, type)) throw coded(TypeError, "ERR_INVALID_ARG_VALUE", `${type} is not a form of keys`);
    return READERS[type](bytesOf(key, encoding));
  }
  const text = Buffer.from(bytesOf(key, encoding)).toString();
  if (/^(-----BEGIN |Proc-Type: 4,)ENCRYPTED/m.test(text)) throw new Error("keys with a passphrase are not supported on Driftwood");
  const blocks = [...text.matchAll(/-----BEGIN ([A-Z ]+)-----([^-]*)-----END \1-----/g)].filter(([, label]) => label in LABELS);
  const [, label, body] = blocks.find(([, label]) => label.includes("PRIVATE")) ?? blocks[0] ?? [];
  if (!label) throw coded(Error, "ERR_OSSL_UNSUPPORTED", "the text has no key in PEM");
  return READERS[LABELS[label]](bytesOf(body, "base64"));
}

/**
 * @param {any} input
 * @param {string[]} types
 */
export function readKeyOf(input, ...types) {
  const material = readKey(input);
  if (types.includes(typeOf(material))) return material;
  throw coded(TypeError, "ERR_CRYPTO_INVALID_KEY_OBJECT_TYPE", `Invalid key object type ${typeOf(material)}, expected ${types.join(" or ")}.`);
}

/** @type {(data: any, encoding?: BufferEncoding) => KeyObject} */
export const createSecretKey = (data, encoding) => new KeyObject({ kty: "oct", bytes: bytesOf(data, encoding) });
/** @type {(input: any) => KeyObject} */
export const createPrivateKey = (input) => new KeyObject(readKeyOf(input, "private"));
/** @type {(input: any) => KeyObject} */
export const createPublicKey = (input) => new KeyObject(publicPartOf(readKeyOf(input, "private", "public")));

/**
 * @param {string} type
 * @param {any} options
 */
export function generateKeyPairSync(type, options = {}) {
  const curve = type === "ec" ? options.namedCurve : type;
  const crv = Object.keys(curves.CURVES).find((name) => curves.CURVES[name].alias === curve) ?? curve;
  const material = type === "rsa" ? rsa.generate(options.modulusLength, BigInt(options.publicExponent ?? 65537)) : curves.generate(crv);
  const give = (/** @type {KeyObject} */ key, /** @type {any} */ encoding) => (encoding ? key.export(encoding) : key);
  return { publicKey: give(new KeyObject(publicPartOf(material)), options.publicKeyEncoding), privateKey: give(new KeyObject(material), options.privateKeyEncoding) };
}

/**
 * @param {string} type
 * @param {any[]} rest
 */
export function generateKeyPair(type, ...rest) {
  const callback = rest.pop();
  const { publicKey, privateKey } = generateKeyPairSync(type, rest[0]);
  setImmediate(callback, null, publicKey, privateKey);
}

Object.assign(generateKeyPair, {
  [Symbol.for("nodejs.util.promisify.custom")]: async (/** @type {string} */ type, /** @type {any} */ options) => generateKeyPairSync(type, options),
});
