// One connection to a program, over any number of sockets. Driftwood's sdk/client/PROTOCOL.md has the messages.

import { isPageLeaving, pageFollowers } from "./page.js";
import { ByteQueue } from "./queue.js";

/**
 * @typedef {string | URL | readonly (string | URL)[]} Urls
 * @typedef {{send(message: string | Uint8Array<ArrayBuffer>): void, close(): void}} Socket No event follows `close`.
 * @typedef {object} SocketEvents
 * @property {() => void} open
 * @property {(message: string | Uint8Array) => void} message
 * @property {() => void} [progress] Part of a message has come.
 * @property {(why?: string, status?: number, code?: number) => void} close With the handshake's status, or the close code.
 * @typedef {(url: string, protocol: string, events: SocketEvents) => Socket} Dial
 * @typedef {{method?: string, headers?: string[][], body_bytes?: number, websocket?: boolean}} RequestHead
 * @typedef {{status: number, reason: string, headers: [string, string][]}} Head
 * @typedef {object} Events
 * @property {(head: Head) => void} head
 * @property {(bytes: Uint8Array) => void} bytes
 * @property {() => void} end
 * @property {(error: {message: string, status?: number, code?: number}) => void} error
 * @property {(isPaused: boolean) => void} [paused]
 */

const PROTOCOL = "driftwood.resume.1";
const [MESSAGE_BYTES, AHEAD_BYTES, CONFIRM_BYTES] = [4 << 10, 256 << 10, 16 << 10];
const MESSAGE_BYTES_MAX = 64 << 10;
const [PING_AFTER_MS, ANSWER_MS, RETRY_MS, FIRST_WINDOW_MS] = [2000, 3000, 250, 10_000];
/** The most that those waits are multiplied by. Browsers hold back a page whose sockets keep failing. */
const PATIENCE_MAX = 4;
/** An anchor that withdraws no request does not say so. */
const WITHDRAW_MS = 1000;
/** No other anchor, and no later try, would answer otherwise. */
const REFUSALS = [401, 403, 404];
/** The close code that confirms a goodbye. */
const NORMAL = 1000;
/** The default window. An anchor that ignores `age_ms` could have a request carried out again after that. */
const REPEAT_MS_MAX = 120_000;
/** @type {Events} */
const UNHEARD = { head() {}, bytes() {}, end() {}, error() {} };

/** @type {Set<Connection>} */
const living = new Set();
pageFollowers.add(() => living.forEach((connection) => connection.followPage()));

/** @returns {string} */
function newSecret() {
  return Array.from(crypto.getRandomValues(new Uint8Array(16)), (it) => it.toString(16).padStart(2, "0")).join("");
}

/** @returns {() => number} The time since this call. One clock stops while a machine sleeps, and the other can be set back. */
function stopwatch() {
  const [steady, wall] = [performance.now(), Date.now()];
  return () => Math.max(performance.now() - steady, Date.now() - wall);
}

/**
 * Handshakes by origin, of which the first few are under way. A browser makes them one after another, and holds back a page
 * that has many waiting. A wait in this queue is not taken for an anchor's silence.
 * @typedef {{origin: string, isBegun: boolean, begin(): void, fail(): void}} Handshake
 * @type {Map<string, Handshake[]>}
 */
const handshakes = new Map();

/** @param {string} origin @param {Handshake[]} queue @param {number} [limit] */
function setHandshakes(origin, queue, limit = Infinity) {
  if (queue.length > 0) handshakes.set(origin, queue);
  else handshakes.delete(origin);
  const next = queue.find((it) => !it.isBegun);
  if (!next || queue.filter((it) => it.isBegun).length >= limit) return;
  next.isBegun = true;
  next.begin();
}

/**
 * @param {Urls} urls
 * @param {"ws" | "http"} scheme
 * @returns {string[]} At least one, each whole and without a fragment.
 */
export function resolve(urls, scheme) {
  const base = globalThis.document?.baseURI ?? globalThis.location?.href;
  const resolved = [urls].flat().map((it) => new URL(it, base).href.replace(/#.*/, ""));
  if (resolved.length === 0 || !resolved.every((it) => /^(http|ws)s?:/.test(it))) {
    throw new TypeError("a program needs one or more URLs that begin with ws:, wss:, http: or https:");
  }
  return resolved.map((it) => it.replace(/^(http|ws)/, scheme));
}

export class Connection {
  /** @type {Dial & {handshakesMax?: number}} */
  #dial;
  #urls;
  #request;
  #events;
  #secret = newSecret();

  /** @type {Socket | undefined} The one on which the last `open` went. */
  #socket;
  /** @type {Socket | undefined} One whose handshake is under way. */
  #next;
  /** @type {Socket | undefined} One that was left for another. It stays until that is accepted, so that we are never absent. */
  #earlier;
  /** @type {Handshake | undefined} */
  #handshake;
  /** @type {ReturnType<typeof setTimeout> | undefined} For a handshake, or the pause before one. */
  #dialTimer;
  /** @type {ReturnType<typeof setTimeout> | undefined} */
  #silenceTimer;
  #heardAt = 0;
  #spokeAt = 0;
  #dials = 0;
  #opens = 0;
  /** @type {(() => number) | undefined} */
  #sinceFirstOpen;
  /** How long requests have waited that were then withdrawn. */
  #withdrawnMs = 0;
  /** Sockets that have failed since the program was last heard from. */
  #failures = 0;
  /** @type {number | undefined} */
  #lostAt;
  /** @type {number | undefined} Known once it has been accepted. */
  #windowMs;
  /** How far this socket's anchor lets a page that is leaving run ahead. */
  #leavingBytes = AHEAD_BYTES;

  /** Our bytes from `#acknowledged` on. */
  #kept = new ByteQueue();
  #acknowledged = 0;
  #sent = 0;
  #received = 0;
  #confirmed = 0;
  #hasHead = false;
  /** @type {ReturnType<typeof setTimeout> | undefined} */
  #goodbyeTimer;
  #isClosing = false;
  #hasSaidBye = false;
  /** Whether nobody wants the rest of our bytes. */
  #isInputDropped = false;

  /** @param {Dial} dial @param {Urls} urls @param {RequestHead} request @param {Events} events */
  constructor(dial, urls, request, events) {
    this.#dial = dial;
    this.#urls = resolve(urls, "ws");
    this.#request = request;
    this.#events = events;
    living.add(this);
    this.#seek();
  }

  /** What has been written and has not left yet. */
  get unsentBytes() {
    return this.#acknowledged + this.#kept.length - this.#sent;
  }

  /** Whether an anchor may have the request. */
  get hasLeft() {
    return this.#opens > 0;
  }

  /** @param {Uint8Array} bytes */
  write(bytes) {
    if (this.#isClosing) return;
    this.#kept.push(bytes);
    this.#flush();
  }

  /** Says that all that has arrived has been dealt with. Without this, the program soon has to wait. */
  confirm() {
    if (this.#received - this.#confirmed < CONFIRM_BYTES) return;
    this.#confirmed = this.#received;
    this.#say({ type: "confirm", received: this.#received });
  }

  /**
   * No event follows. It goes on by itself until the program has the goodbye.
   * @param {{isAborted?: boolean}} [how] Unless it is aborted, all that has been written is delivered first.
   */
  close({ isAborted = false } = {}) {
    if (!living.has(this)) return;
    this.#events = { ...UNHEARD, bytes: () => this.confirm() };
    this.#isInputDropped ||= isAborted;
    if (this.#opens === 0) return this.#stop();
    this.#isClosing = true;
    this.#awaitGoodbye();
    this.#flush();
  }

  /** The page is being unloaded, or is back from the browser's cache, and needs a socket whose end is no goodbye. */
  followPage() {
    if (isPageLeaving) this.#flush();
    else if (!this.#isSeeking) this.#seek();
  }

  /** How long it outlasts a lost network. */
  get windowMs() {
    const hasConnected = this.#opens > 0 || this.#withdrawnMs > 0;
    return this.#windowMs ?? (hasConnected ? REPEAT_MS_MAX : FIRST_WINDOW_MS);
  }

  /**
   * With no input at stake, a lost goodbye costs the program only a wait, so it is not worth keeping a process for long.
   * Input that no anchor has is given up only with the connection.
   */
  #awaitGoodbye() {
    clearTimeout(this.#goodbyeTimer);
    const isAtStake = this.#hasInputAtStake;
    const waitMs = Math.min(Math.max(isAtStake ? (this.#windowMs ?? 0) : 0, FIRST_WINDOW_MS), 2 ** 31 - 1);
    this.#goodbyeTimer = setTimeout(() => {
      if (!isAtStake || (this.#socket && this.#hasSaidBye)) this.#stop();
    }, waitMs);
  }

  #stop() {
    this.#endHandshake();
    for (const socket of [this.#socket, this.#next, this.#earlier]) socket?.close();
    for (const timer of [this.#silenceTimer, this.#goodbyeTimer]) clearTimeout(timer);
    this.#socket = this.#next = this.#earlier = undefined;
    living.delete(this);
  }

  /** @param {Parameters<Events["error"]>[0]} error */
  #fail(error) {
    this.#stop();
    this.#events.error(error);
  }

  /** @param {object} message */
  #say(message) {
    this.#spokeAt = performance.now();
    this.#socket?.send(JSON.stringify(message));
  }

  #flush() {
    if (!this.#socket || this.#hasSaidBye) return;
    // A page that is leaving will hear no `ack`.
    if (isPageLeaving) this.#say({ type: "leaving", sent: this.#sent + this.unsentBytes });
    const [aheadBytes, messageBytes] = isPageLeaving ? [this.#leavingBytes, MESSAGE_BYTES_MAX] : [AHEAD_BYTES, MESSAGE_BYTES];
    while (!this.#isInputDropped && this.unsentBytes > 0 && this.#sent < this.#acknowledged + aheadBytes) {
      const start = this.#sent - this.#acknowledged;
      const bytes = this.#kept.bytes.subarray(start, Math.min(start + messageBytes, aheadBytes));
      this.#socket.send(bytes);
      this.#sent += bytes.length;
      // On a slow line, a ping behind all the input would be answered too late.
      if (bytes.length === MESSAGE_BYTES) this.#say({ type: "ping" });
    }
    if (this.#isClosing && (this.#isInputDropped || this.unsentBytes === 0)) {
      this.#hasSaidBye = true;
      this.#say({ type: "bye" });
      if (this.#hasInputAtStake) this.#awaitGoodbye();
    }
  }

  /** Rises each time that all URLs have failed, so that a slow network comes to get the time that it needs. */
  get #patience() {
    return Math.min(1 + Math.floor(this.#failures / this.#urls.length), PATIENCE_MAX);
  }

  get #hasInputAtStake() {
    return this.#kept.length > 0 && !this.#isInputDropped;
  }

  get #isSeeking() {
    return Boolean(this.#dialTimer ?? this.#handshake);
  }

  #seek() {
    const url = this.#urls[this.#dials++ % this.#urls.length];
    const { origin } = new URL(url);
    this.#dialTimer = undefined;
    if (!this.#dial.handshakesMax) return this.#beginHandshake(url);
    this.#handshake = { origin, isBegun: false, begin: () => this.#beginHandshake(url), fail: () => this.#handleLoss(false, "no answer") };
    const others = handshakes.get(origin) ?? [];
    // One that has begun has a window to keep.
    setHandshakes(origin, this.#opens > 0 ? [this.#handshake, ...others] : [...others, this.#handshake], this.#dial.handshakesMax);
  }

  /** A repeat is refused after the window. So a request first asks for the anchor's word that the next will not be one. */
  #move() {
    if (this.#windowMs !== undefined || this.#opens > 1 || this.#isClosing) return this.#seek();
    this.#say({ type: "withdraw" });
    this.#dialTimer = setTimeout(() => this.#seek(), WITHDRAW_MS);
  }

  /** No program has heard of it. */
  #beginAgain() {
    if (this.#isClosing) return this.#stop();
    const wasPaused = this.#lostAt !== undefined;
    this.#withdrawnMs += this.#sinceFirstOpen();
    if (this.#withdrawnMs >= REPEAT_MS_MAX) return this.#fail({ status: 503, message: "the program cannot be reached, or has no room for another turn" });
    this.#stop();
    [this.#secret, this.#opens, this.#sinceFirstOpen, this.#lostAt] = [newSecret(), 0, undefined, undefined];
    living.add(this);
    this.#seek();
    if (wasPaused) this.#events.paused?.(false);
  }

  /** @param {string} url */
  #beginHandshake(url) {
    try {
      /** @type {Socket} */
      const socket = this.#dial(url, PROTOCOL, {
        open: () => this.#handleOpen(),
        message: (message) => socket === this.#socket && this.#handleMessage(message),
        progress: () => socket === this.#socket && this.#hear(),
        close: (why, status, code) => {
          if (socket === this.#earlier) return;
          if (socket === this.#socket && this.#hasSaidBye && code === NORMAL) this.#stop();
          else this.#handleLoss(socket === this.#socket, why, status);
        },
      });
      this.#next = socket;
      this.#dialTimer = setTimeout(() => this.#handleNoAnswer(), ANSWER_MS * this.#patience);
    } catch (error) {
      // A browser refuses some URLs at once, such as one without TLS on a page that has it.
      this.#dialTimer = setTimeout(() => this.#handleLoss(false, String(error)));
    }
  }

  /** Those that wait for the same anchor try their next one too, or each would take its turn at waiting in vain. */
  #handleNoAnswer() {
    const waiting = handshakes.get(this.#handshake?.origin)?.filter((it) => !it.isBegun) ?? [];
    waiting.forEach((it) => it.fail());
    this.#handleLoss(false, "no answer");
  }

  #endHandshake() {
    const ended = this.#handshake;
    clearTimeout(this.#dialTimer);
    this.#handshake = this.#dialTimer = undefined;
    if (ended) setHandshakes(ended.origin, handshakes.get(ended.origin).filter((it) => it !== ended), this.#dial.handshakesMax);
  }

  #handleOpen() {
    this.#endHandshake();
    this.#earlier?.close();
    [this.#earlier, this.#socket, this.#next, this.#hasSaidBye] = [this.#socket, this.#next, undefined, false];
    [this.#sent, this.#confirmed, this.#heardAt] = [this.#acknowledged, this.#received, performance.now()];
    this.#leavingBytes = AHEAD_BYTES;
    const ageMs = Math.ceil(this.#sinceFirstOpen?.() ?? 0);
    this.#sinceFirstOpen ??= stopwatch();
    this.#say({
      type: "open",
      secret: this.#secret,
      attempt: ++this.#opens,
      is_new: this.#windowMs === undefined && !this.#isClosing && ageMs < REPEAT_MS_MAX,
      age_ms: ageMs,
      sent: this.#sent,
      received: this.#received,
      ...this.#request,
    });
    this.#flush();
    this.#watch();
  }

  #hear() {
    this.#heardAt = performance.now();
    // On a slow line, the anchor's own ping waits behind its output.
    if (this.#heardAt - this.#spokeAt > ANSWER_MS) this.#say({ type: "ping" });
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
      ifSilentAfter(ANSWER_MS * this.#patience, () => this.#handleLoss(true, "no answer"));
    });
  }

  /** @param {boolean} wasInUse Or else it was being sought. @param {string} [why] @param {number} [status] */
  #handleLoss(wasInUse, why = "the socket closed", status = undefined) {
    if (!living.has(this)) return;
    this.#failures++;
    if (wasInUse) {
      clearTimeout(this.#silenceTimer);
      this.#socket.close();
      this.#socket = undefined;
    } else {
      this.#next?.close();
      this.#next = undefined;
      this.#endHandshake();
    }
    const isNewPause = !this.#socket && this.#lostAt === undefined;
    if (isNewPause) this.#lostAt = performance.now();
    const isRefused = this.#windowMs === undefined && REFUSALS.includes(status);
    if (!this.#socket && (isRefused || performance.now() - this.#lostAt >= this.windowMs)) {
      // A handshake's status can stand for the answer only if it is a refusal, and the request has never left.
      const isAnswer = status >= 400 && this.#opens === 0;
      return this.#fail({ message: `the program cannot be reached: ${why}`, ...(isAnswer && { status }) });
    }
    const haveAllFailed = !isNewPause && this.#failures % this.#urls.length === 0;
    // At random, so that a dead anchor's users do not all come back at once.
    const pauseMs = haveAllFailed ? RETRY_MS * this.#patience * (0.25 + Math.random() / 2) : 0;
    if (!this.#isSeeking) this.#dialTimer = setTimeout(() => this.#seek(), pauseMs);
    if (isNewPause) this.#events.paused?.(true);
  }

  /** @param {string | Uint8Array} data */
  #handleMessage(data) {
    this.#hear();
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
        this.#earlier?.close();
        this.#earlier = undefined;
        const wasPaused = this.#lostAt !== undefined;
        [this.#windowMs, this.#lostAt] = [message.window_ms, undefined];
        this.#leavingBytes = message.leaving_bytes ?? AHEAD_BYTES;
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
        if (this.#isClosing) this.#awaitGoodbye();
        return this.#flush();
      case "pong":
        if (!this.#isSeeking) this.#failures = 0;
        return this.#watch();
      case "move":
        // Or it would go round for as long as all anchors are cut off.
        if (this.#windowMs === undefined && this.#withdrawnMs + this.#sinceFirstOpen() >= REPEAT_MS_MAX) return this.#fail({ message: "the program cannot be reached" });
        return this.#isSeeking ? undefined : this.#move();
      case "withdrawn":
        return this.#beginAgain();
      case "end": {
        const events = this.#events;
        this.close({ isAborted: !message.is_reading });
        return events.end();
      }
      case "error":
        return this.#fail(message);
    }
  }
}
