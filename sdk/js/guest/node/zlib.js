// `node:zlib`: gzip and deflate both ways, and the decompression of whole brotli buffers.

import { Buffer } from "node:buffer";
import { Transform } from "node:stream";

import { Deflate, Inflate, Z_FINISH, Z_NO_FLUSH, Z_SYNC_FLUSH } from "pako";

const FORMATS = {
  Deflate: [Deflate, {}],
  DeflateRaw: [Deflate, { raw: true }],
  Gzip: [Deflate, { gzip: true }],
  Gunzip: [Inflate, {}],
  Inflate: [Inflate, {}],
  InflateRaw: [Inflate, { raw: true }],
  Unzip: [Inflate, {}],
};

/** Returns a function that takes some input, and gives `emit` the output that is ready. */
function openCodec([Codec, format], options, emit) {
  const settings = Object.entries(options ?? {}).filter(([name]) => /^(dictionary|level|memLevel|strategy|windowBits)$/.test(name));
  const codec = new Codec({ ...Object.fromEntries(settings), ...format });
  let room = options?.maxOutputLength ?? Infinity;
  codec.onData = (bytes) => {
    if ((room -= bytes.length) < 0) throw new RangeError("the output is longer than maxOutputLength");
    emit(Buffer.from(bytes));
  };
  return (bytes, flush) => {
    // Left to itself, the package holds back what it has inflated until it has 64 KiB.
    codec.push(bytes, flush === Z_NO_FLUSH && Codec === Inflate ? Z_SYNC_FLUSH : flush);
    if (codec.err) throw Object.assign(new Error(codec.msg), { errno: codec.err });
    if (flush === Z_FINISH && !codec.ended) throw new Error("unexpected end of file");
  };
}

class ZlibStream extends Transform {
  #push;

  constructor(format, options) {
    super();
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
    this.#feed(bytes, Z_NO_FLUSH, done);
  }

  _flush(done) {
    this.#feed(Buffer.alloc(0), Z_FINISH, done);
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
  zlib[`${name}Sync`] = (data, options) => convert(Buffer.from(data), options);
  zlib[name] = (data, ...rest) => {
    const callback = rest.pop();
    Promise.try(zlib[`${name}Sync`], data, ...rest).then((output) => callback(null, output), callback);
  };
}

for (const [name, format] of Object.entries(FORMATS)) {
  zlib[`create${name}`] = (options) => new ZlibStream(format, options);
  defineWhole(name[0].toLowerCase() + name.slice(1), (bytes, options) => {
    const parts = [];
    openCodec(format, options, (part) => parts.push(part))(bytes, Z_FINISH);
    return Buffer.concat(parts);
  });
}
defineWhole("brotliDecompress", (bytes) => Buffer.from(require("brotli/decompress").decompress(bytes)));

export default zlib;
