// `node:zlib`: gzip and deflate both ways, and the decompression of whole brotli buffers.

import { Buffer } from "node:buffer";
import { Transform } from "node:stream";

import { viewOf } from "../bytes.js";
import { FORMATS, openCodec, Z_FINISH, Z_NO_FLUSH, Z_SYNC_FLUSH } from "../codec.js";

class ZlibStream extends Transform {
  #push;
  #flushOfWrites;
  #flushOfEnd;

  constructor(format, options) {
    super();
    this.#flushOfWrites = options?.flush ?? Z_NO_FLUSH;
    this.#flushOfEnd = options?.finishFlush ?? Z_FINISH;
    this.#push = openCodec(format, options, (bytes) => this.push(bytes));
  }

  flush(...args) {
    const done = args.find((argument) => typeof argument === "function") ?? (() => {});
    this.write(Buffer.alloc(0), () => this.#feed(Buffer.alloc(0), Z_SYNC_FLUSH, (error) => (error ? this.destroy(error) : done())));
  }

  close(done) {
    this.destroy(undefined, done);
  }

  _transform(bytes, _, done) {
    this.#feed(bytes, this.#flushOfWrites, done);
  }

  _flush(done) {
    this.#feed(Buffer.alloc(0), this.#flushOfEnd, done);
  }

  #feed(bytes, flush, done) {
    try {
      this.#push(bytes, flush);
    } catch (error) {
      return done(error);
    }
    done();
  }
}

const zlib = {};

function defineWhole(name, convert) {
  zlib[`${name}Sync`] = (data, options) => {
    if (options?.info) throw new Error("zlib's option `info` is not supported on Driftwood");
    return convert(typeof data === "string" ? Buffer.from(data) : viewOf(data), options);
  };
  zlib[name] = (data, ...rest) => {
    const callback = rest.pop();
    Promise.try(zlib[`${name}Sync`], data, ...rest).then((output) => callback(null, output), callback);
  };
}

for (const [name, format] of Object.entries(FORMATS)) {
  zlib[`create${name}`] = (options) => new ZlibStream(format, options);
  defineWhole(name[0].toLowerCase() + name.slice(1), (bytes, options) => {
    const parts = [];
    openCodec(format, options, (part) => parts.push(part))(bytes, options?.finishFlush ?? Z_FINISH);
    return Buffer.concat(parts);
  });
}
defineWhole("brotliDecompress", (bytes) => Buffer.from(require("brotli/decompress").decompress(bytes)));

export default zlib;
