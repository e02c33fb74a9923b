// `node:buffer`. The package lacks base64url, and converts text with loops that are slow in an
// interpreter, so the common encodings go to the engine's own converters.

import { Buffer } from "buffer";

export { Buffer, INSPECT_MAX_BYTES, kMaxLength, SlowBuffer } from "buffer";
export const { atob, Blob, btoa, File } = globalThis;

const encoder = new TextEncoder();
const decoder = new TextDecoder("utf-8", { ignoreBOM: true });

const UTF8 = { toBytes: (text) => encoder.encode(text), toText: (bytes) => (bytes.length > 0 ? decoder.decode(bytes) : "") };

/** Like Node.js, this takes either alphabet, and skips what is in neither. */
function fromBase64(text) {
  const digits = text.split("=")[0].replaceAll("-", "+").replaceAll("_", "/").replace(/[^A-Za-z\d+/]/g, "");
  return Uint8Array.fromBase64(digits.length % 4 === 1 ? digits.slice(0, -1) : digits);
}

const CONVERTERS = {
  utf8: UTF8,
  "utf-8": UTF8,
  base64: { toBytes: fromBase64, toText: (bytes) => bytes.toBase64() },
  base64url: { toBytes: fromBase64, toText: (bytes) => bytes.toBase64({ alphabet: "base64url", omitPadding: true }) },
};

const converterFor = (encoding) => CONVERTERS[typeof encoding === "string" && encoding ? encoding.toLowerCase() : "utf8"];

const { byteLength, from, isEncoding } = Buffer;
const { toString, write } = Buffer.prototype;

Buffer.isEncoding = (encoding) => encoding === "base64url" || isEncoding(encoding);

Buffer.from = (value, encoding, length) => {
  const bytes = typeof value === "string" && converterFor(encoding)?.toBytes(value);
  return bytes ? Object.setPrototypeOf(bytes, Buffer.prototype) : from(value, encoding, length);
};

Buffer.byteLength = (value, encoding) =>
  (typeof value === "string" ? converterFor(encoding)?.toBytes(value).length : undefined) ?? byteLength(value, encoding);

Buffer.prototype.toString = function (encoding, start = 0, end = this.length) {
  const bytes = new Uint8Array(this.buffer, this.byteOffset, this.length).subarray(Math.max(start, 0), Math.max(end, 0));
  return converterFor(encoding)?.toText(bytes) ?? toString.call(this, encoding, start, end);
};

Buffer.prototype.write = function (text, ...rest) {
  return write.call(this, text, ...rest.map((argument) => (argument === "base64url" ? "base64" : argument)));
};

export function isUtf8(bytes) {
  try {
    new TextDecoder("utf-8", { fatal: true }).decode(bytes);
    return true;
  } catch {
    return false;
  }
}
