// The client of `node:http` and `node:https`. To an http:// or https:// rule, each request is an effect.

import { Buffer } from "node:buffer";
import { EventEmitter } from "node:events";
import { urlToHttpOptions } from "node:url";

import { Connection } from "../connection.js";
import { readBody, readHead } from "../http.js";
import { abortError } from "./events.js";
import { IncomingMessage, OutgoingMessage, pairsOf } from "./http-message.js";
import { Socket } from "./net.js";

/** The anchor keeps the pool of connections, so there is nothing for an agent to do. */
function Agent(options) {
  EventEmitter.call(this);
  this.options = { ...options };
}
Object.setPrototypeOf(Agent.prototype, EventEmitter.prototype).destroy = () => {};

class ClientRequest extends OutgoingMessage {
  #wasWrittenTo = false;

  constructor({ protocol, hostname, host, port, method = "GET", path = "/", headers = {}, auth, signal, timeout }) {
    const [name, defaultPort] = [hostname ?? host ?? "localhost", protocol === "https:" ? 443 : 80];
    let [connection, failure] = [];
    try {
      connection = Connection.open(name, port || defaultPort);
    } catch (error) {
      failure = error;
    }
    super(connection);
    Object.assign(this, { protocol, host: name, method: method.toUpperCase(), path, socket: Socket.over(connection).ref() });
    this.setHeader("host", !port || Number(port) === defaultPort ? name : `${name}:${port}`);
    if (auth) this.setHeader("authorization", `Basic ${Buffer.from(auth).toString("base64")}`);
    try {
      if (!Array.isArray(headers)) for (const [field, value] of Object.entries(headers)) this.setHeader(field, value);
      else for (const [field, value] of pairsOf(headers)) this[/^host$/i.test(field) ? "setHeader" : "appendHeader"](field, value);
    } catch (error) {
      this.socket.destroy();
      throw error;
    }
    if (timeout) this.setTimeout(timeout);

    if (failure || signal?.aborted) return this.destroy(failure ?? abortError(signal));
    const handleAbort = () => this.destroy(abortError(signal));
    signal?.addEventListener("abort", handleAbort);
    this.once("close", () => signal?.removeEventListener("abort", handleAbort));
    process.nextTick(() => this.emit("socket", this.socket));
    this.#receive(connection).catch((error) => this.destroy(error));
  }

  abort() {
    this.aborted = true;
    this.destroy();
  }

  setNoDelay() {}

  setSocketKeepAlive() {}

  _firstLine() {
    return `${this.method} ${this.path} HTTP/1.1`;
  }

  _hasBody() {
    return this.#wasWrittenTo || !["GET", "HEAD", "DELETE", "OPTIONS"].includes(this.method);
  }

  _write(...args) {
    this.#wasWrittenTo = true;
    super._write(...args);
  }

  async #receive(connection) {
    let head;
    do head = await readHead(connection);
    while (/^1(?!01)/.test(head.line[1]));
    const statusCode = Number(head.line[1]);
    const isBodiless = this.method === "HEAD" || [101, 204, 304].includes(statusCode);
    const pieces = isBodiless ? readBody(connection, new Headers(), 0) : readBody(connection, head.headers, Infinity);
    const response = Object.assign(new IncomingMessage(this.socket, head, pieces), { statusCode, statusMessage: head.line[2], req: this });
    if (statusCode === 101) return process.nextTick(() => this.emit("upgrade", response, this.socket, Buffer.alloc(0)) || this.destroy());
    response.once("close", () => this.destroy());
    process.nextTick(() => this.emit("response", response) || response.resume());
  }
}

export function clientFor(protocol) {
  /** Takes a URL, options and a callback, of which any may be left out. */
  function request(...args) {
    const callback = typeof args.at(-1) === "function" ? args.pop() : undefined;
    const parts = args.map((part) => (typeof part === "string" || part instanceof URL ? urlToHttpOptions(new URL(part)) : part));
    const outgoing = new ClientRequest({ ...Object.assign({}, ...parts), protocol });
    return callback ? outgoing.once("response", callback) : outgoing;
  }
  return { Agent, ClientRequest, get: (...args) => request(...args).end(), globalAgent: new Agent(), request };
}
