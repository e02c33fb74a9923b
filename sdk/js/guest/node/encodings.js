// `Buffer`'s encodings. Each is put together from conversions that the engine or the host has compiled.

import { utf16Of } from "driftwood:host/bytes@0.1.0";

import { CALL_BYTES, latin1Of } from "../bytes.js";

/** @typedef {{ toBytes(text: string): Uint8Array, toText(bytes: Uint8Array): string }} Converter */

const REPLACEMENT = 0xfffd;
/** A unit takes up to three bytes of UTF-8. */
const CALL_UNITS = CALL_BYTES >> 2;

const encoder = new TextEncoder();
const decoder = new TextDecoder("utf-8", { ignoreBOM: true });

/** The engine's own `Uint8Array.fromBase64` and `fromHex`, which the types of this TypeScript lack. @type {any} */
const Bytes = Uint8Array;

/** Like Node.js, this takes either alphabet, and skips what is in neither. @type {(alphabet: string) => Converter["toBytes"]} */
const fromBase64 = (alphabet) => (text) => {
  try {
    return Bytes.fromBase64(text, { alphabet });
  } catch {
    const digits = text.split("=")[0].replaceAll("-", "+").replaceAll("_", "/").replace(/[^A-Za-z\d+/]/g, "");
    return Bytes.fromBase64(digits.length % 4 === 1 ? digits.slice(0, -1) : digits);
  }
};

/** Like Node.js, this stops at the first pair that is not two digits. @type {Converter["toBytes"]} */
function fromHex(text) {
  try {
    return Bytes.fromHex(text);
  } catch {
    return Bytes.fromHex(text.slice(0, text.search(/[^\da-f]|$/i) & ~1));
  }
}

/** On the way through UTF-8, half a pair becomes the replacement character, and is then put back. @param {string} text */
function unitsOf(text) {
  const units = new Uint16Array(text.length);
  for (let from = 0; from < text.length; from += CALL_UNITS) {
    const piece = text.slice(from, from + CALL_UNITS);
    const converted = new Uint16Array(utf16Of(encoder.encode(piece)).buffer);
    if (!piece.isWellFormed()) for (let at = -1; (at = converted.indexOf(REPLACEMENT, at + 1)) >= 0; ) converted[at] = piece.charCodeAt(at);
    units.set(converted, from);
  }
  return units;
}

/** Like Node.js, this keeps the low byte of each unit. @type {Converter["toBytes"]} */
function fromLatin1(text) {
  const bytes = encoder.encode(text);
  return bytes.length === text.length ? bytes : new Uint8Array(unitsOf(text));
}

/** @param {Uint8Array} bytes */
export const isAscii = (bytes) => UTF8.toBytes(latin1Of(bytes)).length === bytes.length;

/** @type {Converter} */
export const UTF8 = { toBytes: (text) => encoder.encode(text), toText: (bytes) => (bytes.length > 0 ? decoder.decode(bytes) : "") };
/** @type {Converter} */
export const UTF16 = { toBytes: (text) => new Uint8Array(unitsOf(text).buffer), toText: (bytes) => latin1Of(new Uint16Array(bytes.slice(0, bytes.length & ~1).buffer)) };
/** @type {Converter} */
const LATIN1 = { toBytes: fromLatin1, toText: latin1Of };

/** @type {Record<string, Converter>} */
const CONVERTERS = {
  __proto__: null,
  ascii: { toBytes: fromLatin1, toText: (bytes) => latin1Of(isAscii(bytes) ? bytes : bytes.map((byte) => byte & 0x7f)) },
  base64: { toBytes: fromBase64("base64"), toText: (/** @type {any} */ bytes) => bytes.toBase64() },
  base64url: { toBytes: fromBase64("base64url"), toText: (/** @type {any} */ bytes) => bytes.toBase64({ alphabet: "base64url", omitPadding: true }) },
  binary: LATIN1,
  hex: { toBytes: fromHex, toText: (/** @type {any} */ bytes) => bytes.toHex() },
  latin1: LATIN1,
  "ucs-2": UTF16,
  ucs2: UTF16,
  "utf-16le": UTF16,
  "utf-8": UTF8,
  utf16le: UTF16,
  utf8: UTF8,
};

/** @type {(encoding: unknown) => Converter | undefined} */
export const converterFor = (encoding) => (typeof encoding === "string" && encoding ? (CONVERTERS[encoding] ?? CONVERTERS[encoding.toLowerCase()]) : UTF8);
