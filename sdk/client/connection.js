// One connection to a program, over any number of sockets. Driftwood's docs/resuming-protocol.md has the messages.

import { ByteQueue } from "./queue.js";

/**
 * @typedef {string | URL | readonly (string | URL)[]} Urls
 * @typedef {{send(message: string | Uint8Array<ArrayBuffer>): void, close(): void}} Socket No event follows `close`.
 * @typedef {object} SocketEvents
 * @property {() => void} open
 * @property {(message: string | Uint8Array) => void} message
 * @property {(why?: string, status?: number) => void} close
 * @typedef {(url: string, protocol: string, events: SocketEvents) => Socket} Dial
 * @typedef {{method?: string, headers?: string[][], body_bytes?: number, websocket?: boolean}} RequestHead
 * @typedef {{status: number, reason: string, headers: [string, string][]}} Head
 * @typedef {object} Events
 * @property {(head: Head) => void} head
 * @property {(bytes: Uint8Array) => void} bytes
 * @property {() => void} end
 * @property {(error: {message: string, status?: number, code?: number}) => void} error
 * @property {(isPaused: boolean) => void} [paused]
 * @property {() => void} [leaving] The page is being unloaded.
 */

const PROTOCOL = "driftwood.resume.1";
const [MESSAGE_BYTES, AHEAD_BYTES, CONFIRM_BYTES] = [32 << 10, 256 << 10, 16 << 10];
const [PING_AFTER_MS, ANSWER_MS, RETRY_MS, FIRST_WINDOW_MS] = [2000, 3000, 250, 10_000];
/** The most that those waits are multiplied by. Browsers hold back a page whose sockets keep failing. */
const PATIENCE_MAX = 4;
/** No other anchor, and no later try, would answer otherwise. */
const REFUSALS = [401, 403, 404];

/** @type {Set<Connection>} */
const living = new Set();
globalThis.addEventListener?.("pagehide", () => living.forEach((connection) => connection.leave()));

/**
 * @param {Urls} urls
 * @param {"ws" | "http"} scheme
 * @returns {string[]} At least one, each whole and without a fragment.
 */
export function resolve(urls, scheme) {
  const resolved = [urls].flat().map((it) => new URL(it, globalThis.location?.href).href.replace(/#.*/, ""));
  if (resolved.length === 0 || !resolved.every((it) => /^(http|ws)s?:/.test(it))) {
    throw new TypeError("a program needs one or more URLs that begin with ws:, wss:, http: or https:");
  }
  return resolved.map((it) => it.replace(/^(http|ws)/, scheme));
}

export class Connection {
  #dial;
  #urls;
  #request;
  #events;
  #secret = Array.from(crypto.getRandomValues(new Uint8Array(16)), (it) => it.toString(16).padStart(2, "0")).join("");

  /** @type {Socket | undefined} The one on which the last `open` went. */
  #socket;
  /** @type {Socket | undefined} One whose handshake is under way. */
  #next;
  /** @type {ReturnType<typeof setTimeout> | undefined} Runs while a socket is being sought. */
  #dialTimer;
  /** @type {ReturnType<typeof setTimeout> | undefined} */
  #silenceTimer;
  #heardAt = 0;
  #attempts = 0;
  /** Sockets that have failed since the program was last heard from. */
  #failures = 0;
  /** @type {number | undefined} */
  #lostAt;
  /** @type {number | undefined} Known once it has been accepted. */
  #windowMs;

  /** Our bytes from `#acknowledged` on. */
  #kept = new ByteQueue();
  #acknowledged = 0;
  #sent = 0;
  #received = 0;
  #confirmed = 0;
  #hasHead = false;

  /** @param {Dial} dial @param {Urls} urls @param {RequestHead} request @param {Events} events */
  constructor(dial, urls, request, events) {
    this.#dial = dial;
    this.#urls = resolve(urls, "ws");
    this.#request = request;
    this.#events = events;
    this.#seek();
    living.add(this);
  }

  /** What has been written and has not left yet. */
  get unsentBytes() {
    return this.#acknowledged + this.#kept.length - this.#sent;
  }

  /** @param {Uint8Array} bytes */
  write(bytes) {
    this.#kept.push(bytes);
    this.#flush();
  }

  /** Says that all that has arrived has been dealt with. Without this, the program soon has to wait. */
  confirm() {
    if (this.#received - this.#confirmed < CONFIRM_BYTES) return;
    this.#confirmed = this.#received;
    this.#say({ type: "confirm", received: this.#received });
  }

  /** No event follows. */
  close() {
    this.#say({ type: "bye" });
    for (const socket of [this.#socket, this.#next]) socket?.close();
    for (const timer of [this.#dialTimer, this.#silenceTimer]) clearTimeout(timer);
    this.#socket = this.#next = undefined;
    living.delete(this);
  }

  leave() {
    this.#events.leaving?.();
    this.#fail({ message: "the page was left" });
  }

  /** @param {Parameters<Events["error"]>[0]} error */
  #fail(error) {
    this.close();
    this.#events.error(error);
  }

  /** @param {object} message */
  #say(message) {
    this.#socket?.send(JSON.stringify(message));
  }

  #flush() {
    while (this.#socket && this.unsentBytes > 0 && this.#sent < this.#acknowledged + AHEAD_BYTES) {
      const start = this.#sent - this.#acknowledged;
      const bytes = this.#kept.bytes.subarray(start, Math.min(start + MESSAGE_BYTES, AHEAD_BYTES));
      this.#socket.send(bytes);
      this.#sent += bytes.length;
    }
  }

  /** Rises each time that all URLs have failed, so that a slow network comes to get the time that it needs. */
  get #patience() {
    return Math.min(1 + Math.floor(this.#failures / this.#urls.length), PATIENCE_MAX);
  }

  #seek() {
    const socket = this.#dial(this.#urls[this.#attempts++ % this.#urls.length], PROTOCOL, {
      open: () => this.#handleOpen(),
      message: (message) => this.#handleMessage(message),
      close: (why, status) => this.#handleLoss(socket, why, status),
    });
    this.#next = socket;
    this.#dialTimer = setTimeout(() => this.#handleLoss(socket, "no answer"), ANSWER_MS * this.#patience);
  }

  #handleOpen() {
    clearTimeout(this.#dialTimer);
    const earlier = this.#socket;
    [this.#socket, this.#next, this.#dialTimer] = [this.#next, undefined, undefined];
    [this.#sent, this.#confirmed, this.#heardAt] = [this.#acknowledged, this.#received, performance.now()];
    this.#say({
      type: "open",
      secret: this.#secret,
      attempt: this.#attempts,
      is_new: this.#windowMs === undefined,
      sent: this.#sent,
      received: this.#received,
      ...this.#request,
    });
    earlier?.close();
    this.#flush();
    this.#watch();
  }

  /** Counts from the ping and not from the last message, since a hidden page's timers fire late. */
  #watch() {
    const heardAt = this.#heardAt;
    /** @param {number} ms @param {() => void} act */
    const ifSilentAfter = (ms, act) => {
      clearTimeout(this.#silenceTimer);
      this.#silenceTimer = setTimeout(() => (this.#heardAt === heardAt ? act() : this.#watch()), ms);
    };
    ifSilentAfter(Math.max(0, heardAt + PING_AFTER_MS - performance.now()), () => {
      this.#say({ type: "ping" });
      ifSilentAfter(ANSWER_MS * this.#patience, () => this.#handleLoss(this.#socket, "no answer"));
    });
  }

  /** @param {Socket} socket @param {string} [why] @param {number} [status] */
  #handleLoss(socket, why = "the socket closed", status = undefined) {
    socket.close();
    this.#failures++;
    if (socket === this.#socket) {
      clearTimeout(this.#silenceTimer);
      this.#socket = undefined;
    } else {
      clearTimeout(this.#dialTimer);
      this.#next = this.#dialTimer = undefined;
    }
    const isNewPause = !this.#socket && this.#lostAt === undefined;
    if (isNewPause) this.#lostAt = performance.now();
    const isRefused = this.#windowMs === undefined && REFUSALS.includes(status);
    if (!this.#socket && (isRefused || performance.now() - this.#lostAt >= (this.#windowMs ?? FIRST_WINDOW_MS))) {
      return this.#fail({ message: `the program cannot be reached: ${why}`, status });
    }
    const haveAllFailed = !isNewPause && this.#failures % this.#urls.length === 0;
    // At random, so that a dead anchor's users do not all come back at once.
    const pauseMs = haveAllFailed ? RETRY_MS * this.#patience * (0.25 + Math.random() / 2) : 0;
    this.#dialTimer ??= setTimeout(() => this.#seek(), pauseMs);
    if (isNewPause) this.#events.paused?.(true);
  }

  /** @param {string | Uint8Array} data */
  #handleMessage(data) {
    this.#heardAt = performance.now();
    if (typeof data !== "string") {
      this.#received += data.length;
      this.#failures = 0;
      return this.#events.bytes(data);
    }
    let message;
    try {
      message = JSON.parse(data);
    } catch {
      return this.#fail({ message: "the server does not speak Driftwood's resuming protocol" });
    }
    switch (message?.type) {
      case "accepted": {
        const wasPaused = this.#lostAt !== undefined;
        [this.#windowMs, this.#lostAt] = [message.window_ms, undefined];
        return wasPaused ? this.#events.paused?.(false) : undefined;
      }
      case "head":
        if (this.#hasHead) return;
        this.#hasHead = true;
        return this.#events.head(message);
      case "ack":
        if (message.sent <= this.#acknowledged) return;
        this.#kept.drop(message.sent - this.#acknowledged);
        [this.#acknowledged, this.#sent, this.#failures] = [message.sent, Math.max(this.#sent, message.sent), 0];
        return this.#flush();
      case "pong":
        if (!this.#dialTimer) this.#failures = 0;
        return this.#watch();
      case "move":
        return this.#dialTimer ? undefined : this.#seek();
      case "end":
        this.close();
        return this.#events.end();
      case "error":
        return this.#fail(message);
    }
  }
}
