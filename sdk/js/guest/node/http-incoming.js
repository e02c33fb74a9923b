// The messages that `node:http` receives, and how they are read from a socket.

import { Readable } from "node:stream";

import { HTTPParser } from "http-parser-js";

import { callBack } from "../report.js";
import { callable } from "./callable.js";
import { coded } from "./errors.js";

/** Of several headers with one of these names, Node.js keeps the first. */
const SINGLE = new Set([
  "age", "authorization", "content-length", "content-type", "etag", "expires", "from", "host", "if-modified-since",
  "if-unmodified-since", "last-modified", "location", "max-forwards", "proxy-authorization", "referer", "retry-after", "server", "user-agent",
]);

/** The package's types are looser than what it does. @type {any} */
const Parser = Object.assign(HTTPParser, { encoding: "latin1" });
Parser.methods.push("QUERY");

/** As in the package, which checks it only between pieces of input. */
export const MAX_HEAD_BYTES = 80 << 10;

/** @type {(code: string, reason: string) => Error} */
const flaw = (code, reason) => coded(Error, code, reason);

/**
 * The package skips what it cannot read, and guesses where such a message ends. This one refuses it.
 * @param {"REQUEST" | "RESPONSE"} type
 */
function strictParser(type) {
  const parser = new Parser(type);
  let headBytes = 0;
  parser.consumeLine = () => {
    const line = Parser.prototype.consumeLine.call(parser);
    if (headBytes + (line ?? parser.line).length > MAX_HEAD_BYTES) throw flaw("HPE_HEADER_OVERFLOW", "Header overflow");
    if (line === "") headBytes = 0;
    return line;
  };
  parser.parseHeader = (/** @type {string} */ line, /** @type {string[]} */ raw) => {
    headBytes += line.length;
    if (!/^[\^`\w\-!#$%&'*+.|~]+:/.test(line)) throw flaw("HPE_INVALID_HEADER_TOKEN", "Invalid header token");
    Parser.prototype.parseHeader.call(parser, line, raw);
    if (!/^(content-length|transfer-encoding):/i.test(line)) return;
    const { "content-length": lengths = [], "transfer-encoding": codings = [] } = distinct(raw);
    if (lengths.length + codings.length > 1) throw flaw("HPE_UNEXPECTED_CONTENT_LENGTH", "The length of the body is given twice");
    if (codings.some((coding) => !/^chunked$/i.test(coding) && (type === "REQUEST" || /chunked/i.test(coding)))) {
      throw flaw("HPE_INVALID_TRANSFER_ENCODING", "Only the coding `chunked` is supported on Driftwood");
    }
  };
  return parser;
}

/** @type {(message: string) => Error} */
export const resetError = (message) => coded(Error, "ECONNRESET", message);

/**
 * Each name in lower case, with all its values.
 * @param {string[]} raw
 */
function distinct(raw) {
  /** @type {Record<string, string[]>} */
  const fields = Object.create(null);
  for (let at = 0; at < raw.length; at += 2) (fields[raw[at].toLowerCase()] ??= []).push(raw[at + 1]);
  return fields;
}

/** @param {string[]} raw */
function joined(raw) {
  /** @type {(name: string, values: string[]) => string | string[]} */
  const join = (name, values) => (name === "set-cookie" ? values : SINGLE.has(name) ? values[0] : values.join(name === "cookie" ? "; " : ", "));
  return Object.fromEntries(Object.entries(distinct(raw)).map(([name, values]) => [name, join(name, values)]));
}

export const IncomingMessage = callable(
  class IncomingMessage extends Readable {
    aborted = false;
    complete = false;
    headers = {};
    trailers = {};
    /** @type {string[]} */
    rawHeaders = [];
    /** @type {string[]} */
    rawTrailers = [];
    url = "";
    // Libraries, and Node's own streams, know a message by these.
    _consuming = false;
    _dumped = false;

    /** @param {any} socket */
    constructor(socket) {
      super();
      this.socket = socket;
      Object.assign(this, { httpVersion: null, method: null, statusCode: null, statusMessage: null, upgrade: null, client: socket });
    }

    get connection() {
      return this.socket;
    }

    set connection(socket) {
      this.socket = socket;
    }

    get headersDistinct() {
      return distinct(this.rawHeaders);
    }

    get trailersDistinct() {
      return distinct(this.rawTrailers);
    }

    /** @type {(delayMs: number, callback?: () => void) => this} */
    setTimeout(delayMs, callback) {
      if (callback) this.on("timeout", callback);
      this.socket.setTimeout(delayMs);
      return this;
    }

    /** Throws the rest of the body away. */
    _dump() {
      if (this._dumped) return;
      this._dumped = true;
      this.removeAllListeners("data").resume();
    }

    _read() {
      this._consuming = true;
      if (this.socket?.readable) this.socket.resume();
    }

    /**
     * As in Node.js, a peer that goes away is an error only to those who listen for one.
     * @type {Readable["_destroy"]}
     */
    _destroy(error, done) {
      if (!this.readableEnded || !this.complete) {
        this.aborted = true;
        this.emit("aborted");
        this.socket?.destroy(error);
      }
      process.nextTick(done, this.listenerCount("error") > 0 ? error : null);
    }
  },
);

/** What `handleHead` may say of a message. The numbers are the parser's. */
export const Next = { BODY: 0, NO_BODY: 1, OTHER_PROTOCOL: 2 };

/**
 * @typedef {object} Receiver
 * @property {() => any} makeMessage
 * @property {(message: any) => number} handleHead Returns one of `Next`.
 * @property {(message: any) => void} handleComplete
 * @property {(message: any, rest: Buffer) => void} handleUpgrade The socket is the receiver's from then on.
 * @property {(error: Error) => void} handleMalformed
 */

/**
 * Reads one request, or one response with the interim ones before it. What follows is ignored.
 * @param {any} socket
 * @param {"REQUEST" | "RESPONSE"} type
 * @param {Receiver} receiver
 * @returns {() => void} To be called when the peer has sent all, which ends a body that has no length.
 */
export function readMessage(socket, type, receiver) {
  const parser = strictParser(type);
  /** @type {any} */
  let message;
  let [next, isDone] = [Next.BODY, false];

  parser[Parser.kOnHeadersComplete] = (/** @type {any} */ { headers, method, url, statusCode, statusMessage, upgrade, versionMajor, versionMinor }) => {
    if (isDone) return Next.NO_BODY;
    message = Object.assign(receiver.makeMessage(), type === "REQUEST" ? { method: Parser.methods[method], url } : { statusCode, statusMessage }, {
      headers: joined(headers),
      rawHeaders: headers,
      httpVersion: `${versionMajor}.${versionMinor}`,
      httpVersionMajor: versionMajor,
      httpVersionMinor: versionMinor,
      upgrade,
    });
    return (next = receiver.handleHead(message));
  };
  parser[Parser.kOnBody] = (/** @type {Buffer} */ bytes) => {
    if (!isDone && !message._dumped) callBack(() => message.push(bytes) || socket.pause());
  };
  parser[Parser.kOnHeaders] = (/** @type {string[]} */ raw) => isDone || Object.assign(message, { rawTrailers: raw, trailers: joined(raw) });
  parser[Parser.kOnMessageComplete] = () => {
    if (isDone || (type === "RESPONSE" && message.statusCode < 200 && next !== Next.OTHER_PROTOCOL)) return;
    isDone = message.complete = true;
    message.push(null);
    if (next === Next.OTHER_PROTOCOL) return;
    // Reading on is what notices that the peer has gone.
    socket.resume();
    receiver.handleComplete(message);
  };

  socket.on("data", function handleData(/** @type {Buffer} */ bytes) {
    for (let at = 0; at < bytes.length && !isDone; ) {
      const outcome = parser.execute(bytes.subarray(at));
      if (outcome instanceof Error) {
        // The package counts the last piece of a message as part of the next one's head.
        if (isDone) return;
        isDone = true;
        return receiver.handleMalformed(Object.assign(new Error(`Parse Error: ${outcome.message}`), { code: "HPE_INVALID_CONSTANT" }, outcome));
      }
      at += outcome;
      if (next !== Next.OTHER_PROTOCOL) continue;
      socket.removeListener("data", handleData);
      socket.readableFlowing = null;
      callBack(receiver.handleUpgrade, receiver, message, bytes.subarray(at));
    }
  });
  return () => void (isDone || parser.finish());
}
