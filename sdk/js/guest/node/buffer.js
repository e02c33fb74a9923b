// `node:buffer`. The package lacks base64url, and converts text with loops that are slow in an
// interpreter, so the common encodings go to the engine's own converters.

import { Buffer } from "buffer";

import { latin1Of, viewOf } from "../bytes.js";

export { Buffer, INSPECT_MAX_BYTES, kMaxLength, SlowBuffer } from "buffer";
export const kStringMaxLength = 2 ** 29 - 24;
export { Blob, File } from "../blob.js";
export const { atob, btoa } = globalThis;

const encoder = new TextEncoder();
const decoder = new TextDecoder("utf-8", { ignoreBOM: true });

const UTF8 = { toBytes: (text) => encoder.encode(text), toText: (bytes) => (bytes.length > 0 ? decoder.decode(bytes) : "") };

/** Like Node.js, this takes either alphabet, and skips what is in neither. */
function fromBase64(text) {
  const digits = text.split("=")[0].replaceAll("-", "+").replaceAll("_", "/").replace(/[^A-Za-z\d+/]/g, "");
  return Uint8Array.fromBase64(digits.length % 4 === 1 ? digits.slice(0, -1) : digits);
}

/** Like Node.js, this stops at the first pair that is not two digits. */
const fromHex = (text) => Uint8Array.fromHex(text.slice(0, text.search(/[^\da-f]|$/i) & ~1));

const LATIN1 = { toBytes: () => undefined, toText: latin1Of };

const CONVERTERS = {
  binary: LATIN1,
  latin1: LATIN1,
  utf8: UTF8,
  "utf-8": UTF8,
  hex: { toBytes: fromHex, toText: (bytes) => bytes.toHex() },
  base64: { toBytes: fromBase64, toText: (bytes) => bytes.toBase64() },
  base64url: { toBytes: fromBase64, toText: (bytes) => bytes.toBase64({ alphabet: "base64url", omitPadding: true }) },
};

const converterFor = (encoding) => CONVERTERS[typeof encoding === "string" && encoding ? encoding.toLowerCase() : "utf8"];

const { byteLength, from, isEncoding } = Buffer;
const { copy, fill, indexOf, lastIndexOf, toString, write } = Buffer.prototype;

Buffer.isEncoding = (encoding) => /^base64url$/i.test(encoding) || isEncoding(encoding);

Buffer.from = (value, encoding, length) => {
  const bytes = typeof value === "string" && converterFor(encoding)?.toBytes(value);
  return bytes ? Object.setPrototypeOf(bytes, Buffer.prototype) : from(value, encoding, length);
};

/** Like Node.js, this takes text in hex or base64 to be well formed. */
Buffer.byteLength = (value, encoding) => {
  const converter = typeof value === "string" && converterFor(encoding);
  if (converter === UTF8) return encoder.encode(value).length;
  if (converter?.toBytes === fromBase64) return (value.replace(/(?<=.)=?=$|^=$/s, "").length * 3) >>> 2;
  return byteLength(value, encoding);
};

Buffer.prototype.toString = function (encoding, start = 0, end = this.length) {
  const bytes = new Uint8Array(this.buffer, this.byteOffset, this.length).subarray(Math.max(start, 0), Math.max(end, 0));
  return converterFor(encoding)?.toText(bytes) ?? toString.call(this, encoding, start, end);
};

/** Like Node.js, this ignores what follows an offset that is undefined, and writes only whole characters or UTF-16 units. */
Buffer.prototype.write = function (text, offset, length, encoding) {
  if (offset === undefined) [offset, length, encoding] = [0];
  if (typeof offset === "string" && length === undefined) [offset, encoding] = [0, offset];
  if (typeof length === "string") [length, encoding] = [undefined, length];
  if (/^(base64(url)?|hex)$/i.test(encoding)) [text, encoding] = [Buffer.from(text, encoding).toString("latin1"), "latin1"];
  let room = Math.min(length ?? Infinity, this.length - offset);
  if (/^(ucs-?2|utf-?16le)$/i.test(encoding)) room &= ~1;
  if (converterFor(encoding) === UTF8 && room < 3 * text.length) {
    const bytes = encoder.encode(text);
    while ((bytes[room] & 0xc0) === 0x80) room--;
  }
  return write.call(this, text, offset, room, encoding);
};

Buffer.prototype.copy = function (target, ...places) {
  return Math.max(copy.call(this, target, ...places.map((at) => at && Math.floor(at))), 0);
};

// The package rounds a negative fraction down in these.
for (const name of ["writeInt8", "writeInt32BE", "writeIntBE", "writeIntLE"]) {
  const original = Buffer.prototype[name];
  Buffer.prototype[name] = function (value, ...rest) {
    return original.call(this, Math.trunc(value), ...rest);
  };
}

// And it rounds floats by hand, ties away from zero.
for (const [name, bits] of [["Float", 32], ["Double", 64]]) {
  for (const order of ["BE", "LE"]) {
    Buffer.prototype[`write${name}${order}`] = function (value, offset = 0) {
      new DataView(this.buffer, this.byteOffset, this.length)[`setFloat${bits}`](offset, value, order === "LE");
      return offset + bits / 8;
    };
  }
}

Buffer.prototype.fill = function (value, ...rest) {
  return fill.call(this, asBuffer(value), ...rest);
};

Buffer.prototype.indexOf = function (value, ...rest) {
  return isEmpty(value) ? placeOfNothing(this, rest[0], 0) : indexOf.call(this, asBuffer(value), ...rest);
};

Buffer.prototype.lastIndexOf = function (value, ...rest) {
  return isEmpty(value) ? placeOfNothing(this, rest[0], this.length) : lastIndexOf.call(this, asBuffer(value), ...rest);
};

/** The package takes a typed array for its numbers, or refuses it. */
const asBuffer = (value) => (ArrayBuffer.isView(value) ? from(value.buffer, value.byteOffset, value.byteLength) : value);
const isEmpty = (value) => value?.length === 0;

function placeOfNothing({ length }, offset, otherwise) {
  if (typeof offset !== "number" || Number.isNaN(offset)) return otherwise;
  return Math.min(Math.max(Math.trunc(offset < 0 ? length + offset : offset), 0), length);
}

// Node.js does not document these, but parsers call them, such as the one for forms under Express and Fastify.
for (const encoding of ["ascii", "base64", "base64url", "hex", "latin1", "ucs2", "utf8"]) {
  Buffer.prototype[`${encoding}Slice`] = function (start, end) {
    return Buffer.prototype.toString.call(this, encoding, start, end);
  };
  Buffer.prototype[`${encoding}Write`] = function (text, offset = 0, length = undefined) {
    return Buffer.prototype.write.call(this, text, offset, length, encoding);
  };
}

Buffer.prototype.toLocaleString = Buffer.prototype.toString;

for (const name of ["readBigUInt64BE", "readBigUInt64LE", "writeBigUInt64BE", "writeBigUInt64LE"]) Buffer.prototype[name.replace("UI", "Ui")] = Buffer.prototype[name];

Buffer.copyBytesFrom = (view, offset = 0, length = view.length) => from(viewOf(view.subarray(offset, offset + length)));

export const isAscii = (data) => viewOf(data).every((byte) => byte < 0x80);

export function isUtf8(data) {
  const bytes = viewOf(data);
  try {
    new TextDecoder("utf-8", { fatal: true }).decode(bytes);
    return true;
  } catch {
    return false;
  }
}
