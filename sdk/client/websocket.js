// The standard WebSocket's interface, over a connection that resumes.

import { Connection, resolve } from "./connection.js";
import { BINARY, CLOSE, MessageReader, PING, PONG, TEXT, decodeText, encodeFrame, encodeText } from "./frames.js";

const STATES = { CONNECTING: 0, OPEN: 1, CLOSING: 2, CLOSED: 3 };
const { CONNECTING, OPEN, CLOSING, CLOSED } = STATES;
const [NORMAL, NO_CODE, ABNORMAL] = [1000, 1005, 1006];
const REASON_BYTES_MAX = 123;
/** Longer than a failover may take. */
const CLOSE_TIMEOUT_MS = 35_000;

/** @param {number} code @param {Uint8Array} [reason] */
const closePayload = (code, reason = new Uint8Array()) => Uint8Array.of(code >> 8, code & 0xff, ...reason);

/** @param {number} code Whether a frame may carry it (RFC 6455, 7.4). */
const isSendable = (code) => (code >= 1000 && code <= 1014 && ![1004, NO_CODE, ABNORMAL].includes(code)) || (code >= 3000 && code <= 4999);

/** @param {unknown} value Unlike `instanceof`, this knows what another frame has made. */
const kindOf = (value) => Object.prototype.toString.call(value).slice("[object ".length, -1);

/** Node has none before version 23. */
const CloseEvent =
  globalThis.CloseEvent ??
  class CloseEvent extends Event {
    /** @param {string} type @param {CloseEventInit} [init] */
    constructor(type, init = {}) {
      super(type, init);
      Object.assign(this, { code: init.code ?? 0, reason: init.reason ?? "", wasClean: init.wasClean ?? false });
    }
  };

/** @type {(() => void)[]} */
const tasks = [];
/** @type {MessageChannel | undefined} */
let channel;

/** @param {() => void} task It runs after all microtasks. A timer would be slow, above all in a hidden page. @returns {void} */
function queueTask(task) {
  if (globalThis.setImmediate) return void setImmediate(task);
  if (!channel) {
    channel = new MessageChannel();
    channel.port1.onmessage = () => tasks.shift()();
  }
  tasks.push(task);
  channel.port2.postMessage(null);
}

class ResumingWebSocket extends EventTarget {
  binaryType = "blob";
  extensions = "";
  protocol = "";
  readyState = CONNECTING;
  url = "";

  #connection;
  #origin;
  #reader = new MessageReader();
  /** @type {{frame?: Uint8Array, bytes: number}[]} A blob that is being read, and all that was sent after it. */
  #waiting = [];
  /** @type {ReturnType<typeof setTimeout> | undefined} */
  #closeTimer;
  #isPaused = false;
  /** @type {Iterator<void>[]} What has happened and has yet to be shown. Each yields after an event. */
  #inbox = [];

  /**
   * @param {import("./connection.js").Dial} dial
   * @param {import("./connection.js").Urls} urls
   * @param {string[]} protocols
   */
  constructor(dial, urls, protocols) {
    super();
    if (new Set(protocols).size < protocols.length || !protocols.every((it) => /^[\w!#$%&'*+.^`|~-]+$/.test(it))) {
      throw new DOMException("a subprotocol is repeated or is not a token", "SyntaxError");
    }
    [this.url] = resolve(urls, "ws");
    this.#origin = new URL(this.url).origin;
    const handlers = /** @type {Record<string, EventListener | null>} */ (/** @type {unknown} */ (this));
    for (const type of ["open", "message", "error", "close", "pause", "resume"]) {
      handlers[`on${type}`] = null;
      this.addEventListener(type, (event) => handlers[`on${type}`]?.call(this, event));
    }
    const headers = protocols.length > 0 ? [["sec-websocket-protocol", protocols.join(", ")]] : [];
    this.#connection = new Connection(dial, urls, { websocket: true, headers }, {
      head: (head) => this.#inTurn(() => this.#handleHead(head, protocols)),
      bytes: (bytes) => this.#enqueue(this.#handleBytes(bytes)),
      end: () => this.#inTurn(() => this.#finish(ABNORMAL, "", false)),
      error: ({ message, code }) => this.#inTurn(() => this.#fail(message, code)),
      paused: (isPaused) => {
        this.#isPaused = isPaused;
        this.#inTurn(() => this.readyState === OPEN && this.dispatchEvent(new Event(isPaused ? "pause" : "resume")));
      },
    });
  }

  get bufferedAmount() {
    return this.#waiting.reduce((sum, { bytes }) => sum + bytes, this.#connection.unsentBytes);
  }

  /** @param {string | Blob | ArrayBuffer | ArrayBufferView} data */
  send(data) {
    if (this.readyState === CONNECTING) throw new DOMException("the socket is not open yet", "InvalidStateError");
    if (this.readyState !== OPEN) return;
    if (["Blob", "File"].includes(kindOf(data))) this.#writeBlob(/** @type {Blob} */ (data));
    else if (kindOf(data) === "ArrayBuffer") this.#write(BINARY, new Uint8Array(/** @type {ArrayBuffer} */ (data)));
    else if (ArrayBuffer.isView(data)) this.#write(BINARY, new Uint8Array(data.buffer, data.byteOffset, data.byteLength));
    else this.#write(TEXT, encodeText(String(data)));
  }

  /** @param {number} [code] @param {string} [reason] */
  close(code, reason = "") {
    if (code !== undefined && code !== NORMAL && !(code >= 3000 && code < 5000)) {
      throw new DOMException("the code must be 1000, or from 3000 to 4999", "InvalidAccessError");
    }
    const encoded = encodeText(reason);
    if (encoded.length > REASON_BYTES_MAX) throw new DOMException("the reason is over 123 bytes", "SyntaxError");
    if (this.readyState === CONNECTING) {
      this.#connection.close();
      setTimeout(() => this.#fail("the socket was closed before it had opened"));
    } else if (this.readyState === OPEN) {
      this.#write(CLOSE, code || reason ? closePayload(code ?? NORMAL, encoded) : encoded);
      this.#awaitClose();
    }
    this.readyState = Math.max(this.readyState, CLOSING);
  }

  /** @param {() => void} act */
  #inTurn(act) {
    this.#enqueue((function* () { yield act(); })());
  }

  /** @param {Iterator<void>} steps */
  #enqueue(steps) {
    if (this.#inbox.push(steps) === 1) this.#showNext();
  }

  /** Each event has a task of its own, so that code which has awaited one is listening again before the next. */
  #showNext() {
    while (this.#inbox.length > 0 && this.readyState !== CLOSED) {
      if (!this.#inbox[0].next().done) return queueTask(() => this.#showNext());
      this.#inbox.shift();
    }
    this.#connection.confirm();
  }

  /** What was sent before the close must still get its whole window. */
  #awaitClose() {
    const isOnItsWay = () => this.#isPaused || this.bufferedAmount > 0;
    const wasOnItsWay = isOnItsWay();
    this.#closeTimer = setTimeout(() => {
      if (wasOnItsWay || isOnItsWay()) this.#awaitClose();
      else this.#finish(ABNORMAL, "", false);
    }, CLOSE_TIMEOUT_MS);
  }

  /** @param {number} opcode @param {Uint8Array} payload */
  #write(opcode, payload) {
    this.#waiting.push({ frame: encodeFrame(opcode, payload), bytes: payload.length });
    this.#flush();
  }

  /** @param {Blob} blob */
  #writeBlob(blob) {
    /** @type {{frame?: Uint8Array, bytes: number}} */
    const entry = { bytes: blob.size };
    this.#waiting.push(entry);
    blob.arrayBuffer().then(
      (buffer) => {
        entry.frame = encodeFrame(BINARY, new Uint8Array(buffer));
        this.#flush();
      },
      (error) => this.#fail(`a blob cannot be read: ${error}`),
    );
  }

  #flush() {
    while (this.#waiting[0]?.frame) this.#connection.write(this.#waiting.shift().frame);
  }

  /** @param {import("./connection.js").Head} head @param {string[]} offered */
  #handleHead({ status, headers }, offered) {
    if (this.readyState !== CONNECTING) return;
    if (status !== 101) return this.#fail(`the program answered with status ${status}`);
    const chosen = headers.find(([name]) => name.toLowerCase() === "sec-websocket-protocol")?.[1];
    if (chosen === undefined ? offered.length > 0 : !offered.includes(chosen)) {
      return this.#fail("the program chose none of the subprotocols that were offered");
    }
    [this.protocol, this.readyState] = [chosen ?? "", OPEN];
    this.dispatchEvent(new Event("open"));
  }

  /** @param {Uint8Array} bytes @returns {Generator<void>} */
  *#handleBytes(bytes) {
    for (const { opcode, payload } of this.#reader.push(bytes)) {
      const text = opcode === TEXT || opcode === CLOSE ? decodeText(payload.subarray(opcode === TEXT ? 0 : 2)) : "";
      if (text === undefined) return this.#fail("the program sent text that is not UTF-8");
      if (opcode === CLOSE && payload.length !== 1) {
        const code = payload.length > 0 ? (payload[0] << 8) | payload[1] : NO_CODE;
        if (payload.length > 0 && !isSendable(code)) return this.#fail(`the program closed with the invalid code ${code}`);
        if (this.readyState === OPEN) this.#connection.write(encodeFrame(CLOSE, payload.subarray(0, 2)));
        return this.#finish(code, text, true);
      }
      if (![TEXT, BINARY, PING, PONG].includes(opcode)) return this.#fail("the program sent a malformed frame");
      if (this.readyState !== OPEN || opcode === PONG) continue;
      if (opcode === PING) {
        this.#write(PONG, payload);
      } else {
        const data = opcode === TEXT ? text : this.binaryType === "arraybuffer" ? payload.buffer : new Blob([payload]);
        this.dispatchEvent(new MessageEvent("message", { data, origin: this.#origin }));
        yield;
      }
    }
  }

  /** @param {string} message @param {number} [code] */
  #fail(message, code = ABNORMAL) {
    this.#finish(code, message, false, new Error(message));
  }

  /** @param {number} code @param {string} reason @param {boolean} wasClean @param {Error} [error] */
  #finish(code, reason, wasClean, error) {
    if (this.readyState === CLOSED) return;
    this.readyState = CLOSED;
    clearTimeout(this.#closeTimer);
    this.#connection.close();
    if (error) this.dispatchEvent(Object.assign(new Event("error"), { error, message: error.message }));
    this.dispatchEvent(new CloseEvent("close", { code, reason, wasClean }));
  }
}

Object.assign(ResumingWebSocket, STATES);
Object.assign(ResumingWebSocket.prototype, STATES);

/** @param {import("./connection.js").Dial} dial */
export function webSocketWith(dial) {
  return class WebSocket extends ResumingWebSocket {
    /** @param {import("./connection.js").Urls} urls @param {string | string[]} [protocols] */
    constructor(urls, protocols = []) {
      super(dial, urls, [protocols].flat());
    }
  };
}
