// The server of `node:http`. Each request comes on a connection of its own.

import { latin1Bytes } from "../bytes.js";
import { callBack } from "../report.js";
import { callable } from "./callable.js";
import { coded } from "./errors.js";
import { checkUnsent, FIELDS, fieldsIn, linesOf, validateHeaderValue } from "./http-headers.js";
import { IncomingMessage, MAX_HEAD_BYTES, Next, readMessage, resetError } from "./http-incoming.js";
import { attach, emitClose, isWhole, OutgoingMessage } from "./http-outgoing.js";
import { findModule } from "./modules.js";
import { LEFT } from "./net.js";
import { Server as NetServer } from "./net-server.js";

export { validateHeaderName, validateHeaderValue } from "./http-headers.js";
export { IncomingMessage, OutgoingMessage };
export const maxHeaderSize = MAX_HEAD_BYTES;

const DEFAULTS = { timeout: 0, requestTimeout: 300_000, headersTimeout: 60_000, keepAliveTimeout: 5000, maxHeadersCount: null, maxRequestsPerSocket: 0 };
const STATE = Symbol("state");

const hasBody = ({ headers }) => headers["content-length"] > 0 || Boolean(headers["transfer-encoding"]);
const textOf = (status) => findModule("http").STATUS_CODES[status] ?? "unknown";

export const ServerResponse = callable(
  class ServerResponse extends OutgoingMessage {
    _sent100 = false;

    constructor(request) {
      super();
      const isOld = request.httpVersionMajor < 1 || request.httpVersionMinor < 1;
      Object.assign(this, { req: request, sendDate: true, useChunkedEncodingByDefault: !isOld, _hasBody: request.method !== "HEAD" });
    }

    assignSocket(socket) {
      if (socket._httpMessage) throw coded(Error, "ERR_HTTP_SOCKET_ASSIGNED", "ServerResponse has an already assigned socket");
      socket.on("close", () => socket._httpMessage === this && emitClose(this));
      attach(this, socket);
    }

    detachSocket(socket) {
      socket._httpMessage = this.socket = null;
    }

    /** The head is settled here, and goes out with the first of the body. */
    writeHead(statusCode, reason, headers) {
      checkUnsent(this, "write");
      if (!((statusCode | 0) >= 100 && (statusCode | 0) <= 999)) throw coded(RangeError, "ERR_HTTP_INVALID_STATUS_CODE", `Invalid status code: ${statusCode}`);
      this.statusCode = statusCode | 0;
      if (typeof reason === "string") this.statusMessage = reason;
      else [this.statusMessage, headers] = [this.statusMessage || textOf(this.statusCode), headers ?? reason];
      validateHeaderValue("statusMessage", this.statusMessage);
      let fields = fieldsIn(headers);
      // As in Node.js, `getHeader` sees these only if it has had something to see already.
      if (this[FIELDS].size > 0) {
        if (Array.isArray(headers)) for (const [name] of fields) this.removeHeader(name);
        for (const [name, value] of fields) if (name) this[Array.isArray(headers) ? "appendHeader" : "setHeader"](name, value);
        fields = [...this[FIELDS].values()];
      }
      if (this.statusCode < 200 || [204, 304].includes(this.statusCode)) this._hasBody = false;
      this._storeHeader(`HTTP/1.1 ${this.statusCode} ${this.statusMessage}\r\n`, fields);
      return this;
    }

    writeContinue(callback) {
      this._sent100 = true;
      writeInterim(this, 100, [], callback);
    }

    writeProcessing(callback) {
      writeInterim(this, 102, [], callback);
    }

    writeEarlyHints({ link = [], ...others }, callback) {
      if (link.length > 0) writeInterim(this, 103, [["Link", [link].flat().join(", ")], ...fieldsIn(others)], callback);
    }

    _implicitHeader() {
      this.writeHead(this.statusCode);
    }
  },
);

Object.assign(ServerResponse.prototype, { statusCode: 200, statusMessage: undefined, writeHeader: ServerResponse.prototype.writeHead });

function writeInterim(response, status, fields, callback) {
  response._writeRaw(latin1Bytes(`HTTP/1.1 ${status} ${textOf(status)}\r\n${linesOf(fields)}\r\n`), callback);
}

export const Server = callable(
  class Server extends NetServer {
    constructor(...args) {
      super();
      const options = typeof args[0] === "object" ? { ...args[0] } : {};
      for (const [name, value] of Object.entries(DEFAULTS)) this[name] = options[name] ?? value;
      this[STATE] = { sockets: new Set(), Request: options.IncomingMessage ?? IncomingMessage, Response: options.ServerResponse ?? ServerResponse };
      const listener = args.find((argument) => typeof argument === "function");
      if (listener) this.on("request", listener);
      this.on("connection", function (socket) {
        new Exchange(this, socket);
      });
    }

    setTimeout(delayMs, callback) {
      this.timeout = delayMs;
      return callback ? this.on("timeout", callback) : this;
    }

    closeAllConnections() {
      for (const socket of this[STATE].sockets) socket.destroy();
    }

    /** None is ever idle. */
    closeIdleConnections() {}
  },
);

export const createServer = (...args) => new Server(...args);

/** One connection, from its request's first byte until it is closed or upgraded. */
class Exchange {
  #server;
  #socket;
  #request;
  #response;
  #isAnswered = false;
  #deadline;
  #listeners;

  constructor(server, socket) {
    [this.#server, this.#socket] = [server, socket];
    socket.server = server;
    server[STATE].sockets.add(socket);
    if (server.timeout) socket.setTimeout?.(server.timeout);
    this.#listeners = [
      ["close", () => this.#handleClose()],
      ["end", () => socket.destroy()],
      ["error", (error) => this.handleMalformed(error)],
      ["timeout", () => this.#handleTimeout()],
      [LEFT, () => this.#isAccepted() || socket.destroy()],
    ];
    for (const [event, listener] of this.#listeners) socket.on(event, listener);
    readMessage(socket, "REQUEST", this);
  }

  makeMessage() {
    return new this.#server[STATE].Request(this.#socket);
  }

  handleHead(request) {
    const server = this.#server;
    request.upgrade &&= request.method === "CONNECT" || server.listenerCount("upgrade") > 0;
    if (request.upgrade) return Next.OTHER_PROTOCOL;
    const response = new server[STATE].Response(request);
    [this.#request, this.#response] = [request, response];
    response.assignSocket(this.#socket);
    response.on("finish", () => this.#handleFinish());
    if (server.requestTimeout > 0 && hasBody(request)) {
      this.#deadline = setTimeout(() => this.handleMalformed(coded(Error, "ERR_HTTP_REQUEST_TIMEOUT", "Request timeout")), server.requestTimeout).unref();
    }
    callBack(() => {
      const { expect } = request.headers;
      const isContinue = /\b100-continue\b/i.test(expect);
      if (expect !== undefined && server.emit(isContinue ? "checkContinue" : "checkExpectation", request, response)) return;
      if (isContinue) response.writeContinue();
      else if (expect !== undefined) return void response.writeHead(417).end();
      server.emit("request", request, response);
    });
    return Next.BODY;
  }

  handleComplete() {
    clearTimeout(this.#deadline);
    this.#closeIfDone();
  }

  handleUpgrade(request, rest) {
    for (const [event, listener] of this.#listeners) this.#socket.removeListener(event, listener);
    this.#server[STATE].sockets.delete(this.#socket);
    if (!this.#server.emit(request.method === "CONNECT" ? "connect" : "upgrade", request, this.#socket, rest)) this.#socket.destroy();
  }

  /** Takes a socket's errors too. */
  handleMalformed(error) {
    const socket = this.#socket;
    if (this.#server.emit("clientError", error, socket)) return;
    const status = { ERR_HTTP_REQUEST_TIMEOUT: 408, HPE_HEADER_OVERFLOW: 431 }[error.code] ?? 400;
    if (socket.writable && !this.#response?._headerSent) socket.write(`HTTP/1.1 ${status} ${textOf(status)}\r\nConnection: close\r\n\r\n`);
    socket.destroy();
  }

  /** A user who has its whole answer has not broken off, so the handler may read on to the body's end. */
  #isAccepted() {
    return this.#isAnswered || (this.#request && hasBody(this.#request) && isWhole(this.#response));
  }

  #handleTimeout() {
    const told = [this.#request?.complete ? null : this.#request, this.#response, this.#server].map((each) => each?.emit("timeout", this.#socket));
    if (!told.includes(true)) this.#socket.destroy();
  }

  #handleFinish() {
    this.#isAnswered = true;
    if (!this.#request._consuming) this.#request._dump();
    this.#response.detachSocket(this.#socket);
    process.nextTick(emitClose, this.#response);
    this.#closeIfDone();
  }

  /** A handler may answer first and read afterwards, but an answer with no length has to be ended. */
  #closeIfDone() {
    const response = this.#response;
    if (!this.#isAnswered || !(this.#request.complete || !response.useChunkedEncodingByDefault || /close/i.test(response.getHeader("connection")))) return;
    this.#socket.end(() => this.#socket.destroy());
  }

  #handleClose() {
    clearTimeout(this.#deadline);
    this.#server[STATE].sockets.delete(this.#socket);
    if (!this.#isAccepted() || !this.#request.complete) this.#request?.destroy(resetError("aborted"));
  }
}
