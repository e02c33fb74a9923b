// The methods of `crypto.subtle`: the checks that the standard asks for, around algorithms.js.

import { viewOf } from "../bytes.js";
import { ALGORITHMS, hashNameIn, required } from "./algorithms.js";
import * as curves from "./curves.js";
import { bytesOf, numberOf } from "./der.js";
import { fromBase64Url, fromJwk, publicPartOf, READERS, toBase64Url, toJwk, WRITERS } from "./formats.js";
import { hashNamed } from "./hashes.js";
import * as rsa from "./rsa.js";
import { makeKey, stateOf, typeOf } from "./web.js";

/** @typedef {import("./web.js").CryptoKey} CryptoKey */
/** @typedef {import("./web.js").Material} Material */

const FORMATS = ["raw", "jwk", "spki", "pkcs8"];
const AES_KEY_BITS = [128, 192, 256];

/** @type {(name: string, message: string) => never} */
function refuse(name, message) {
  throw new DOMException(message, name);
}

/**
 * Gives an error the name that the standard has for this step's, unless it is about an argument's type.
 * @type {<T>(name: string, work: () => T | Promise<T>) => Promise<T>}
 */
async function failingAs(name, work) {
  try {
    return await work();
  } catch (error) {
    if (error instanceof DOMException || (error instanceof TypeError && name !== "DataError")) throw error;
    refuse(name, error.message);
  }
}

/** @type {(bytes: Uint8Array) => ArrayBuffer} */
const bufferOf = (bytes) => new Uint8Array(bytes).buffer;

/**
 * The parameters, with the algorithm's name as the standard spells it.
 * @param {any} given
 */
function normalize(given) {
  const wanted = typeof given === "string" ? given : required(given, "name");
  const name = Object.keys(ALGORITHMS).find((name) => name.toUpperCase() === String(wanted).toUpperCase());
  if (!name) refuse("NotSupportedError", `crypto.subtle has no algorithm ${wanted} on Driftwood`);
  return Object.create(typeof given === "string" ? null : given, { name: { value: name } });
}

/**
 * @param {"sign" | "verify" | "encrypt" | "decrypt" | "deriveBits"} operation
 * @param {string} usage
 * @param {any} algorithm
 * @param {CryptoKey} key
 * @param {any[]} inputs
 */
function perform(operation, usage, algorithm, key, ...inputs) {
  const [parameters, state] = [normalize(algorithm), stateOf(key)];
  const work = ALGORITHMS[parameters.name][operation] ?? refuse("NotSupportedError", `${parameters.name} cannot ${usage}`);
  if (state.algorithm.name !== parameters.name || !state.usages.includes(usage)) refuse("InvalidAccessError", `this key may not ${usage} with ${parameters.name}`);
  return failingAs("OperationError", () => work(parameters, state, ...inputs));
}

/** @typedef {(algorithm: any, key: CryptoKey, data: BufferSource) => Promise<ArrayBuffer>} Transformation */

/** @type {Transformation} */
export const sign = (algorithm, key, data) => perform("sign", "sign", algorithm, key, viewOf(data).slice()).then(bufferOf);
/** @type {Transformation} */
export const encrypt = (algorithm, key, data) => perform("encrypt", "encrypt", algorithm, key, viewOf(data)).then(bufferOf);
/** @type {Transformation} */
export const decrypt = (algorithm, key, data) => perform("decrypt", "decrypt", algorithm, key, viewOf(data)).then(bufferOf);
/** @type {(algorithm: any, key: CryptoKey, signature: BufferSource, data: BufferSource) => Promise<boolean>} */
export const verify = (algorithm, key, signature, data) => perform("verify", "verify", algorithm, key, viewOf(data).slice(), viewOf(signature).slice());
/** @type {(algorithm: any, key: CryptoKey, bits?: number | null) => Promise<ArrayBuffer>} */
export const deriveBits = (algorithm, key, bits = null) => perform("deriveBits", "deriveBits", algorithm, key, bits).then(bufferOf);

/**
 * How long a secret key is to be, in bits.
 * @param {any} parameters
 * @returns {number | null}
 */
function lengthFor(parameters) {
  if (parameters.name === "HMAC") return parameters.length ?? 8 * hashNamed(hashNameIn(parameters)).blockLen;
  if (!parameters.name.startsWith("AES")) return null;
  return AES_KEY_BITS.includes(required(parameters, "length")) ? parameters.length : refuse("OperationError", "an AES key has 128, 192 or 256 bits");
}

/** @param {any} parameters */
function curveIn(parameters) {
  if (ALGORITHMS[parameters.name].kty === "OKP") return parameters.name;
  const crv = required(parameters, "namedCurve");
  return curves.CURVES[crv]?.kty === "EC" ? crv : refuse("NotSupportedError", `crypto.subtle has no curve ${crv}`);
}

/**
 * A key's `algorithm`. Throws if the material does not suit the parameters.
 * @param {any} parameters
 * @param {Material} material
 */
function describe(parameters, material) {
  const { name } = parameters;
  if (material.kty !== ALGORITHMS[name].kty) refuse("DataError", `that is no key for ${name}`);
  if (material.kty === "RSA") return { name, modulusLength: rsa.bitsOf(material), publicExponent: bytesOf(material.e), hash: { name: hashNameIn(parameters) } };
  if (material.kty !== "oct") {
    if (material.crv !== curveIn(parameters)) refuse("DataError", `the key is for ${material.crv}`);
    return material.kty === "EC" ? { name, namedCurve: material.crv } : { name };
  }
  const length = 8 * material.bytes.length;
  if (name === "HMAC") {
    if (length === 0 || (parameters.length ?? length) !== length) refuse("DataError", "the key is empty, or has another length");
    return { name, hash: { name: hashNameIn(parameters) }, length };
  }
  if (!name.startsWith("AES")) return { name };
  return AES_KEY_BITS.includes(length) ? { name, length } : refuse("DataError", "an AES key has 128, 192 or 256 bits");
}

/** @type {(parameters: any, material: Material, extractable: boolean, usages: string[]) => CryptoKey} */
function checkedKey(parameters, material, extractable, usages) {
  const [algorithm, type] = [describe(parameters, material), typeOf(material)];
  const allowed = ALGORITHMS[parameters.name].usages[type];
  if (usages.some((usage) => !allowed.includes(usage)) || (usages.length === 0 && type !== "public")) {
    refuse("SyntaxError", `a ${type} key for ${parameters.name} needs usages from among: ${allowed.join(", ")}`);
  }
  if (extractable && type === "secret" && allowed.includes("deriveBits")) refuse("SyntaxError", `a key for ${parameters.name} cannot be extractable`);
  return makeKey(material, algorithm, extractable, usages);
}

/**
 * What a JWK's `alg` may be, the usual first. There is none if any will do.
 * @param {any} algorithm
 * @returns {string[]}
 */
function jwkNamesFor({ name, hash, length, namedCurve }) {
  const size = hash?.name.slice("SHA-".length);
  if (name.startsWith("AES")) return [`A${length}${name.slice("AES-".length)}`];
  /** @type {Record<string, string[]>} */
  const names = {
    "RSASSA-PKCS1-v1_5": [`RS${size}`],
    "RSA-PSS": [`PS${size}`],
    "RSA-OAEP": [size === "1" ? name : `${name}-${size}`],
    HMAC: [`HS${size}`],
    ECDSA: [namedCurve?.replace("P-", "ES").replace("521", "512")],
    Ed25519: [name, "EdDSA"],
  };
  return names[name] ?? [];
}

/** @type {(jwk: JsonWebKey, key: CryptoKey) => void} */
function checkJwk({ alg, ext, key_ops: operations, use }, key) {
  const { algorithm, extractable, usages } = stateOf(key);
  const names = jwkNamesFor(algorithm);
  if (alg !== undefined && names.length > 0 && !names.includes(alg)) refuse("DataError", `the JWK is for ${alg}`);
  if (ext === false && extractable) refuse("DataError", "the JWK is not extractable");
  if (operations && usages.some((usage) => !operations.includes(usage))) refuse("DataError", "the JWK's key_ops do not allow these usages");
  if (use !== undefined && usages.length > 0 && use !== (ALGORITHMS[algorithm.name].sign ? "sig" : "enc")) refuse("DataError", `the JWK's use is ${use}`);
}

/** @type {(format: string, data: any, algorithm: any, extractable: boolean, usages: Iterable<string>) => Promise<CryptoKey>} */
export async function importKey(format, data, algorithm, extractable, usages) {
  if (!FORMATS.includes(format)) throw new TypeError(`${format} is not a format of keys`);
  const parameters = normalize(algorithm);
  const { kty } = ALGORITHMS[parameters.name];
  if (format === "raw" ? kty === "RSA" : format !== "jwk" && kty === "oct") refuse("NotSupportedError", `a key for ${parameters.name} has no ${format} form`);
  const bytes = format === "jwk" ? undefined : viewOf(data).slice();
  /** @type {() => Material} */
  const read = () => {
    if (format === "jwk") return data.kty === "oct" ? { kty: "oct", bytes: fromBase64Url(data.k) } : fromJwk(data);
    if (format !== "raw") return READERS[format](bytes);
    return kty === "oct" ? { kty, bytes } : curves.publicKey(curveIn(parameters), bytes);
  };
  const key = checkedKey(parameters, await failingAs("DataError", read), extractable, [...usages]);
  if (format === "jwk") checkJwk(data, key);
  return key;
}

/** @type {(format: string, key: CryptoKey) => any} */
export function exportKey(format, key) {
  if (!FORMATS.includes(format)) throw new TypeError(`${format} is not a format of keys`);
  const { material, type, algorithm, extractable, usages } = stateOf(key);
  if (!extractable) refuse("InvalidAccessError", "the key is not extractable");
  if (format === "jwk") {
    const [alg] = algorithm.name === "ECDSA" ? [] : jwkNamesFor(algorithm);
    return { key_ops: [...usages], ext: true, ...(alg && { alg }), ...(type === "secret" ? { kty: "oct", k: toBase64Url(material.bytes) } : toJwk(material)) };
  }
  if (format === "raw" && type !== "private" && material.kty !== "RSA") return bufferOf(material.bytes ?? material.point);
  if (type !== { spki: "public", pkcs8: "private" }[format]) refuse("InvalidAccessError", `a ${type} key for ${algorithm.name} has no ${format} form`);
  return bufferOf(WRITERS[format](material));
}

/** @type {(algorithm: any, extractable: boolean, usages: Iterable<string>) => Promise<CryptoKey | Record<string, CryptoKey>>} */
export async function generateKey(algorithm, extractable, usages) {
  const parameters = normalize(algorithm);
  const { kty, usages: allowed } = ALGORITHMS[parameters.name];
  if (kty === "oct") {
    const bits = lengthFor(parameters) ?? refuse("NotSupportedError", `${parameters.name} makes no keys`);
    return checkedKey(parameters, { kty, bytes: crypto.getRandomValues(new Uint8Array(bits / 8)) }, extractable, [...usages]);
  }
  const material = await failingAs("OperationError", () =>
    kty === "RSA" ? rsa.generate(required(parameters, "modulusLength"), numberOf(viewOf(parameters.publicExponent))) : curves.generate(curveIn(parameters)),
  );
  const isPublic = (/** @type {string} */ usage) => allowed.public.includes(usage);
  return {
    publicKey: checkedKey(parameters, publicPartOf(material), true, [...usages].filter(isPublic)),
    privateKey: checkedKey(parameters, material, extractable, [...usages].filter((usage) => !isPublic(usage))),
  };
}

/** @type {(algorithm: any, key: CryptoKey, derived: any, extractable: boolean, usages: string[]) => Promise<CryptoKey>} */
export const deriveKey = async (algorithm, key, derived, extractable, usages) =>
  importKey("raw", await perform("deriveBits", "deriveKey", algorithm, key, lengthFor(normalize(derived))), derived, extractable, usages);

/** @type {(format: string, key: CryptoKey, wrapping: CryptoKey, algorithm: any) => Promise<ArrayBuffer>} */
export function wrapKey(format, key, wrapping, algorithm) {
  const exported = exportKey(format, key);
  const bytes = format === "jwk" ? [...new TextEncoder().encode(JSON.stringify(exported))] : [...viewOf(exported)];
  // AES-KW takes only whole words, so Node.js fills JSON up with spaces.
  while (format === "jwk" && normalize(algorithm).name === "AES-KW" && bytes.length % 8 !== 0) bytes.push(0x20);
  return perform("encrypt", "wrapKey", algorithm, wrapping, Uint8Array.from(bytes)).then(bufferOf);
}

/** @type {(format: string, data: BufferSource, wrapping: CryptoKey, algorithm: any, wrapped: any, extractable: boolean, usages: string[]) => Promise<CryptoKey>} */
export async function unwrapKey(format, data, wrapping, algorithm, wrapped, extractable, usages) {
  const bytes = await perform("decrypt", "unwrapKey", algorithm, wrapping, viewOf(data));
  const content = format === "jwk" ? await failingAs("DataError", () => JSON.parse(new TextDecoder().decode(bytes))) : bytes;
  return importKey(format, content, wrapped, extractable, usages);
}
