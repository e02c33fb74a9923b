// `node:buffer`. The package lacks base64url, and its loops over bytes are slow in an interpreter, so those are replaced.

import { Buffer } from "buffer";

import { viewOf } from "../bytes.js";
import { compareBytes, findBytes } from "../search.js";
import { converterFor, isAscii as hasOnlyAscii, UTF8, UTF16 } from "./encodings.js";

export { Buffer, INSPECT_MAX_BYTES, kMaxLength, SlowBuffer } from "buffer";
export const kStringMaxLength = 2 ** 29 - 24;
export { Blob, File } from "../blob.js";
export const { atob, btoa } = globalThis;

const { byteLength, compare: compareAny, from, isEncoding } = Buffer;
const { compare, copy, equals, fill, indexOf, toString, write } = Buffer.prototype;
const { copyWithin, fill: fillWithByte, indexOf: indexOfByte, lastIndexOf: lastIndexOfByte, set } = Uint8Array.prototype;

Buffer.isEncoding = (encoding) => /^base64url$/i.test(encoding) || isEncoding(encoding);

Buffer.from = (value, encoding, length) => {
  const bytes = typeof value === "string" && converterFor(encoding)?.toBytes(value);
  return bytes ? Object.setPrototypeOf(bytes, Buffer.prototype) : from(value, encoding, length);
};

/** Like Node.js, this takes text in hex or base64 to be well formed. */
Buffer.byteLength = (value, encoding) => {
  const converter = typeof value === "string" && converterFor(encoding);
  if (converter === UTF8) return UTF8.toBytes(value).length;
  if (converter && /^base64/i.test(encoding)) return (value.replace(/(?<=.)=?=$|^=$/s, "").length * 3) >>> 2;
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
  const converter = converterFor(encoding);
  const room = Math.min(length ?? Infinity, this.length - offset);
  // With nothing to write, the package only checks the arguments.
  write.call(this, typeof text === "string" && converter ? "" : text, offset, room, converter ? "utf8" : encoding);
  const bytes = converter.toBytes(text);
  let count = Math.max(Math.min(bytes.length, Math.trunc(room)), 0);
  if (converter === UTF16) count &= ~1;
  if (converter === UTF8) while ((bytes[count] & 0xc0) === 0x80) count--;
  set.call(this, bytes.subarray(0, count), offset);
  return count;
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

Buffer.prototype.fill = function (value, start, end, encoding) {
  if (typeof value === "string" && typeof start === "string") [start, end, encoding] = [0, undefined, start];
  else if (typeof value === "string" && typeof end === "string") [end, encoding] = [undefined, end];
  const pattern = typeof value === "string" ? converterFor(encoding)?.toBytes(value) : ArrayBuffer.isView(value) && viewOf(value);
  const isByte = typeof value === "number" || typeof value === "boolean" || value === "";
  [start, end = this.length] = start === undefined ? [0] : [start, end];
  if (typeof start !== "number" || typeof end !== "number") throw Object.assign(new TypeError("The offset and the end must be numbers"), { code: "ERR_INVALID_ARG_TYPE" });
  // What is left to the package is an error, or has nothing to fill.
  if (!(isByte || pattern?.length > 0) || !(start >= 0 && start < end && end <= this.length)) return fill.call(this, pattern ? Buffer.from(pattern) : value, start, end, encoding);
  if (isByte) return fillWithByte.call(this, Number(value), start, end);
  [start, end] = [start >>> 0, end >>> 0];
  set.call(this, pattern.subarray(0, end - start), start);
  for (let filled = pattern.length; filled < end - start; filled *= 2) copyWithin.call(this, start + filled, start, Math.min(start + filled, end - filled));
  return this;
};

const isBytes = (value) => value instanceof Uint8Array;

Buffer.compare = (one, other) => (isBytes(one) && isBytes(other) ? compareBytes(one, other) : compareAny(one, other));

Buffer.prototype.equals = function (other) {
  return isBytes(other) ? this.length === other.length && compareBytes(this, other) === 0 : equals.call(this, other);
};

Buffer.prototype.compare = function (other, otherStart = 0, otherEnd = other?.length, start = 0, end = this.length) {
  const isInside = isBytes(other) && Math.min(otherStart, otherEnd, start, end) >= 0 && otherEnd <= other.length && end <= this.length;
  return isInside ? compareBytes(viewOf(this).subarray(start, end), viewOf(other).subarray(otherStart, otherEnd)) : compare.call(this, other, otherStart, otherEnd, start, end);
};

Buffer.prototype.indexOf = function (value, offset, encoding) {
  return search(this, value, offset, encoding, false);
};

Buffer.prototype.lastIndexOf = function (value, offset, encoding) {
  return search(this, value, offset, encoding, true);
};

function search(bytes, value, offset, encoding, isBackward) {
  const { length } = bytes;
  if (typeof offset === "string") [offset, encoding] = [undefined, offset];
  let at = Math.trunc(+offset);
  if (Number.isNaN(at)) at = isBackward ? length : 0;
  else if (at < 0) at += length;
  if (typeof value === "string" && value.length === 1 && value < "\x80" && encoding === undefined) value = value.charCodeAt(0);
  if (typeof value === "number") return isBackward ? (at < 0 ? -1 : lastIndexOfByte.call(bytes, value & 0xff, at)) : indexOfByte.call(bytes, value & 0xff, Math.max(at, 0));

  const converter = converterFor(encoding);
  if (typeof value === "string" && !converter) throw Object.assign(new TypeError(`Unknown encoding: ${encoding}`), { code: "ERR_UNKNOWN_ENCODING" });
  const needle = typeof value === "string" ? converter.toBytes(value) : value;
  if (!isBytes(needle)) return indexOf.call(Buffer.alloc(1), value);
  if (needle.length === 0) return Math.min(Math.max(at, 0), length);
  if (!isBackward && at < 0) at = 0;
  if (converter !== UTF16) return findBytes(bytes, needle, at, isBackward);

  if (needle.length < 2 || (!isBackward && at + needle.length > length)) return -1;
  const units = viewOf(needle).subarray(0, needle.length & ~1);
  at = findBytes(bytes, units, Math.min(at, length) & ~1, isBackward);
  while (at % 2 === 1) at = findBytes(bytes, units, isBackward ? at - 1 : at + 1, isBackward);
  return at;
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

export const isAscii = (data) => hasOnlyAscii(viewOf(data));

export function isUtf8(data) {
  const bytes = viewOf(data);
  try {
    new TextDecoder("utf-8", { fatal: true }).decode(bytes);
    return true;
  } catch {
    return false;
  }
}
