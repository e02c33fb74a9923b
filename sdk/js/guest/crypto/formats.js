// The forms in which asymmetric keys are written: JWK, and the DER of SPKI, PKCS #8, PKCS #1 and SEC 1.

import { curveNamed, CURVES, pointAt, privateKey, publicKey } from "./curves.js";
import { bytesOf, contentOf, element, elementsOf, fieldsOf, integer, numberOf, sequence, Tag } from "./der.js";

/** @typedef {import("./rsa.js").RsaKey | import("./curves.js").CurveKey} Key */
/** @typedef {import("./der.js").Element} Element */

const [RSA_ID, EC_ID] = ["2a864886f70d010101", "2a8648ce3d0201"];
/** @type {(keyof Omit<import("./rsa.js").RsaKey, "kty">)[]} */
const RSA_PUBLIC = ["n", "e"];
/** @type {typeof RSA_PUBLIC} */
const RSA_PRIVATE = [...RSA_PUBLIC, "d", "p", "q", "dp", "dq", "qi"];

/** @type {(bytes: Uint8Array) => string} */
export const toBase64Url = (bytes) => bytes.toBase64({ alphabet: "base64url", omitPadding: true });

/** @type {(text: unknown) => Uint8Array} */
export function fromBase64Url(text) {
  if (typeof text !== "string") throw new Error("the JWK lacks a field that its kind of key needs");
  return Uint8Array.fromBase64(text.replaceAll("-", "+").replaceAll("_", "/"));
}

/** @type {(key: Key) => Key} */
export const publicPartOf = (key) => (key.kty === "RSA" ? { kty: "RSA", n: key.n, e: key.e } : { kty: key.kty, crv: key.crv, point: key.point });

/** @type {(names: string[], numbers: bigint[]) => Key} */
function rsaKey(names, numbers) {
  if (numbers.length !== names.length || numbers.includes(0n)) throw new Error("the RSA key is malformed, or has more than two primes");
  return /** @type {Key} */ ({ kty: "RSA", ...Object.fromEntries(names.map((name, at) => [name, numbers[at]])) });
}

/** @type {(jwk: Record<string, any>) => Key} */
export function fromJwk(jwk) {
  const isPrivate = jwk.d !== undefined;
  if (jwk.kty === "RSA") {
    const names = isPrivate ? RSA_PRIVATE : RSA_PUBLIC;
    return rsaKey(names, names.map((name) => numberOf(fromBase64Url(jwk[name]))));
  }
  const { kty, length } = curveNamed(jwk.crv);
  if (jwk.kty !== kty) throw new Error(`a JWK for ${jwk.crv} has the type ${kty}`);
  /** Some libraries leave out a number's leading zeros. */
  const field = (/** @type {string} */ name) => (kty === "EC" ? bytesOf(numberOf(fromBase64Url(jwk[name])), length) : fromBase64Url(jwk[name]));
  const given = publicKey(jwk.crv, kty === "EC" ? pointAt(field("x"), field("y")) : field("x"));
  const key = isPrivate ? privateKey(jwk.crv, field("d")) : given;
  if (key.point.toHex() !== given.point.toHex()) throw new Error("the JWK's public and private parts do not belong together");
  return key;
}

/** @type {(key: Key) => JsonWebKey} */
export function toJwk(key) {
  if (key.kty === "RSA") return { kty: "RSA", ...Object.fromEntries((key.d ? RSA_PRIVATE : RSA_PUBLIC).map((name) => [name, toBase64Url(bytesOf(key[name]))])) };
  const { kty, crv, point, d } = key;
  const middle = 1 + CURVES[crv].length;
  const place = kty === "EC" ? { x: toBase64Url(point.subarray(1, middle)), y: toBase64Url(point.subarray(middle)) } : { x: toBase64Url(point) };
  return { kty, crv, ...place, ...(d && { d: toBase64Url(d) }) };
}

/** @type {(hex: string) => Uint8Array} */
const objectId = (hex) => element(Tag.OID, Uint8Array.fromHex(hex));
/** @type {(bytes: Uint8Array) => Uint8Array} */
const bitString = (bytes) => element(Tag.BITS, Uint8Array.of(0), bytes);

/** @type {(id: Element) => string} */
function curveWithId(id) {
  const hex = contentOf(id, Tag.OID).toHex();
  const name = Object.keys(CURVES).find((name) => CURVES[name].id === hex);
  if (!name) throw new Error(`this kind of key is not supported on Driftwood, which has RSA, ${Object.keys(CURVES).join(", ")}`);
  return name;
}

/**
 * The curve that an AlgorithmIdentifier names, or nothing for RSA.
 * @type {(identifier: Element) => string | undefined}
 */
function curveOf(identifier) {
  const [id, parameter] = elementsOf(contentOf(identifier, Tag.SEQUENCE));
  const hex = contentOf(id, Tag.OID).toHex();
  return hex === RSA_ID ? undefined : curveWithId(hex === EC_ID ? parameter : id);
}

/** @param {Key} key */
function identifierOf(key) {
  if (key.kty === "RSA") return sequence(objectId(RSA_ID), element(Tag.NULL));
  return sequence(...(key.kty === "EC" ? [objectId(EC_ID)] : []), objectId(CURVES[key.crv].id));
}

/** @type {Record<string, (der: Uint8Array, crv?: string) => Key>} */
export const READERS = {
  pkcs1(der) {
    const numbers = fieldsOf(der).map((field) => numberOf(contentOf(field, Tag.INTEGER)));
    return numbers.length === 2 ? rsaKey(RSA_PUBLIC, numbers) : rsaKey(RSA_PRIVATE, numbers.slice(1));
  },
  sec1(der, known) {
    const [, secret, parameter] = fieldsOf(der);
    const crv = known ?? curveWithId(elementsOf(contentOf(parameter, Tag.FIRST))[0]);
    return privateKey(crv, bytesOf(numberOf(contentOf(secret, Tag.OCTETS)), CURVES[crv].length));
  },
  spki(der) {
    const [identifier, bits] = fieldsOf(der);
    const [crv, content] = [curveOf(identifier), contentOf(bits, Tag.BITS).subarray(1)];
    return crv ? publicKey(crv, content) : publicPartOf(READERS.pkcs1(content));
  },
  pkcs8(der) {
    const [, identifier, octets] = fieldsOf(der);
    const [crv, content] = [curveOf(identifier), contentOf(octets, Tag.OCTETS)];
    if (!crv) return READERS.pkcs1(content);
    return CURVES[crv].kty === "EC" ? READERS.sec1(content, crv) : privateKey(crv, contentOf(elementsOf(content)[0], Tag.OCTETS));
  },
  /** Gives its key, and checks nothing. */
  certificate(der) {
    const fields = fieldsOf(fieldsOf(der)[0].whole);
    return READERS.spki(fields[fields[0].tag === Tag.FIRST ? 6 : 5].whole);
  },
};

/** @type {Record<string, (key: any, isCurveKnown?: boolean) => Uint8Array>} */
export const WRITERS = {
  pkcs1: (key) => sequence(...(key.d ? [0n, ...RSA_PRIVATE.map((name) => key[name])] : [key.n, key.e]).map(integer)),
  sec1(key, isCurveKnown) {
    const curve = isCurveKnown ? [] : [element(Tag.FIRST, objectId(CURVES[key.crv].id))];
    return sequence(integer(1n), element(Tag.OCTETS, key.d), ...curve, element(Tag.SECOND, bitString(key.point)));
  },
  spki: (key) => sequence(identifierOf(key), bitString(key.kty === "RSA" ? WRITERS.pkcs1(publicPartOf(key)) : key.point)),
  pkcs8(key) {
    const content = key.kty === "RSA" ? WRITERS.pkcs1(key) : key.kty === "EC" ? WRITERS.sec1(key, true) : element(Tag.OCTETS, key.d);
    return sequence(integer(0n), identifierOf(key), element(Tag.OCTETS, content));
  },
};
