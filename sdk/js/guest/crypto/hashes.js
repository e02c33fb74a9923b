// The hashes that `node:crypto` and `crypto.subtle` share.

import { md5, ripemd160, sha1 } from "@noble/hashes/legacy.js";
import { sha224, sha256, sha384, sha512 } from "@noble/hashes/sha2.js";
import { sha3_256, sha3_384, sha3_512 } from "@noble/hashes/sha3.js";

/** @typedef {((bytes: Uint8Array) => Uint8Array) & { outputLen: number, blockLen: number, oid?: Uint8Array, create(): any }} Hash */

/** @type {Record<string, Hash>} */
export const HASHES = { md5, ripemd160, sha1, sha224, sha256, sha384, sha512, "sha3-256": sha3_256, "sha3-384": sha3_384, "sha3-512": sha3_512 };

/** @param {string} name */
export function hashNamed(name) {
  const key = name.toLowerCase().replace(/^(rsa-)?sha-?(?=1|2|384|512)/, "sha");
  if (!Object.hasOwn(HASHES, key)) throw new Error(`the hash ${name} is not supported on Driftwood, which has ${Object.keys(HASHES).join(", ")}`);
  return HASHES[key];
}
