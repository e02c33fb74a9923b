// The messages that `node:http` sends. As in Node.js, one is an old-style stream that writes to its
// socket, and not a Writable: middleware replaces `write` and `end`, and reads the fields here.

import { Buffer } from "node:buffer";

import { concat, latin1Bytes } from "../bytes.js";
import { callable } from "./callable.js";
import { coded } from "./errors.js";
import { fieldsIn, linesOf, WithHeaders } from "./http-headers.js";

const STATE = Symbol("state");
const HIGH_WATER_BYTES = 16 << 10;
const LINE_END = latin1Bytes("\r\n");

/** @typedef {(error?: Error | null) => void} Callback */

/** @type {(chunk: unknown, encoding?: BufferEncoding) => Uint8Array} */
function bytesOf(chunk, encoding) {
  if (typeof chunk === "string") return Buffer.from(chunk, encoding ?? undefined);
  if (chunk instanceof Uint8Array) return chunk;
  throw coded(TypeError, chunk === null ? "ERR_STREAM_NULL_VALUES" : "ERR_INVALID_ARG_TYPE", "a chunk must be a string, a Buffer or a Uint8Array");
}

export const OutgoingMessage = callable(
  class OutgoingMessage extends WithHeaders {
    /** `early` has what was written before there was a socket. `owedBytes` is how much of the body the peer still expects. */
    [STATE] = { early: /** @type {[Uint8Array, Callback][]} */ ([]), needsDrain: false, owedBytes: Infinity, errored: /** @type {Error | null} */ (null) };
    /** @type {any} */
    socket = null;
    writable = true;
    destroyed = false;
    finished = false;
    chunkedEncoding = false;
    shouldKeepAlive = false;
    strictContentLength = false;
    useChunkedEncodingByDefault = true;
    /** @type {number | null} */
    _contentLength = null;
    _hasBody = true;
    _headerSent = false;
    _trailer = "";
    // Node's own streams know a message by these.
    _closed = false;
    _defaultKeepAlive = false;
    _removedConnection = false;
    _removedContLen = false;

    get connection() {
      return this.socket;
    }

    set connection(socket) {
      this.socket = socket;
    }

    get closed() {
      return this._closed;
    }

    get errored() {
      return this[STATE].errored;
    }

    get writableEnded() {
      return this.finished;
    }

    get writableFinished() {
      return this.finished && this.writableLength === 0;
    }

    get writableLength() {
      return this[STATE].early.reduce((sum, [bytes]) => sum + bytes.length, this.socket?.writableLength ?? 0);
    }

    get writableHighWaterMark() {
      return this.socket?.writableHighWaterMark ?? HIGH_WATER_BYTES;
    }

    get writableNeedDrain() {
      return !this.destroyed && !this.finished && this[STATE].needsDrain;
    }

    get writableCorked() {
      return this.socket?.writableCorked ?? 0;
    }

    get writableObjectMode() {
      return false;
    }

    cork() {
      this.socket?.cork();
    }

    uncork() {
      this.socket?.uncork();
    }

    /** @type {(delayMs: number, callback?: () => void) => this} */
    setTimeout(delayMs, callback) {
      if (callback) this.on("timeout", callback);
      if (this.socket) this.socket.setTimeout(delayMs);
      else this.once("socket", (socket) => socket.setTimeout(delayMs));
      return this;
    }

    /** @param {any} headers */
    addTrailers(headers) {
      this._trailer = linesOf(fieldsIn(headers));
    }

    flushHeaders() {
      if (!this._header) this._implicitHeader();
      this._send(new Uint8Array());
    }

    /** @type {(chunk: any, encoding?: any, callback?: Callback) => boolean} */
    write(chunk, encoding, callback) {
      return typeof encoding === "function" ? writeBody(this, bytesOf(chunk), encoding) : writeBody(this, bytesOf(chunk, encoding), callback);
    }

    /** @param {any[]} args */
    end(...args) {
      const callback = args.find((argument) => typeof argument === "function");
      const [chunk, encoding] = args.map((argument) => (argument === callback ? undefined : argument));
      if (this.finished) {
        if (chunk) writeBody(this, bytesOf(chunk, encoding), callback);
        else if (this.writableFinished) callback?.(coded(Error, "ERR_STREAM_ALREADY_FINISHED", "Cannot call end after a stream was finished"));
        else if (callback) this.once("finish", callback);
        return this;
      }
      const bytes = bytesOf(chunk || "", encoding);
      if (!this._header) {
        this._contentLength = bytes.length;
        this._implicitHeader();
      }
      if (callback) this.once("finish", callback);
      const last = latin1Bytes(this._hasBody && this.chunkedEncoding ? `0\r\n${this._trailer}\r\n` : "");
      if (isWhole(this) && this.socket?.destroyed) process.nextTick(() => this.emit("finish"));
      else this._send(concat([...framed(this, bytes), last]), () => this.emit("finish"));
      while (this.writableCorked > 0) this.uncork();
      this.finished = true;
      return this;
    }

    /** @param {Error} [error] */
    destroy(error) {
      if (this.destroyed) return this;
      this.destroyed = true;
      this[STATE].errored = error ?? null;
      if (this.socket) this.socket.destroy(error);
      else this.once("socket", (socket) => socket.destroy(error));
      return this;
    }

    _implicitHeader() {
      throw coded(Error, "ERR_METHOD_NOT_IMPLEMENTED", "The _implicitHeader() method is not implemented");
    }

    /**
     * Settles the head, and how the body will be framed.
     * @param {string} firstLine
     * @param {import("./http-headers.js").Field[]} fields
     */
    _storeHeader(firstLine, fields) {
      const find = (/** @type {string} */ wanted) => fields.find(([name]) => name.toLowerCase() === wanted)?.[1];
      let text = firstLine + linesOf(fields);
      if (this.sendDate && find("date") === undefined) text += `Date: ${new Date().toUTCString()}\r\n`;
      if (find("connection") === undefined) text += "Connection: close\r\n";
      this.chunkedEncoding = /\bchunked\b/i.test(find("transfer-encoding"));
      const needsFraming = this._hasBody && this.useChunkedEncodingByDefault && (find("content-length") ?? find("transfer-encoding")) === undefined;
      if (needsFraming) {
        this.chunkedEncoding = this._contentLength === null || find("trailer") !== undefined;
        text += this.chunkedEncoding ? "Transfer-Encoding: chunked\r\n" : `Content-Length: ${this._contentLength}\r\n`;
      }
      if (!this.chunkedEncoding) this[STATE].owedBytes = Number(find("content-length") ?? Infinity);
      this._header = `${text}\r\n`;
    }

    /** @type {(bytes: Uint8Array, callback?: Callback) => boolean} */
    _send(bytes, callback) {
      const head = this._headerSent ? [] : [latin1Bytes(this._header)];
      this._headerSent = true;
      return this._writeRaw(concat([...head, bytes]), callback);
    }

    /** @type {(bytes: Uint8Array, callback?: Callback) => boolean} */
    _writeRaw(bytes, callback) {
      if (this.socket?.destroyed) return false;
      if (this.socket?.writable) return this.socket.write(bytes, callback);
      this[STATE].early.push([bytes, callback]);
      return this.writableLength < HIGH_WATER_BYTES;
    }
  },
);

/** @typedef {InstanceType<typeof OutgoingMessage>} Outgoing */

/** Whether the peer has been sent all that it waits for, though `end` may be yet to come. @type {(message: any) => boolean} */
export const isWhole = (message) => message._headerSent && (!message._hasBody || message[STATE].owedBytes <= 0);

/** @type {(message: Outgoing, bytes: Uint8Array) => Uint8Array[]} */
function framed({ _hasBody, chunkedEncoding }, bytes) {
  if (!_hasBody || bytes.length === 0) return [];
  return chunkedEncoding ? [latin1Bytes(`${bytes.length.toString(16)}\r\n`), bytes, LINE_END] : [bytes];
}

/** @type {(message: Outgoing, bytes: Uint8Array, callback?: Callback) => boolean} */
function writeBody(message, bytes, callback) {
  if (message.finished || message.destroyed) {
    const error = message.finished ? coded(Error, "ERR_STREAM_WRITE_AFTER_END", "write after end") : coded(Error, "ERR_STREAM_DESTROYED", "Cannot call write after a stream was destroyed");
    const isEvent = !message.destroyed;
    process.nextTick(() => (callback?.(error), isEvent && !message._closed && message.emit("error", error)));
    return false;
  }
  if (!message._header) message._implicitHeader();
  message[STATE].owedBytes -= bytes.length;
  const hasRoom = message._send(concat(framed(message, bytes)), callback);
  message[STATE].needsDrain ||= !hasRoom;
  return hasRoom;
}

/**
 * Gives a message its socket, and sends what has waited for one.
 * @type {(message: Outgoing, socket: any) => void}
 */
export function attach(message, socket) {
  const state = message[STATE];
  const handleDrain = () => {
    if (!state.needsDrain || message.finished) return;
    state.needsDrain = false;
    message.emit("drain");
  };
  socket._httpMessage = message;
  message.socket = socket.on("drain", handleDrain);
  message.emit("socket", socket);
  for (const [bytes, callback] of state.early.splice(0)) message._writeRaw(bytes, callback);
  if (!socket.writableNeedDrain) handleDrain();
}

/** @param {Outgoing} message */
export function emitClose(message) {
  if (message._closed) return;
  message.destroyed = message._closed = true;
  message.emit("close");
}
