// The messages that the client and the server of `node:http` share.

import { Buffer } from "node:buffer";
import { Readable, Writable } from "node:stream";

import { LAST_CHUNK, writeChunk, writeHead } from "../http.js";

/** Frameworks replace the prototypes of messages and add to them, so our state is under a symbol. */
export const STATE = Symbol("state");

export class IncomingMessage extends Readable {
  /** `head` and `pieces` are from ../http.js. */
  constructor(socket, { fields, headers } = { fields: [], headers: new Headers() }, pieces = undefined) {
    super();
    Object.assign(this, { socket, connection: socket, complete: false, httpVersion: "1.1", httpVersionMajor: 1, httpVersionMinor: 1 });
    this.rawHeaders = fields.flat();
    this.headers = Object.fromEntries(headers);
    if (headers.has("set-cookie")) this.headers["set-cookie"] = headers.getSetCookie();
    this[STATE] = pieces;
  }

  setTimeout(delayMs, callback) {
    this.socket.setTimeout(delayMs, callback);
    return this;
  }

  _read() {
    const take = ({ done, value }) => {
      this.complete = done;
      this.push(done ? null : Buffer.from(value.buffer, value.byteOffset, value.length));
    };
    this[STATE]?.next().then(take, (error) => this.destroy(error));
  }

  /** As in Node.js, a peer that goes away is an error only to those who listen for one. */
  _destroy(error, done) {
    if (!this.complete) this.socket.destroy();
    done(this.listenerCount("error") > 0 ? error : null);
  }
}

/** A subclass has `_firstLine()`, and `_hasBody()`. */
export class OutgoingMessage extends Writable {
  headersSent = false;

  constructor(connection) {
    super({ autoDestroy: false });
    this[STATE] = { connection, fields: new Map(), isChunked: false };
  }

  get finished() {
    return this.writableEnded;
  }

  setHeader(name, value) {
    if (this.headersSent) throw Object.assign(new Error("Cannot set headers after they are sent"), { code: "ERR_HTTP_HEADERS_SENT" });
    if (value === undefined) throw Object.assign(new TypeError(`the header ${name} has no value`), { code: "ERR_HTTP_INVALID_HEADER_VALUE" });
    this[STATE].fields.set(name.toLowerCase(), value);
    return this;
  }

  appendHeader(name, value) {
    return this.setHeader(name, this.hasHeader(name) ? [this.getHeader(name), value].flat() : value);
  }

  getHeader(name) {
    return this[STATE].fields.get(name.toLowerCase());
  }

  hasHeader(name) {
    return this[STATE].fields.has(name.toLowerCase());
  }

  removeHeader(name) {
    this[STATE].fields.delete(name.toLowerCase());
  }

  getHeaders() {
    return Object.fromEntries(this[STATE].fields);
  }

  getHeaderNames() {
    return [...this[STATE].fields.keys()];
  }

  setTimeout(delayMs, callback) {
    if (callback) this.once("timeout", callback);
    this.socket.setTimeout(delayMs, () => this.emit("timeout"));
    return this;
  }

  flushHeaders() {
    if (this.headersSent) return;
    const line = this._firstLine();
    const { connection, fields } = this[STATE];
    if (!fields.has("upgrade")) fields.set("connection", "close");
    this[STATE].isChunked = this._hasBody() && !fields.has("content-length");
    if (this[STATE].isChunked) fields.set("transfer-encoding", "chunked");
    writeHead(connection, line, [...fields].flatMap(([name, values]) => [values].flat().map((value) => [name, value])));
    this.headersSent = true;
  }

  _write(bytes, _, done) {
    const { connection } = this[STATE];
    this.flushHeaders();
    if (this[STATE].isChunked) writeChunk(connection, bytes);
    else if (this._hasBody()) connection.write(bytes);
    connection.flushed().then(done);
  }

  _final(done) {
    this.flushHeaders();
    if (this[STATE].isChunked) this[STATE].connection.write(LAST_CHUNK);
    done();
  }

  _destroy(error, done) {
    this.socket.destroy();
    done(error);
  }
}

/** Headers in a list come as pairs, or as names and values in turn. */
export function pairsOf(list) {
  return Array.isArray(list[0]) ? list : list.flatMap((name, at) => (at % 2 === 0 ? [[name, list[at + 1]]] : []));
}
