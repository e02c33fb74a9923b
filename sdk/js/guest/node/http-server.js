// The server of `node:http`. Whichever port it listens on, it gets the program's users.

import { Buffer } from "node:buffer";
import { EventEmitter } from "node:events";

import { readBody, readRequestHead, whenEnded } from "../http.js";
import { callBack } from "../report.js";
import { acceptForever } from "../serve.js";
import { IncomingMessage, OutgoingMessage, pairsOf, STATE } from "./http-message.js";
import { findModule } from "./modules.js";
import { Socket } from "./net.js";

export { IncomingMessage, OutgoingMessage };

export class ServerResponse extends OutgoingMessage {
  statusCode = 200;

  constructor(request, connection) {
    super(connection);
    Object.assign(this, { req: request, socket: request.socket });
    this.once("finish", () => this.destroy());
  }

  /** The headers go out with the first of the body. Both `statusMessage` and they may be left out. */
  writeHead(statusCode, ...rest) {
    this.statusCode = statusCode;
    if (typeof rest[0] === "string") this.statusMessage = rest.shift();
    const headers = rest.at(-1) ?? {};
    if (!Array.isArray(headers)) for (const [name, value] of Object.entries(headers)) this.setHeader(name, value);
    else for (const [name, value] of pairsOf(headers)) this.appendHeader(name, value);
    this[STATE].hasHead = true;
    return this;
  }

  _firstLine() {
    // Middleware wraps `writeHead` to learn when the head is about to be sent.
    if (!this[STATE].hasHead) this.writeHead(this.statusCode);
    return `HTTP/1.1 ${this.statusCode} ${this.statusMessage ?? findModule("http").STATUS_CODES[this.statusCode] ?? ""}`;
  }

  _hasBody() {
    return this.req.method !== "HEAD" && ![204, 304].includes(this.statusCode);
  }
}

export class Server extends EventEmitter {
  listening = false;
  #port;

  constructor(...args) {
    super();
    if (typeof args.at(-1) === "function") this.on("request", args.at(-1));
  }

  listen(...args) {
    acceptForever((connection) => this.#handle(connection));
    this.listening = true;
    this.#port = Number(args[0]?.port ?? args[0]) || 80;
    if (typeof args.at(-1) === "function") this.once("listening", args.at(-1));
    process.nextTick(() => this.emit("listening"));
    return this;
  }

  address() {
    return this.listening ? { address: "0.0.0.0", family: "IPv4", port: this.#port } : null;
  }

  setTimeout(delayMs) {
    this.timeout = delayMs;
    return this;
  }

  async #handle(connection) {
    const head = await readRequestHead(connection);
    const socket = Socket.over(connection).setTimeout(this.timeout, () => socket.destroy());
    const request = new IncomingMessage(socket, head, readBody(connection, head.headers, 0));
    [request.method, request.url] = head.line;
    if (head.headers.has("upgrade") && this.listenerCount("upgrade") > 0) {
      return callBack(this.emit, this, "upgrade", request, socket, Buffer.alloc(0));
    }
    const response = new ServerResponse(request, connection);
    // The user's leaving can be seen only once the body has been read.
    const watch = () => whenEnded(connection).then(() => response.destroy());
    if (head.headers.has("transfer-encoding") || head.headers.get("content-length") > 0) request.once("end", watch);
    else watch();
    callBack(this.emit, this, "request", request, response);
  }
}

export const createServer = (...args) => new Server(...args);
