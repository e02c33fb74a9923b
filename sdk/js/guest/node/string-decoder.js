// `node:string_decoder`. The package takes anything for a Buffer, and knows no base64url.

import { Buffer } from "node:buffer";

import { StringDecoder as Decoder } from "string_decoder";

const DECODER = Symbol();

/** The package takes several bad bytes for one, if a piece ends among them. */
class Utf8Decoder {
  encoding = "utf8";
  lastChar = Buffer.alloc(4);
  lastNeed = 0;
  lastTotal = 0;

  write(piece) {
    const bytes = this.lastNeed > 0 ? Buffer.concat([this.#held(), piece]) : piece;
    let start = bytes.length - 1;
    while (start > bytes.length - 3 && (bytes[start] & 0xc0) === 0x80) start--;
    const total = bytes[start] >= 0xc0 && bytes[start] < 0xf8 ? Math.clz32(~bytes[start] << 24) : 0;
    this.lastNeed = Math.max(start + total - bytes.length, 0);
    this.lastTotal = this.lastNeed && total;
    if (this.lastNeed === 0) return bytes.toString();
    bytes.copy(this.lastChar, 0, start);
    return bytes.toString("utf8", 0, start);
  }

  end() {
    return this.#held().toString();
  }

  #held() {
    return this.lastChar.subarray(0, this.lastTotal - this.lastNeed);
  }
}

function decoderFor(encoding) {
  const decoder = new Decoder(encoding);
  return decoder.encoding === "utf8" ? new Utf8Decoder() : decoder;
}

/** Old subclasses call this on an object of their own. */
export function StringDecoder(encoding) {
  const isUrlSafe = /^base64url$/i.test(encoding);
  this[DECODER] = decoderFor(isUrlSafe ? "base64" : encoding);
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
  this[DECODER] = decoderFor(this[DECODER].encoding);
  return text;
};

for (const name of ["lastChar", "lastNeed", "lastTotal"]) {
  const get = function () {
    return this[DECODER][name];
  };
  Object.defineProperty(StringDecoder.prototype, name, { get, configurable: true });
}
