// Finding and comparing bytes. The host does both, with copies of a piece at a time.

import { compare, find } from "driftwood:host/bytes@0.1.0";

import { CALL_BYTES } from "./bytes.js";

/** Pieces grow from this, so that a search costs little more than the distance to what it finds. */
const FIRST_PIECE_BYTES = 512;
const NEEDLE_BYTES_MAX = 1024;

/** @type {(bytes: Uint8Array, from: number, to: number) => Uint8Array} */
const part = (bytes, from, to) => (from === 0 && to === bytes.length ? bytes : new Uint8Array(bytes.buffer, bytes.byteOffset + from, to - from));

/** Gives -1, 0 or 1. @type {(one: Uint8Array, other: Uint8Array) => number} */
export function compareBytes(one, other) {
  const common = Math.min(one.length, other.length);
  for (let at = 0; at < common; at += CALL_BYTES) {
    const end = Math.min(at + CALL_BYTES, common);
    const order = compare(part(one, at, end), part(other, at, end)) - 1;
    if (order !== 0) return order;
  }
  return Math.sign(one.length - other.length);
}

/**
 * The nearest place of a needle that is not empty, from `at` on or back, or -1.
 * @type {(haystack: Uint8Array, needle: Uint8Array, at: number, isBackward: boolean) => number}
 */
export function findBytes(haystack, needle, at, isBackward) {
  const last = haystack.length - needle.length;
  const sought = part(needle, 0, Math.min(needle.length, NEEDLE_BYTES_MAX));
  if (isBackward && at > last) at = last;
  for (let size = FIRST_PIECE_BYTES; at >= 0 && at <= last; ) {
    const from = isBackward ? Math.max(at - size, 0) : at;
    const to = isBackward ? at : Math.min(at + size, last);
    const found = find(isBackward, sought, part(haystack, from, to + sought.length)) - 1;
    if (found < 0) {
      at = isBackward ? from - 1 : to + 1;
      size = Math.min(4 * size, CALL_BYTES);
    } else if (sought === needle || compareBytes(part(haystack, from + found, from + found + needle.length), needle) === 0) {
      return from + found;
    } else {
      at = from + found + (isBackward ? -1 : 1);
      size = FIRST_PIECE_BYTES;
    }
  }
  return -1;
}
