// The standard WebSocket object, for either end of a connection.

import { concat } from "./bytes.js";
import { Connection } from "./connection.js";
import { bindContext } from "./context.js";
import { encode, Opcode, read, Violation } from "./frames.js";
import { parseTerms, parseUrl, requestUpgrade } from "./handshake.js";
import { cancelTask, hold, release, scheduleTask } from "./lifetime.js";
import { callBack } from "./report.js";
import { withTicks } from "./ticks.js";

const MAX_MESSAGE_BYTES = 64 << 20;
const CLOSE_PATIENCE_MS = 30_000;
const [NORMAL, NO_STATUS, ABNORMAL] = [1000, 1005, 1006];
const [CONNECTING, OPEN, CLOSING, CLOSED] = [0, 1, 2, 3];
const STATES = { CONNECTING, OPEN, CLOSING, CLOSED };

const encoder = new TextEncoder();
const decoder = new TextDecoder("utf-8", { fatal: true, ignoreBOM: true });

export class MessageEvent extends Event {
  constructor(type, { data = null } = {}) {
    super(type);
    this.data = data;
  }
}

export class CloseEvent extends Event {
  constructor(type, { code = 0, reason = "", wasClean = false } = {}) {
    super(type);
    Object.assign(this, { code, reason, wasClean });
  }
}

export class ErrorEvent extends Event {
  constructor(type, { error, message = "" } = {}) {
    super(type);
    Object.assign(this, { error, message });
  }
}

/** The option with which `serve` passes a connection whose handshake is done. */
export const ACCEPTED = Symbol();

export class WebSocket extends EventTarget {
  extensions = "";
  protocol = "";
  onopen = null;
  onmessage = null;
  onerror = null;
  onclose = null;
  #connection;
  #isClient;
  #closeTimer;
  /** Set while sends have to queue behind a Blob that is being read. */
  #backlog;

  /** As in Node.js and Bun, `options` may be `{ protocols, headers }` in place of the protocols. */
  constructor(url, options) {
    super();
    const accepted = options?.[ACCEPTED];
    const target = accepted ? undefined : parseUrl(url);
    const terms = accepted ? undefined : parseTerms(options);
    this.url = target?.href ?? url;
    this.#isClient = !accepted;
    this.binaryType = accepted ? "arraybuffer" : "blob";
    this.readyState = accepted ? OPEN : CONNECTING;
    this.#connection = accepted;
    hold(this);
    // By then, whoever is given this object has added listeners.
    scheduleTask(bindContext(() => this.#run(target, terms)), 0);
  }

  get bufferedAmount() {
    return this.#connection?.unsentBytes ?? 0;
  }

  send(data) {
    if (typeof data === "string" && this.readyState === OPEN && !this.#backlog) {
      return this.#connection.write(encode(Opcode.TEXT, encoder.encode(data), this.#isClient));
    }
    if (this.readyState === CONNECTING) throw new DOMException("the WebSocket is not open yet", "InvalidStateError");
    if (this.readyState !== OPEN) return;
    if (data instanceof Blob) this.#send(data.bytes().then((bytes) => this.#frame(Opcode.BINARY, bytes)));
    else if (data instanceof ArrayBuffer) this.#send(this.#frame(Opcode.BINARY, new Uint8Array(data)));
    else if (ArrayBuffer.isView(data)) {
      this.#send(this.#frame(Opcode.BINARY, new Uint8Array(data.buffer, data.byteOffset, data.byteLength)));
    } else this.#send(this.#frame(Opcode.TEXT, encoder.encode(data)));
  }

  /** The standard gives a client only 1000 and the codes from 3000. A server has all that may be sent, as in the package `ws`. */
  close(code = undefined, reason = undefined) {
    const number = code === undefined ? NORMAL : Math.round(code);
    const isAllowed = this.#isClient ? number === NORMAL || isApplications(number) : mayBeSent(number);
    if (!isAllowed) throw new DOMException(`${code} is not a code with which a WebSocket can be closed`, "InvalidAccessError");
    const text = encoder.encode(reason === undefined ? "" : `${reason}`);
    if (text.length > 123) throw new DOMException("the reason for closing is over 123 bytes", "SyntaxError");
    this.#beginClosing(this.#isClient && code === undefined && text.length === 0 ? NO_STATUS : number, text);
  }

  #beginClosing(code, text = []) {
    if (this.readyState >= CLOSING) return;
    const wasOpen = this.readyState === OPEN;
    this.readyState = CLOSING;
    if (!wasOpen) return void this.#connection?.close();
    this.#send(this.#frame(Opcode.CLOSE, new Uint8Array(code === NO_STATUS ? [] : [code >> 8, code, ...text])));
    this.#closeTimer = scheduleTask(() => this.#connection.close(), CLOSE_PATIENCE_MS);
  }

  #frame(opcode, payload) {
    return encode(opcode, payload, this.#isClient);
  }

  #send(frame) {
    if (!this.#backlog && frame instanceof Uint8Array) return this.#connection.write(frame);
    const backlog = Promise.all([frame, this.#backlog]).then(([bytes]) => {
      this.#connection.write(bytes);
      if (this.#backlog === backlog) this.#backlog = undefined;
    });
    this.#backlog = backlog;
  }

  #emit(event) {
    withTicks(() => {
      this.dispatchEvent(event);
      const handler = this[`on${event.type}`];
      if (handler) callBack(handler, this, event);
    });
  }

  async #run(target, options) {
    let ending = { code: ABNORMAL };
    try {
      if (this.#isClient) await this.#connect(target, options);
      this.#emit(new Event("open"));
      ending = { ...parseClose(await this.#receiveUntilClose()), wasClean: true };
      this.#beginClosing(ending.code);
    } catch (error) {
      if (error instanceof Violation) this.#beginClosing(error.code, encoder.encode(error.message));
      this.readyState = CLOSED;
      // A user who leaves without a word is no error of a server's.
      const isError = this.#isClient || error instanceof Violation || this.#connection.isBroken;
      if (isError) this.#emit(new ErrorEvent("error", { error, message: error.message }));
    }
    this.readyState = CLOSED;
    if (this.#closeTimer !== undefined) cancelTask(this.#closeTimer);
    await this.#backlog;
    this.#connection?.close();
    this.#emit(new CloseEvent("close", ending));
    release(this);
  }

  async #connect(url, options) {
    const checkWanted = () => {
      if (this.readyState !== CONNECTING) throw new Error("the WebSocket was closed before it opened");
    };
    checkWanted();
    this.#connection = Connection.open(url.hostname, url.port || (url.protocol === "wss:" ? 443 : 80), url.protocol === "wss:");
    this.protocol = await requestUpgrade(this.#connection, url, options);
    checkWanted();
    this.readyState = OPEN;
  }

  /** Returns the payload of the peer's close frame. */
  async #receiveUntilClose() {
    let message;
    for (;;) {
      const room = MAX_MESSAGE_BYTES - (message?.bytes ?? 0);
      const { isFinal, opcode, payload } = await read(this.#connection, room, !this.#isClient);
      if (opcode === Opcode.CLOSE) return payload;
      if (opcode === Opcode.PING) this.#send(this.#frame(Opcode.PONG, payload));
      if (opcode === Opcode.PING || opcode === Opcode.PONG) continue;
      if (opcode > Opcode.BINARY || (opcode === Opcode.CONTINUATION) !== (message !== undefined)) {
        throw new Violation(1002, "unexpected frame");
      }
      message ??= { opcode, parts: [], bytes: 0 };
      message.parts.push(payload);
      message.bytes += payload.length;
      if (!isFinal) continue;
      if (this.readyState === OPEN) this.#emit(new MessageEvent("message", { data: this.#dataOf(message) }));
      message = undefined;
    }
  }

  #dataOf({ opcode, parts }) {
    const bytes = concat(parts);
    if (opcode === Opcode.TEXT) return textOf(bytes);
    return this.binaryType === "blob" ? new Blob([bytes]) : bytes.buffer;
  }
}

Object.assign(WebSocket, STATES);
Object.assign(WebSocket.prototype, STATES);

const isApplications = (code) => code >= 3000 && code <= 4999;
/** RFC 6455, section 7.4. */
const mayBeSent = (code) => (code >= NORMAL && code <= 1014 && ![1004, NO_STATUS, ABNORMAL].includes(code)) || isApplications(code);

function parseClose(payload) {
  if (payload.length === 0) return { code: NO_STATUS };
  const code = (payload[0] << 8) | payload[1];
  if (payload.length === 1 || !mayBeSent(code)) throw new Violation(1002, "forbidden close code");
  return { code, reason: textOf(payload.subarray(2)) };
}

function textOf(bytes) {
  try {
    return bytes.length === 0 ? "" : decoder.decode(bytes);
  } catch {
    throw new Violation(1007, "text is not UTF-8");
  }
}
