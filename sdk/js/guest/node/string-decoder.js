// `node:string_decoder`. The package takes anything for a Buffer, and knows no base64url.

import { Buffer } from "node:buffer";

import { StringDecoder as Decoder } from "string_decoder";

const DECODER = Symbol();

/** Old subclasses call this on an object of their own. */
export function StringDecoder(encoding) {
  const isUrlSafe = /^base64url$/i.test(encoding);
  this[DECODER] = new Decoder(isUrlSafe ? "base64" : encoding);
  this.encoding = isUrlSafe ? "base64url" : this[DECODER].encoding;
}

const inAlphabet = (text, encoding) => (encoding === "base64url" ? Buffer.from(text, "base64").toString(encoding) : text);

StringDecoder.prototype.write = function (data) {
  if (typeof data === "string") return data;
  if (!ArrayBuffer.isView(data)) throw new TypeError("the data must be a string, a Buffer, a typed array or a DataView");
  return inAlphabet(this[DECODER].write(Buffer.from(data.buffer, data.byteOffset, data.byteLength)), this.encoding);
};

StringDecoder.prototype.end = function (data) {
  const text = (data === undefined ? "" : this.write(data)) + inAlphabet(this[DECODER].end(), this.encoding);
  // The package would go on with what it has just flushed.
  this[DECODER] = new Decoder(this[DECODER].encoding);
  return text;
};

for (const name of ["lastChar", "lastNeed", "lastTotal"]) {
  const get = function () {
    return this[DECODER][name];
  };
  Object.defineProperty(StringDecoder.prototype, name, { get, configurable: true });
}
