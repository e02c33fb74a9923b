// `fs.ReadStream` and `fs.WriteStream`. They are functions, since `graceful-fs` calls them on objects of its own.

import { Buffer } from "node:buffer";
import { finished, Readable, Writable } from "node:stream";

import { coded } from "./errors.js";

/** @typedef {(error?: any, count?: number) => void} Done */

/** The stream's `open`, `read`, `write`, `fsync` and `close`. */
const CALLS = Symbol("calls");
/** Settles when no read or write is under way. */
const IDLE = Symbol("idle");

/** @type {(name: string, value: any) => void} */
function checkPosition(name, value) {
  if (typeof value !== "number") throw coded(TypeError, "ERR_INVALID_ARG_TYPE", `The "${name}" option must be a number.`);
  if (!Number.isSafeInteger(value) || value < 0) throw coded(RangeError, "ERR_OUT_OF_RANGE", `The value of "${name}" is out of range. Received ${value}`);
}

/** Returns the options for the stream's base. @type {(stream: any, fs: any, path: any, given: any, flags: string) => any} */
function setUp(stream, fs, path, given, flags) {
  const options = typeof given === "string" ? { encoding: given } : { ...given };
  const { autoClose = true, encoding, fd, start } = options;
  if (encoding && encoding !== "buffer" && !Buffer.isEncoding(encoding)) throw coded(TypeError, "ERR_INVALID_ARG_VALUE", `'${encoding}' is an invalid encoding.`);
  if (start !== undefined) checkPosition("start", start);
  Object.assign(stream, { fd: fd?.fd ?? fd ?? null, start, pos: start, [CALLS]: options.fs ?? fs });
  if (stream.fd === null) {
    const name = path?.protocol === "file:" ? decodeURIComponent(path.pathname) : path;
    if (typeof name !== "string" && !(name instanceof Uint8Array)) throw coded(TypeError, "ERR_INVALID_ARG_TYPE", "The path must be a string, a Buffer or a file URL.");
    Object.assign(stream, { path: name, flags: options.flags ?? flags, mode: options.mode ?? 0o666 });
  } else if (typeof stream.fd !== "number") {
    throw coded(TypeError, "ERR_INVALID_ARG_TYPE", 'The "fd" option must be a number or a FileHandle.');
  } else if (typeof fd === "object") {
    fd.on("close", () => stream.close());
    // The descriptor stays open for the stream's last writes, even if the handle is closed first.
    fd.ref();
    stream[CALLS] = { ...fs, close: (/** @type {number} */ _, /** @type {Done} */ done) => (fd.unref(), fd.close().then(() => done(), done)) };
  }
  return { ...options, autoDestroy: autoClose };
}

/** @type {Record<string, any> & ThisType<any>} */
const common = {
  get autoClose() {
    return (this._readableState ?? this._writableState).autoDestroy;
  },

  set autoClose(value) {
    (this._readableState ?? this._writableState).autoDestroy = value;
  },

  get pending() {
    return this.fd === null;
  },

  /** @param {Done} done */
  _construct(done) {
    if (this.fd !== null) return done();
    if (this.open) {
      // A subclass opens the file, and tells of that only by an event.
      const { emit } = this;
      this.emit = (/** @type {string} */ name, /** @type {any[]} */ ...details) => {
        if (name === "open" || name === "error") this.emit = emit;
        if (name === "error") return done(details[0]);
        if (name === "open") done();
        return emit.call(this, name, ...details);
      };
      return this.open();
    }
    this[CALLS].open(this.path, this.flags, this.mode, (/** @type {any} */ error, /** @type {number} */ fd) => {
      if (error) return done(error);
      this.fd = fd;
      done();
      this.emit("open", fd);
      this.emit("ready");
    });
  },

  /** @param {any} error @param {Done} done */
  async _destroy(error, done) {
    await this[IDLE];
    const { fd } = this;
    if (fd === null) return done(error);
    this.fd = null;
    /** @type {Done} */
    const close = (unflushed) => this[CALLS].close(fd, (/** @type {any} */ unclosed) => done(unclosed ?? unflushed ?? error));
    if (this.flush === true) this[CALLS].fsync(fd, close);
    else close();
  },
};

/** @type {(stream: any, call: "read" | "write", bytes: Uint8Array, done: Done) => void} */
function transfer(stream, call, bytes, done) {
  const { promise, resolve } = Promise.withResolvers();
  stream[CALLS][call](stream.fd, bytes, 0, bytes.length, stream.pos, (/** @type {any} */ error, /** @type {number} */ count) => {
    resolve(undefined);
    if (!error && stream.pos !== undefined) stream.pos += count;
    done(error, count);
  });
  stream[IDLE] = promise;
}

/** @type {Record<string, any> & ThisType<any>} */
const reading = {
  /** @param {number} wanted @returns {void} */
  _read(wanted) {
    const size = Math.min(wanted, this.end + 1 - (this.pos ?? this.bytesRead));
    if (size <= 0) return void this.push(null);
    const room = Buffer.allocUnsafeSlow(size);
    transfer(this, "read", room, (error, count) => {
      if (error || this.destroyed) return void (this.autoClose || this.destroyed ? this.destroy(error) : this.emit("error", error));
      this.bytesRead += count;
      this.push(count === 0 ? null : count === size ? room : Buffer.from(room.subarray(0, count)));
    });
  },

  /** @param {Done} [done] */
  close(done) {
    if (typeof done === "function") finished(this, done);
    this.destroy();
  },
};

/** @type {Record<string, any> & ThisType<any>} */
const writing = {
  /** @param {Buffer} bytes @param {string} encoding @param {Done} done */
  _write(bytes, encoding, done) {
    transfer(this, "write", bytes, (error, count) => {
      if (error) return done(error);
      this.bytesWritten += count;
      if (count < bytes.length && !this.destroyed) this._write(bytes.subarray(count), encoding, done);
      else done();
    });
  },

  /** @param {{ chunk: Buffer }[]} writes @param {Done} done */
  _writev(writes, done) {
    this._write(Buffer.concat(writes.map(({ chunk }) => chunk)), "buffer", done);
  },

  /** @param {Done} [done] */
  close(done) {
    if (done && this.closed) return process.nextTick(done);
    if (done) this.on("close", done);
    if (!this.autoClose) this.on("finish", this.destroy);
    this.end();
  },

  destroySoon: Writable.prototype.end,
};

/** Returns what the module `fs` has for streams. They make their calls through it. @param {any} fs */
export function streamsOf(fs) {
  /** @this {any} @param {any} path @param {any} [given] @returns {any} */
  function ReadStream(path, given) {
    if (!(this instanceof Readable)) return Reflect.construct(ReadStream, [path, given]);
    const options = setUp(this, fs, path, given, "r");
    const { start = 0, end = Infinity, highWaterMark = 64 << 10 } = options;
    if (end !== Infinity) checkPosition("end", end);
    if (start > end) throw coded(RangeError, "ERR_OUT_OF_RANGE", `The value of "start" is out of range. It must be <= "end" (here: ${end}). Received ${start}`);
    Readable.call(Object.assign(this, { end, bytesRead: 0 }), { ...options, highWaterMark });
  }

  /** @this {any} @param {any} path @param {any} [given] @returns {any} */
  function WriteStream(path, given) {
    if (!(this instanceof Writable)) return Reflect.construct(WriteStream, [path, given]);
    const options = setUp(this, fs, path, given, "w");
    Writable.call(Object.assign(this, { flush: options.flush ?? false, bytesWritten: 0 }), { ...options, decodeStrings: true });
    if (options.encoding) this.setDefaultEncoding(options.encoding);
  }

  for (const [Class, Base, methods] of /** @type {any[][]} */ ([[ReadStream, Readable, reading], [WriteStream, Writable, writing]])) {
    Object.setPrototypeOf(Class, Base);
    Object.setPrototypeOf(Class.prototype, Base.prototype);
    Object.defineProperties(Object.assign(Class.prototype, methods), Object.getOwnPropertyDescriptors(common));
  }

  return {
    ReadStream,
    WriteStream,
    FileReadStream: ReadStream,
    FileWriteStream: WriteStream,
    createReadStream: (/** @type {any[]} */ ...given) => new fs.ReadStream(...given),
    createWriteStream: (/** @type {any[]} */ ...given) => new fs.WriteStream(...given),
  };
}
