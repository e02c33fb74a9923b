// The standard WebSocket object, for the server's end of a connection.

import { concat } from "./connection.js";
import { encode, Opcode, read, Violation } from "./frames.js";
import { nativeClearTimeout, nativeSetTimeout } from "./lifetime.js";
import { callBack } from "./report.js";

const MAX_MESSAGE_BYTES = 64 << 20;
const CLOSE_PATIENCE_MS = 30_000;
const [NO_STATUS, ABNORMAL] = [1005, 1006];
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

/** Only this SDK can construct a WebSocket. */
export const ACCEPTED = Symbol();

export class WebSocket extends EventTarget {
  binaryType = "arraybuffer";
  extensions = "";
  protocol = "";
  readyState = OPEN;
  onopen = null;
  onmessage = null;
  onerror = null;
  onclose = null;
  #connection;
  #guards = new WeakMap();
  #closeTimer;
  /** Set while sends have to queue behind a Blob that is being read. */
  #backlog;

  constructor(url, token, connection) {
    if (token !== ACCEPTED) throw new TypeError("a harness cannot open WebSockets, only accept them with `serve`");
    super();
    this.url = url;
    this.#connection = connection;
    // By then, whoever is given this object has added listeners.
    nativeSetTimeout(() => this.#run(), 0);
  }

  get bufferedAmount() {
    return this.#connection.unsentBytes;
  }

  send(data) {
    if (this.readyState !== OPEN) return;
    if (data instanceof Blob) this.#send(data.arrayBuffer().then((bytes) => encode(Opcode.BINARY, new Uint8Array(bytes))));
    else if (data instanceof ArrayBuffer) this.#send(encode(Opcode.BINARY, new Uint8Array(data)));
    else if (ArrayBuffer.isView(data)) {
      this.#send(encode(Opcode.BINARY, new Uint8Array(data.buffer, data.byteOffset, data.byteLength)));
    } else this.#send(encode(Opcode.TEXT, encoder.encode(data)));
  }

  close(code = 1000, reason = "") {
    if (this.readyState !== OPEN) return;
    const text = encoder.encode(reason);
    if (text.length > 123) throw new SyntaxError("the reason for closing is over 123 bytes");
    this.readyState = CLOSING;
    this.#send(encode(Opcode.CLOSE, new Uint8Array([code >> 8, code, ...text])));
    this.#closeTimer = nativeSetTimeout(() => this.#connection.close(), CLOSE_PATIENCE_MS);
  }

  // The engine would not report an async listener that fails.
  addEventListener(type, listener, options) {
    if (!listener) return;
    if (!this.#guards.has(listener)) {
      const receiver = listener.handleEvent ? listener : this;
      this.#guards.set(listener, (event) => callBack(listener.handleEvent ?? listener, receiver, event));
    }
    super.addEventListener(type, this.#guards.get(listener), options ?? false);
  }

  removeEventListener(type, listener, options) {
    if (this.#guards.has(listener)) super.removeEventListener(type, this.#guards.get(listener), options ?? false);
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
    this.dispatchEvent(event);
    const handler = this[`on${event.type}`];
    if (handler) callBack(handler, this, event);
  }

  async #run() {
    this.#emit(new Event("open"));
    let ending = { code: ABNORMAL };
    try {
      ending = { ...parseClose(await this.#receiveUntilClose()), wasClean: true };
      this.close(ending.code === NO_STATUS ? undefined : ending.code);
    } catch (error) {
      if (error instanceof Violation) this.close(error.code, error.message);
      this.readyState = CLOSED;
      if (error instanceof Violation || this.#connection.isBroken) this.#emit(new Event("error"));
    }
    this.readyState = CLOSED;
    if (this.#closeTimer !== undefined) nativeClearTimeout(this.#closeTimer);
    await this.#backlog;
    this.#connection.close();
    this.#emit(new CloseEvent("close", ending));
  }

  /** Returns the payload of the user's close frame. */
  async #receiveUntilClose() {
    let message;
    for (;;) {
      const { isFinal, opcode, payload } = await read(this.#connection, MAX_MESSAGE_BYTES - (message?.bytes ?? 0));
      if (opcode === Opcode.CLOSE) return payload;
      if (opcode === Opcode.PING) this.#send(encode(Opcode.PONG, payload));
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

function parseClose(payload) {
  if (payload.length < 2) return { code: NO_STATUS };
  return { code: (payload[0] << 8) | payload[1], reason: textOf(payload.subarray(2)) };
}

function textOf(bytes) {
  try {
    return bytes.length === 0 ? "" : decoder.decode(bytes);
  } catch {
    throw new Violation(1007, "text is not UTF-8");
  }
}
