// The client of `node:http` and `node:https`. To an http:// or https:// rule, each request is an effect.

import { Buffer } from "node:buffer";
import { urlToHttpOptions } from "node:url";

import { callBack } from "../report.js";
import { coded } from "./errors.js";
import { abortError } from "./events.js";
import { agentFor, connectLater, DEFAULT_PORTS } from "./http-agent.js";
import { checkUnsent, FIELDS, fieldsIn, validateHeaderName } from "./http-headers.js";
import { IncomingMessage, Next, readMessage, resetError } from "./http-incoming.js";
import { attach, emitClose, OutgoingMessage } from "./http-outgoing.js";
import { findModule } from "./modules.js";
import { net } from "./net.js";

const BODILESS_METHODS = ["GET", "HEAD", "DELETE", "OPTIONS", "TRACE", "CONNECT"];
const FAILURE = Symbol("failure");
const MODULE = Symbol("module");
const AWAITED = Symbol("awaited");

/** Takes a URL, options and a callback, of which any may be left out. */
function optionsIn(args) {
  const callback = args.find((argument) => typeof argument === "function");
  const parts = args.map((part) => (typeof part === "string" || part instanceof URL ? urlToHttpOptions(new URL(part)) : part));
  const options = Object.assign({}, ...parts.filter((part) => part !== callback));
  const usual = `${options[MODULE] ?? "http"}:`;
  const [protocol, agents] = [options.protocol || usual, options.agent?.protocol];
  // An agent for proxies guesses its protocol from Node's own stack, and here always says `http:`.
  const expected = agents === "https:" ? agents : usual;
  if (protocol !== expected) throw coded(TypeError, "ERR_INVALID_PROTOCOL", `Protocol "${protocol}" not supported. Expected "${expected}"`);
  if (options.socketPath) throw new Error("there are no Unix sockets on Driftwood");
  if (/[^!-\xff]/.test(options.path ?? "")) throw coded(TypeError, "ERR_UNESCAPED_CHARACTERS", "Request path contains unescaped characters");
  validateHeaderName(options.method || "GET", "Method");
  const defaultPort = options.defaultPort || DEFAULT_PORTS[protocol];
  const [port, host] = [Number(options.port || defaultPort), options.hostname || options.host || "localhost"];
  const { Agent, globalAgent } = findModule(usual.slice(0, -1));
  const agent = options.agent === false ? new Agent() : (options.agent ?? (options.createConnection ? undefined : globalAgent));
  if (agent && typeof agent.addRequest !== "function") throw coded(TypeError, "ERR_INVALID_ARG_TYPE", "the agent must have the method `addRequest`");
  return { ...options, protocol, defaultPort, callback, port, host, agent };
}

class ClientRequest extends OutgoingMessage {
  aborted = false;
  res = null;
  reusedSocket = false;

  constructor(...args) {
    super();
    const options = optionsIn(args);
    const { protocol, host, port, defaultPort, agent, auth, headers, signal, callback, timeout = agent?.options?.timeout } = options;
    Object.assign(this, { protocol, host, agent, method: (options.method || "GET").toUpperCase(), path: options.path || "/" });
    if (callback) this.once("response", callback);
    for (const [name, value] of fieldsIn(headers)) this[Array.isArray(headers) ? "appendHeader" : "setHeader"](name, value);
    const name = net.isIPv6(host) ? `[${host}]` : host;
    if (options.setHost !== false && !this.getHeader("host")) this.setHeader("Host", port === Number(defaultPort) ? name : `${name}:${port}`);
    if (auth && !this.getHeader("authorization")) this.setHeader("Authorization", `Basic ${Buffer.from(auth).toString("base64")}`);
    if (this.getHeader("expect")) this.flushHeaders();
    if (timeout) this.setTimeout(timeout);

    const handleAbort = () => this.destroy(abortError(signal));
    if (signal?.aborted) handleAbort();
    signal?.addEventListener("abort", handleAbort);
    this.once("close", () => signal?.removeEventListener("abort", handleAbort));
    this[AWAITED] = { mustEncrypt: protocol === "https:" && Boolean(agent) };
    if (agent) agent.addRequest(this, { ...options, secureEndpoint: protocol === "https:" });
    else connectLater(this, (settle) => settle(null, options.createConnection(options, settle)));
  }

  /** An agent calls this with the request's socket, or with the reason why there is none. */
  onSocket(socket, error) {
    const awaited = this[AWAITED];
    if (!awaited) return;
    this[AWAITED] = undefined;
    if (socket && awaited.mustEncrypt && !socket.encrypted) error ??= new Error("the agent gave a request for https: a connection without TLS");
    if (socket && !error && !this.destroyed) return void new Call(this, socket);
    socket?.destroy();
    error ??= this[FAILURE] ?? (this.aborted ? undefined : resetError("socket hang up"));
    if (error) callBack(this.emit, this, "error", error);
    emitClose(this);
  }

  abort() {
    if (!this.aborted) process.nextTick(() => this.emit("abort"));
    this.aborted = true;
    this.destroy();
  }

  destroy(error) {
    if (this.destroyed) return this;
    this.destroyed = true;
    this[FAILURE] = error;
    this.res?._dump();
    this.socket?.destroy(error);
    return this;
  }

  setTimeout(delayMs, callback) {
    if (callback) this.once("timeout", callback);
    return super.setTimeout(delayMs);
  }

  clearTimeout(callback) {
    this.setTimeout(0, callback);
  }

  setNoDelay() {}

  setSocketKeepAlive() {}

  flushHeaders() {
    if (!this._header && BODILESS_METHODS.includes(this.method)) this._contentLength = 0;
    super.flushHeaders();
  }

  /** Node.js sends the body of a GET or a DELETE with no length, and the server then takes it for another request. */
  _implicitHeader() {
    checkUnsent(this, "render");
    this.useChunkedEncodingByDefault = !BODILESS_METHODS.includes(this.method) || this._contentLength !== 0;
    this._storeHeader(`${this.method} ${this.path} HTTP/1.1\r\n`, [...this[FIELDS].values()]);
  }
}

/** A request on its socket, until the answer is whole or the socket is upgraded. */
class Call {
  #request;
  #socket;
  #hasFailed = false;
  #listeners;

  constructor(request, socket) {
    [this.#request, this.#socket] = [request, socket];
    const finishReading = readMessage(socket, "RESPONSE", this);
    this.#listeners = [
      ["close", () => this.#handleClose()],
      ["end", () => (finishReading(), socket.destroy())],
      ["error", (error) => this.handleMalformed(error)],
      ["timeout", () => (request.emit("timeout"), request.res?.emit("timeout"))],
    ];
    for (const [event, listener] of this.#listeners) socket.on(event, listener);
    attach(request, socket);
  }

  makeMessage() {
    return new IncomingMessage(this.#socket);
  }

  handleHead(response) {
    const request = this.#request;
    const { statusCode, statusMessage, httpVersion, httpVersionMajor, httpVersionMinor, headers, rawHeaders } = response;
    if (statusCode === 101 || request.method === "CONNECT") return Next.OTHER_PROTOCOL;
    if (statusCode < 200) {
      if (statusCode === 100) callBack(request.emit, request, "continue");
      callBack(request.emit, request, "information", { statusCode, statusMessage, httpVersion, httpVersionMajor, httpVersionMinor, headers, rawHeaders });
      return Next.NO_BODY;
    }
    request.res = Object.assign(response, { req: request });
    callBack(() => void (request.emit("response", response) || response._dump()));
    return request.method === "HEAD" || [204, 304].includes(statusCode) ? Next.NO_BODY : Next.BODY;
  }

  /** The connection is given back at once, whenever the body may be read. */
  handleComplete() {
    const close = () => this.#socket.destroy();
    if (this.#request.writableFinished) close();
    else this.#request.once("finish", close);
  }

  handleUpgrade(response, rest) {
    const request = this.#request;
    const event = request.method === "CONNECT" ? "connect" : "upgrade";
    request.res = Object.assign(response, { req: request });
    if (request.listenerCount(event) === 0) return void (response.resume(), this.#socket.destroy());
    for (const [name, listener] of this.#listeners) this.#socket.removeListener(name, listener);
    this.#socket._httpMessage = null;
    request.emit(event, response, this.#socket, rest);
    emitClose(request);
  }

  /** Takes a socket's errors too. */
  handleMalformed(error) {
    this.#hasFailed = true;
    this.#socket.destroy();
    callBack(this.#request.emit, this.#request, "error", error);
  }

  #handleClose() {
    const request = this.#request;
    const { res: response } = request;
    if (response?.complete && !response.destroyed) return void response.once("close", () => emitClose(request));
    request.destroyed = true;
    if (response) response.destroy(resetError("aborted"));
    else if (!this.#hasFailed) callBack(request.emit, request, "error", resetError("socket hang up"));
    emitClose(request);
  }
}

export function clientFor(protocol) {
  const Agent = agentFor(protocol);
  const globalAgent = new Agent({ keepAlive: true });
  const request = (...args) => new ClientRequest(...args, { [MODULE]: protocol.slice(0, -1) });
  return { Agent, ClientRequest, get: (...args) => request(...args).end(), globalAgent, request };
}
