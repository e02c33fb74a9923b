// `node:zlib`: gzip and deflate both ways, and the decompression of whole brotli buffers.

import { Buffer } from "node:buffer";
import { Transform } from "node:stream";

import { viewOf } from "../bytes.js";
import { FORMATS, openCodec, stepBytes, Z_FINISH, Z_FULL_FLUSH, Z_NO_FLUSH } from "../codec.js";
import { setImmediate } from "../timers.js";

/** Each stands for a call of `flush` among the writes, and has the kind's number for its index. */
const FLUSHES = Array.from({ length: 6 }, () => Buffer.alloc(0));

class ZlibStream extends Transform {
  #open;
  #push;
  /** Takes the output in place of the stream. */
  #parts;
  #flushOfWrites;
  #flushOfEnd;
  #stepBytes;
  /** Goes on with a write that waits for the reader. */
  #resume;
  /** How much of what is queued was written before this stream last had a turn. */
  #dueBytes = 0;
  bytesWritten = 0;
  /** `minizlib`, and so `tar`, replaces its method while it calls `_processChunk`. */
  _handle = { close() {} };

  constructor(format, options) {
    super();
    this.#stepBytes = stepBytes(format);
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
    if (this.writableFinished) return process.nextTick(done);
    if (this.writableEnded) return void this.once("end", done);
    this.write(FLUSHES[typeof args[0] === "number" ? args[0] : Z_FULL_FLUSH], () => this.errored || done());
  }

  close(done) {
    this.destroy(undefined, done);
  }

  /** As in Node.js, a write has no outcome in its own task. Writes that have queued up share the next. */
  _transform(bytes, _, done) {
    const convert = () => {
      this.#dueBytes -= bytes.length;
      this.#convert(bytes, done);
    };
    if (this.#dueBytes > 0) convert();
    else setImmediate(() => ((this.#dueBytes = this.writableLength), convert()));
  }

  #convert(bytes, done) {
    try {
      for (; bytes.length > this.#stepBytes; bytes = bytes.subarray(this.#stepBytes)) {
        const isFull = !this._readableState.reading && this.readableLength >= this.readableHighWaterMark;
        if (this.destroyed) break;
        if (isFull) return void (this.#resume = () => this.#convert(bytes, done));
        this.#take(bytes.subarray(0, this.#stepBytes), Z_NO_FLUSH, true);
      }
    } catch (error) {
      return done(error);
    }
    if (this.destroyed) done();
    else this.#feed(bytes, FLUSHES.includes(bytes) ? FLUSHES.indexOf(bytes) : this.#flushOfWrites, done);
  }

  _read(size) {
    this.#continueWrite();
    super._read(size);
  }

  _destroy(error, done) {
    this.#continueWrite();
    done(error);
  }

  #continueWrite() {
    const resume = this.#resume;
    this.#resume = undefined;
    resume?.();
  }

  _flush(done) {
    setImmediate(() => (this.destroyed ? done() : this.#feed(Buffer.alloc(0), this.#flushOfEnd, done)));
  }

  /** Bytes that follow the compressed data end the output, and are not counted. Readers of archives find the next entry by that. */
  #take(bytes, flush, hasMore) {
    const unused = this.#push(bytes, flush, hasMore);
    this.bytesWritten += bytes.length - unused;
    if (unused > 0 && !this.#parts) this.push(null);
  }

  #feed(bytes, flush, done) {
    try {
      this.#take(bytes, flush, false);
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
    Promise.try(zlib[`${name}Sync`], data, ...rest).then((output) => setImmediate(callback, null, output), (error) => setImmediate(callback, error));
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
