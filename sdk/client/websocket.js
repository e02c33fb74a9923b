// The standard WebSocket's interface, over a connection that resumes.

import { Connection, resolve } from "./connection.js";
import { BINARY, CLOSE, MessageReader, PING, PONG, TEXT, decodeText, encodeFrame, encodeText } from "./frames.js";

const STATES = { CONNECTING: 0, OPEN: 1, CLOSING: 2, CLOSED: 3 };
const { CONNECTING, OPEN, CLOSING, CLOSED } = STATES;
const [NORMAL, GOING_AWAY, NO_CODE, ABNORMAL] = [1000, 1001, 1005, 1006];
const REASON_BYTES_MAX = 123;
/** Longer than a failover may take. */
const CLOSE_TIMEOUT_MS = 35_000;

/** @param {number} code @param {Uint8Array} [reason] */
const closePayload = (code, reason = new Uint8Array()) => Uint8Array.of(code >> 8, code & 0xff, ...reason);

class ResumingWebSocket extends EventTarget {
  binaryType = "blob";
  extensions = "";
  protocol = "";
  readyState = CONNECTING;
  url = "";

  #connection;
  #reader = new MessageReader();
  /** @type {{frame?: Uint8Array, bytes: number}[]} A blob that is being read, and all that was sent after it. */
  #waiting = [];
  /** @type {ReturnType<typeof setTimeout> | undefined} */
  #closeTimer;
  #isPaused = false;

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
    const handlers = /** @type {Record<string, EventListener | null>} */ (/** @type {unknown} */ (this));
    for (const type of ["open", "message", "error", "close", "pause", "resume"]) {
      handlers[`on${type}`] = null;
      this.addEventListener(type, (event) => handlers[`on${type}`]?.call(this, event));
    }
    const headers = protocols.length > 0 ? [["sec-websocket-protocol", protocols.join(", ")]] : [];
    this.#connection = new Connection(dial, urls, { websocket: true, headers }, {
      head: (head) => this.#handleHead(head, protocols),
      bytes: (bytes) => this.#handleBytes(bytes),
      end: () => this.#finish(ABNORMAL, "", false),
      error: ({ message, code }) => this.#fail(message, code),
      paused: (isPaused) => {
        this.#isPaused = isPaused;
        if (this.readyState === OPEN) this.dispatchEvent(new Event(isPaused ? "pause" : "resume"));
      },
      leaving: () => this.readyState === OPEN && this.#write(CLOSE, closePayload(GOING_AWAY)),
    });
  }

  get bufferedAmount() {
    return this.#waiting.reduce((sum, { bytes }) => sum + bytes, this.#connection.unsentBytes);
  }

  /** @param {string | Blob | ArrayBuffer | ArrayBufferView} data */
  send(data) {
    if (this.readyState === CONNECTING) throw new DOMException("the socket is not open yet", "InvalidStateError");
    if (this.readyState !== OPEN) return;
    if (data instanceof Blob) this.#writeBlob(data);
    else if (data instanceof ArrayBuffer) this.#write(BINARY, new Uint8Array(data));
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
    if (status !== 101) return this.#fail(`the program answered with status ${status}`);
    const chosen = headers.find(([name]) => name.toLowerCase() === "sec-websocket-protocol")?.[1];
    if (chosen === undefined ? offered.length > 0 : !offered.includes(chosen)) {
      return this.#fail("the program chose none of the subprotocols that were offered");
    }
    [this.protocol, this.readyState] = [chosen ?? "", OPEN];
    this.dispatchEvent(new Event("open"));
  }

  /** @param {Uint8Array} bytes */
  #handleBytes(bytes) {
    for (const { opcode, payload } of this.#reader.push(bytes)) {
      const text = opcode === TEXT || opcode === CLOSE ? decodeText(payload.subarray(opcode === TEXT ? 0 : 2)) : "";
      if (text === undefined) return this.#fail("the program sent text that is not UTF-8");
      if (opcode === CLOSE && payload.length !== 1) {
        if (this.readyState === OPEN) this.#connection.write(encodeFrame(CLOSE, payload.subarray(0, 2)));
        return this.#finish(payload.length > 0 ? (payload[0] << 8) | payload[1] : NO_CODE, text, true);
      }
      if (![TEXT, BINARY, PING, PONG].includes(opcode)) return this.#fail("the program sent a malformed frame");
      if (this.readyState !== OPEN || opcode === PONG) continue;
      if (opcode === PING) {
        this.#write(PONG, payload);
      } else {
        const data = opcode === TEXT ? text : this.binaryType === "arraybuffer" ? payload.buffer : new Blob([payload]);
        this.dispatchEvent(new MessageEvent("message", { data }));
      }
    }
    this.#connection.confirm();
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
    this.dispatchEvent(Object.assign(new Event("close"), { code, reason, wasClean }));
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
