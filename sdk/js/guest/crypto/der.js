// The little of ASN.1's DER that keys and signatures are written in.

import { concat } from "../bytes.js";

export const Tag = { INTEGER: 2, BITS: 3, OCTETS: 4, NULL: 5, OID: 6, SEQUENCE: 0x30, FIRST: 0xa0, SECOND: 0xa1 };

/** @typedef {{ tag: number, content: Uint8Array, whole: Uint8Array }} Element */

/** @type {(bytes: Uint8Array) => bigint} */
export const numberOf = (bytes) => BigInt(`0x0${bytes.toHex()}`);

/**
 * Big-endian, in as few bytes as it takes, or in `length`.
 * @param {bigint} number
 */
export function bytesOf(number, length = 0) {
  const digits = number.toString(16);
  return Uint8Array.fromHex(digits.padStart(Math.max(2 * length, digits.length + (digits.length % 2)), "0"));
}

/**
 * @param {number} tag
 * @param {Uint8Array[]} parts
 * @returns {Uint8Array}
 */
export function element(tag, ...parts) {
  const content = concat(parts);
  const length = bytesOf(BigInt(content.length));
  return concat([Uint8Array.of(tag, ...(content.length < 0x80 ? [] : [0x80 | length.length]), ...length), content]);
}

/** @type {(...parts: Uint8Array[]) => Uint8Array} */
export const sequence = (...parts) => element(Tag.SEQUENCE, ...parts);

/** @param {bigint} number */
export function integer(number) {
  const bytes = bytesOf(number);
  return element(Tag.INTEGER, new Uint8Array(bytes[0] >> 7), bytes);
}

/**
 * The elements that fill `bytes`, one after the other.
 * @param {Uint8Array} bytes
 * @returns {Element[]}
 */
export function elementsOf(bytes) {
  const elements = [];
  for (let at = 0; at < bytes.length; ) {
    const isLong = bytes[at + 1] >= 0x80;
    const start = at + 2 + (isLong ? bytes[at + 1] - 0x80 : 0);
    const end = start + (isLong ? Number(numberOf(bytes.subarray(at + 2, start))) : bytes[at + 1]);
    if (!(end <= bytes.length)) throw new Error("the DER is cut short");
    elements.push({ tag: bytes[at], content: bytes.subarray(start, end), whole: bytes.subarray(at, end) });
    at = end;
  }
  return elements;
}

/**
 * @param {Element | undefined} found
 * @param {number} tag
 */
export function contentOf(found, tag) {
  if (found?.tag !== tag) throw new Error("the DER does not have the expected form");
  return found.content;
}

/** @type {(bytes: Uint8Array) => Element[]} */
export const fieldsOf = (bytes) => elementsOf(contentOf(elementsOf(bytes)[0], Tag.SEQUENCE));
