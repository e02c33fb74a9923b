// The clients of `node:net` and `node:tls`. They are the same, since the anchor adds TLS where the
// manifest's rule says so.

import { Buffer } from "node:buffer";
import { Duplex } from "node:stream";

import { URL } from "whatwg-url-minimum";

import { Connection } from "../connection.js";
import { hold, release } from "../lifetime.js";

export class Socket extends Duplex {
  connecting = false;
  #connection;
  #idleTimer;
  #isReading = false;

  constructor(options) {
    super({ allowHalfOpen: options?.allowHalfOpen ?? false });
  }

  /** For `node:http`, whose connections exist before their sockets. */
  static over(connection) {
    const socket = new Socket();
    socket.#connection = connection;
    return socket;
  }

  connect(...args) {
    const { host, port, callback } = addressOf(args);
    if (callback) this.once("connect", callback);
    try {
      this.#connection = Connection.open(host, port);
    } catch (error) {
      return this.destroy(error);
    }
    Object.assign(this, { connecting: true, remoteAddress: host, remotePort: port });
    setImmediate(() => {
      this.connecting = false;
      if (this.destroyed) return;
      for (const event of ["connect", "ready", ...(this.encrypted ? ["secureConnect"] : [])]) this.emit(event);
      // Reading is what notices a failure to connect.
      this._read();
    });
    return this.ref();
  }

  get readyState() {
    return this.connecting ? "opening" : this.#connection && !this.destroyed ? "open" : "closed";
  }

  setTimeout(delayMs, callback) {
    this.#idleTimer?.close();
    if (delayMs > 0) this.#idleTimer = setTimeout(() => this.emit("timeout"), delayMs).unref();
    if (delayMs > 0 && callback) this.once("timeout", callback);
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
    return {};
  }

  ref() {
    if (this.#connection && !this.destroyed) hold(this);
    return this;
  }

  unref() {
    release(this);
    return this;
  }

  async _read() {
    if (!this.#connection || this.connecting || this.#isReading) return;
    this.#isReading = true;
    const bytes = await this.#connection.readSome().catch((error) => void this.destroy(error));
    this.#isReading = false;
    if (this.destroyed) return;
    this.#idleTimer?.refresh();
    this.push(bytes && Buffer.from(bytes.buffer, bytes.byteOffset, bytes.length));
  }

  _write(bytes, _, done) {
    if (!this.#connection) return done(new Error("the socket is not connected"));
    this.#idleTimer?.refresh();
    this.#connection.write(bytes);
    this.#connection.flushed().then(() => done(this.#connection.isBroken ? Object.assign(new Error("write EPIPE"), { code: "EPIPE" }) : null));
  }

  _final(done) {
    Promise.resolve(this.#connection?.shutdown()).then(done);
  }

  _destroy(error, done) {
    this.#idleTimer?.close();
    this.#connection?.close();
    release(this);
    done(error);
  }
}

/** Takes `(options, callback)` or `(port, host, options, callback)`, with any but the first left out. */
function addressOf(args) {
  const find = (type, from = args) => from.find((argument) => typeof argument === type);
  const options = find("object") ?? {};
  const port = Number(typeof args[0] === "object" ? options.port : args[0]);
  if (options.socket) throw new Error("a connection cannot be switched to TLS on Driftwood; use a tls:// rule, and turn the client's own TLS off");
  if (!port) throw new Error("a connection needs a port: there are no Unix sockets on Driftwood");
  return { host: find("string", args.slice(1)) ?? options.host ?? "localhost", port, callback: find("function") };
}

class TLSSocket extends Socket {
  encrypted = true;
  authorized = true;
}

const isIPv4 = (text) => /^((25[0-5]|(2[0-4]|1\d|[1-9])?\d)(\.(?!$)|$)){4}$/.test(text);
const isIPv6 = (text) => /^[\da-f:.]+(%.+)?$/i.test(text) && URL.canParse(`http://[${text.split("%")[0]}]`);
const isIP = (text) => (isIPv4(text) ? 4 : isIPv6(text) ? 6 : 0);
const connect = (...args) => new Socket(args[0]).connect(...args);

export const net = { connect, createConnection: connect, isIP, isIPv4, isIPv6, Socket };
export const tls = { connect: (...args) => new TLSSocket().connect(...args), TLSSocket };
