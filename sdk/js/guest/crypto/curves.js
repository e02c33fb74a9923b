// Keys, signatures and agreement on elliptic curves. The curves are loaded on first use.

import { concat } from "../bytes.js";

/**
 * `point` is the public key: uncompressed on a NIST curve.
 * @typedef {{ kty: "EC" | "OKP", crv: string, point: Uint8Array, d?: Uint8Array }} CurveKey
 */

/**
 * `id` is the object id in hex, `length` that of a private key in bytes, and `alias` is OpenSSL's name.
 * @type {Record<string, { kty: CurveKey["kty"], id: string, length: number, alias: string, load(): any }>}
 */
export const CURVES = {
  "P-256": { kty: "EC", id: "2a8648ce3d030107", length: 32, alias: "prime256v1", load: () => require("./packages.js").p256 },
  "P-384": { kty: "EC", id: "2b81040022", length: 48, alias: "secp384r1", load: () => require("./packages.js").p384 },
  "P-521": { kty: "EC", id: "2b81040023", length: 66, alias: "secp521r1", load: () => require("./packages.js").p521 },
  Ed25519: { kty: "OKP", id: "2b6570", length: 32, alias: "ed25519", load: () => require("./packages.js").ed25519 },
  X25519: { kty: "OKP", id: "2b656e", length: 32, alias: "x25519", load: () => require("./packages.js").x25519 },
};

/** @param {string} crv */
export function curveNamed(crv) {
  if (!Object.hasOwn(CURVES, crv)) throw new Error(`the curve ${crv} is not supported on Driftwood, which has ${Object.keys(CURVES).join(", ")}`);
  return CURVES[crv];
}

/** @type {(crv: string, d: Uint8Array) => CurveKey} */
export function privateKey(crv, d) {
  const { kty, load } = curveNamed(crv);
  return { kty, crv, d: d.slice(), point: load().getPublicKey(d, false) };
}

/** @type {(crv: string, point: Uint8Array) => CurveKey} */
export function publicKey(crv, point) {
  const { kty, length, load } = curveNamed(crv);
  if (kty === "OKP" && point.length !== length) throw new Error(`a key for ${crv} has ${length} bytes`);
  return { kty, crv, point: kty === "EC" ? load().Point.fromBytes(point).toBytes(false) : point.slice() };
}

/** @type {(crv: string) => CurveKey} */
export const generate = (crv) => privateKey(crv, curveNamed(crv).load().utils.randomSecretKey());

/**
 * Signs a digest with ECDSA, or a whole message with Ed25519.
 * @param {CurveKey} key
 * @param {Uint8Array} input
 * @param {"compact" | "der"} format
 * @returns {Uint8Array}
 */
export function sign({ kty, crv, d }, input, format = "compact") {
  const curve = CURVES[crv].load();
  return kty === "EC" ? curve.sign(input, d, { prehash: false, extraEntropy: true, format }) : curve.sign(input, d);
}

/**
 * @param {CurveKey} key
 * @param {Uint8Array} input
 * @param {Uint8Array} signature
 * @param {"compact" | "der"} format
 * @returns {boolean}
 */
export function verify({ kty, crv, point }, input, signature, format = "compact") {
  const { length, load } = CURVES[crv];
  if (format === "compact" && signature.length !== 2 * length) return false;
  return load().verify(signature, input, point, kty === "EC" ? { prehash: false, lowS: false, format } : { zip215: false });
}

/** @type {(ours: CurveKey, theirs: CurveKey) => Uint8Array} */
export function agree({ kty, crv, d }, { point }) {
  const shared = CURVES[crv].load().getSharedSecret(d, point);
  return kty === "EC" ? shared.slice(1) : shared;
}

/** @type {(x: Uint8Array, y: Uint8Array) => Uint8Array} */
export const pointAt = (x, y) => concat([Uint8Array.of(4), x, y]);
