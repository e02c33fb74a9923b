// The sockets of `node:net` and `node:tls`. They are the same, since the anchor adds TLS where the
// manifest's rule says so.

import { Buffer } from "node:buffer";
import { Duplex } from "node:stream";

import { URL } from "whatwg-url-minimum";

import { concat } from "../bytes.js";
import { Connection } from "../connection.js";
import { currentContext, inContext } from "../context.js";
import { hold, release } from "../lifetime.js";
import { callBack } from "../report.js";
import { withTicks } from "../ticks.js";
import { coded } from "./errors.js";
import { abortError } from "./events.js";

/** An event of a user's socket. Unlike `end`, it does not wait until all has been read. */
export const LEFT = Symbol("left");

/** How long a user's socket may be full and unread, unless its server has a `requestTimeout`. */
const UNREAD_MS = 300_000;

/** About what Linux takes from a socket at once, and still delivers after that is destroyed. */
const KERNEL_BUFFER_BYTES = 2 << 20;

export class Socket extends Duplex {
  connecting = false;
  bytesRead = 0;
  #sentBytes = 0;
  #connection;
  #context;
  /** Calls back the write that waits for the host. */
  #finishWrite;
  /** Goes on with the write or the `end` that waits for the connection to be made, or fails it. */
  #afterDial;
  #hadError = false;
  #idleTimer;
  #isReading = false;
  #isUsers = false;
  #isReferenced = true;
  #stopWatching;
  #unreadTimer;

  constructor(options) {
    super({ allowHalfOpen: options?.allowHalfOpen ?? false, signal: options?.signal });
  }

  /** `addresses` has its `remoteAddress` and the like. */
  static ofUser(connection, addresses) {
    const socket = Object.assign(new Socket({ allowHalfOpen: true }), addresses);
    [socket.#connection, socket.#context, socket.#isUsers] = [connection, currentContext(), true];
    return socket.ref();
  }

  connect(...args) {
    const { host, port, callback, timeout, signal } = addressOf(args);
    if (callback) this.once("connect", callback);
    if (this.destroyed) {
      if (this.#afterDial) callBack(this.#giveUpDial, this);
      this._undestroy();
      [this.#connection, this.#isReading, this.#sentBytes, this.bytesRead] = [undefined, false, 0, 0];
    }
    if (signal?.aborted) return this.destroy(abortError(signal));
    try {
      this.#connection = this.encrypted ? Connection.open(host, port, true) : Connection.dial(host, port);
    } catch (error) {
      return this.destroy(error);
    }
    this.#context = currentContext();
    Object.assign(this, { connecting: true, remoteAddress: host, remotePort: port });
    if (timeout) this.setTimeout(timeout);
    const connection = this.#connection;
    if (connection.isDialling) connection.awaitDial(this.#asEvent(this.#handleDial));
    else setImmediate(() => connection === this.#connection && this.#handleDial());
    return this.#isReferenced ? this.ref() : this;
  }

  #handleDial(code) {
    this.connecting = false;
    if (this.destroyed) return;
    const { remoteAddress: address, remotePort: port } = this;
    if (code) return this.destroy(Object.assign(coded(Error, code, `connect ${code} ${address}:${port}`), { syscall: "connect", address, port }));
    this.#idleTimer?.refresh();
    for (const event of ["connect", "ready", ...(this.encrypted ? ["secureConnect"] : [])]) this.emit(event);
    // Where the host does not wait for the peer, reading is what notices a failure to connect.
    this._read();
  }

  /** As in Node.js, it goes on in its turn among the listeners. */
  #awaitDial(goOn) {
    this.#afterDial = goOn;
    this.on("connect", this.#stopAwaitingDial);
  }

  #giveUpDial() {
    this.#stopAwaitingDial(coded(Error, "ERR_SOCKET_CLOSED_BEFORE_CONNECTION", "Socket closed before the connection was established"));
  }

  #stopAwaitingDial(error) {
    const goOn = this.#afterDial;
    this.#afterDial = undefined;
    this.off("connect", this.#stopAwaitingDial);
    goOn?.(error);
  }

  get pending() {
    return !this.#connection || this.connecting || this.destroyed;
  }

  get readyState() {
    if (this.connecting) return "opening";
    return this.readable ? (this.writable ? "open" : "readOnly") : this.writable ? "writeOnly" : "closed";
  }

  get bufferSize() {
    return this.writableLength;
  }

  get bytesWritten() {
    return this.#sentBytes + this.writableLength;
  }

  /** It measures silence: each read and write starts it again. */
  setTimeout(delayMs, callback) {
    if (this.destroyed) return this;
    this.timeout = delayMs;
    this.#idleTimer?.close();
    if (delayMs > 0) this.#idleTimer = setTimeout(() => this.emit("timeout"), Math.min(delayMs, 2 ** 31 - 1)).unref();
    if (callback) this[delayMs > 0 ? "once" : "removeListener"]("timeout", callback);
    return this;
  }

  // The real socket is the anchor's, and so are its settings.
  setKeepAlive() {
    return this;
  }

  setNoDelay() {
    return this;
  }

  address() {
    return this.localAddress ? { address: this.localAddress, family: this.localFamily, port: this.localPort } : {};
  }

  ref() {
    this.#isReferenced = true;
    if (this.#connection && !this.destroyed) hold(this);
    return this;
  }

  unref() {
    this.#isReferenced = false;
    release(this);
    return this;
  }

  destroySoon() {
    if (this.writable) this.end();
    if (this.writableFinished) this.destroy();
    else this.once("finish", () => this.destroy());
  }

  resetAndDestroy() {
    return this.destroy();
  }

  _read() {
    if (!this.#connection || this.connecting || this.#isReading) return;
    this.#isReading = true;
    this.#stopWatching?.();
    this.#unreadTimer?.close();
    this.#connection.readSome().then(this.#asEvent(this.#handleBytes), this.#asEvent(this.destroy));
  }

  /** Listeners run in the context in which the socket was connected, and their errors are uncaught ones. */
  #asEvent(method) {
    const connection = this.#connection;
    return (...args) => connection === this.#connection && withTicks(() => inContext(this.#context, callBack, undefined, [method, this, ...args]));
  }

  #handleBytes(bytes) {
    this.#isReading = false;
    if (this.destroyed) return;
    if (!bytes) return this.#isUsers ? this.#handleDeparture() : this.#handleEnd();
    this.#idleTimer?.refresh();
    this.bytesRead += bytes.length;
    const hasRoom = this.push(Buffer.from(bytes.buffer, bytes.byteOffset, bytes.length));
    if (hasRoom || !this.#isUsers || this.#isReading) return;
    this.#stopWatching = this.#connection.watchForEnd(this.#asEvent(this.#handleDeparture), () => this.#awaitReader());
  }

  /** The connection's end cannot be seen behind so many bytes, so a user who has left would keep it for ever. */
  #awaitReader() {
    const [unread, limitMs] = [this.readableLength, this.server?.requestTimeout ?? UNREAD_MS];
    const giveUp = () => this.destroy(coded(Error, "ETIMEDOUT", `nothing has read what the user sent for ${limitMs} ms`));
    if (limitMs > 0) this.#unreadTimer = setTimeout(() => (this.readableLength === unread ? giveUp() : this.#awaitReader()), limitMs).unref();
  }

  #handleEnd() {
    this.push(null);
    this.read(0);
  }

  /** A user never closes only one half. What they have sent can still be read, if anybody has begun to. */
  #handleDeparture() {
    const rest = Buffer.from(this.#connection.takeUnread());
    this.#isReading = true;
    this.#connection.close();
    if (rest.length > 0) this.push(rest);
    this.#handleEnd();
    this.emit(LEFT);
    if (this.readableFlowing === null) this.destroy();
    else this.once("end", () => process.nextTick(() => this.destroy()));
  }

  _write(bytes, _, done) {
    const connection = this.#connection;
    if (!connection) return done(coded(Error, "ERR_SOCKET_CLOSED", "the socket is not connected"));
    if (connection.isDialling) return this.#awaitDial((error) => (error ? done(error) : Socket.prototype._write.call(this, bytes, null, done)));
    const finish = () => {
      if (this.#finishWrite !== finish) return;
      this.#finishWrite = undefined;
      this.#idleTimer?.refresh();
      this.#sentBytes += bytes.length;
      done(connection.isBroken ? coded(Error, "EPIPE", "write EPIPE") : null);
    };
    this.#finishWrite = finish;
    connection.write(bytes, () => this.#idleTimer?.refresh());
    if (connection.unsentBytes === 0) finish();
    else connection.flushed().then(() => withTicks(() => callBack(finish)));
  }

  _writev(parts, done) {
    this._write(concat(parts.map(({ chunk }) => chunk)), null, done);
  }

  _final(done) {
    if (this.#connection?.isDialling) return this.#awaitDial((error) => error || Socket.prototype._final.call(this, done));
    Promise.resolve(this.#connection?.shutdown()).then(done);
  }

  _destroy(error, done) {
    this.#idleTimer?.close();
    this.#stopWatching?.();
    this.#unreadTimer?.close();
    if (!this.#isUsers) this.#connection?.dropUnsentBeyond(KERNEL_BUFFER_BYTES);
    this.#connection?.close();
    this.connecting = false;
    this.#hadError = Boolean(error);
    release(this);
    done(error);
    // The socket may be connected again, and the outcome of this write must not reach its next life.
    if (!this.#isUsers && this.#finishWrite) callBack(this.#finishWrite);
    // One that never began fails after the `error`, which tells more.
    if (this.#afterDial) process.nextTick(this.#asEvent(this.#giveUpDial));
  }

  /** A socket's `close` says whether it failed. As in Node.js, it comes in a later task than `end` or `error`. */
  emit(name, ...args) {
    if (name !== "close" || args.length > 0 || !this.destroyed) return super.emit(name, ...args);
    setImmediate((hadError) => this.emit(name, hadError), this.#hadError);
    return true;
  }
}

/** Takes `(options, callback)` or `(port, host, options, callback)`, with any but the first left out. */
function addressOf(args) {
  const find = (type, from = args) => from.find((argument) => typeof argument === type);
  const options = find("object") ?? {};
  const port = Number(typeof args[0] === "object" ? options.port : args[0]);
  if (options.socket) throw new Error("a connection cannot be switched to TLS on Driftwood; use a tls:// rule, and turn the client's own TLS off");
  if (!port) throw new Error("a connection needs a port: there are no Unix sockets on Driftwood");
  return { ...options, host: find("string", args.slice(1)) ?? options.host ?? "localhost", port, callback: find("function") };
}

class TLSSocket extends Socket {
  encrypted = true;
  authorized = true;

  constructor(socket, options) {
    if (socket) addressOf([{ socket }]);
    super(options);
  }
}

const isIPv4 = (text) => /^((25[0-5]|(2[0-4]|1\d|[1-9])?\d)(\.(?!$)|$)){4}$/.test(text);
const isIPv6 = (text) => /^[\da-f:.]+(%.+)?$/i.test(text) && URL.canParse(`http://[${text.split("%")[0]}]`);
export const isIP = (text) => (isIPv4(text) ? 4 : isIPv6(text) ? 6 : 0);
const connect = (...args) => new Socket(args[0]).connect(...args);

export const net = { connect, createConnection: connect, isIP, isIPv4, isIPv6, Socket };
export const tls = { connect: (...args) => new TLSSocket(null, args[0]).connect(...args), TLSSocket };
