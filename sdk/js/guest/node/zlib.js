// `node:zlib`: gzip and deflate both ways, and the decompression of whole brotli buffers.

import { Buffer } from "node:buffer";
import { Transform } from "node:stream";

import { viewOf } from "../bytes.js";
import { FORMATS, openCodec, Z_FINISH, Z_NO_FLUSH, Z_SYNC_FLUSH } from "../codec.js";

class ZlibStream extends Transform {
  #open;
  #push;
  /** Takes the output in place of the stream. */
  #parts;
  #flushOfWrites;
  #flushOfEnd;
  bytesWritten = 0;
  /** `minizlib`, and so `tar`, replaces its method while it calls `_processChunk`. */
  _handle = { close() {} };

  constructor(format, options) {
    super();
    this.#flushOfWrites = options?.flush ?? Z_NO_FLUSH;
    this.#flushOfEnd = options?.finishFlush ?? Z_FINISH;
    this.#open = () => openCodec(format, options, (bytes) => (this.#parts ?? this).push(Buffer.from(bytes.buffer)));
    this.#push = this.#open();
  }

  reset() {
    this.#push = this.#open();
  }

  /** Node's way to convert one piece at once. */
  _processChunk(bytes, flush) {
    const parts = (this.#parts = []);
    this.#feed(bytes, flush, (error) => {
      this.#parts = undefined;
      if (error) throw error;
    });
    return parts.length > 0 ? Buffer.concat(parts) : Buffer.alloc(0);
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
      this.bytesWritten += bytes.length;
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
    Promise.try(zlib[`${name}Sync`], data, ...rest).then((output) => process.nextTick(callback, null, output), (error) => process.nextTick(callback, error));
  };
}

for (const [name, format] of Object.entries(FORMATS)) {
  zlib[name] = class extends ZlibStream {
    constructor(options) {
      super(format, options);
    }
  };
  zlib[`create${name}`] = (options) => new zlib[name](options);
  defineWhole(name[0].toLowerCase() + name.slice(1), (bytes, options) => {
    const parts = [];
    openCodec(format, options, (part) => parts.push(part))(bytes, options?.finishFlush ?? Z_FINISH);
    return Buffer.concat(parts);
  });
}
defineWhole("brotliDecompress", (bytes) => Buffer.from(require("brotli/decompress").decompress(bytes)));

export default zlib;
