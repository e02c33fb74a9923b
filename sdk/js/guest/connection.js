// A connection as a stream of bytes, with promises over the host's calls that never block.

import { encrypts } from "driftwood:host/egress@0.1.0";
import * as ingress from "driftwood:host/ingress@0.1.0";
// A name costs less to look up than a member of a module.
import { tieNextTimer } from "driftwood:host/ingress@0.1.0";

import { concat } from "./bytes.js";
import { cancelTask, scheduleTask } from "./lifetime.js";
import * as tcp from "./tcp.js";

const PIECE_BYTES = 64 << 10;
const MAX_LINE_BYTES = 64 << 10;
/** The end of a connection comes after its bytes. So much is read ahead in order to see it. */
const MAX_AHEAD_BYTES = 1 << 20;

/** The host's two sets of calls for a connection. */
const INGRESS = { ...ingress, event: (tag, val) => ({ tag, val }) };
const TCP = { ...tcp };

/** Returns the id of a task. */
export function when(event, callback) {
  tieNextTimer(event);
  return scheduleTask(callback, 0);
}

/** Has any error of `connect` name the address. */
function connecting(host, port, connect) {
  __driftwood.noteStart({ isConnecting: true });
  const address = /^[^[].*:|^:/.test(host) ? `[${host}]:${port}` : `${host}:${port}`;
  try {
    return connect(address);
  } catch (error) {
    throw new Error(`cannot connect to ${address}: ${error.message}`);
  }
}

export class Connection {
  static openCount = 0;

  /** How much has been written that the host has had no room for yet. */
  unsentBytes = 0;
  isBroken = false;
  /** While it is, only `awaitDial` and `close` may be called. */
  isDialling = false;
  #calls;
  #handle;
  #unread = new Uint8Array();
  #unsent = [];
  #isClosing = false;
  #reader;
  #flushed = [];
  #handleProgress;
  #watcher;

  /** Returns a function that stops it. */
  static acceptEach(callback) {
    const accept = () => {
      const handle = ingress.accept();
      task = when({ tag: "acceptable" }, accept);
      if (handle === undefined) return;
      __driftwood.isStarting = false;
      callback(new Connection(handle));
    };
    let task = when({ tag: "acceptable" }, accept);
    return () => cancelTask(task);
  }

  /** Throws if no rule allows it. A failure to reach the peer shows on a later read. */
  static open(host, port, needsTls) {
    return connecting(host, port, (address) => {
      if (needsTls && !encrypts(address)) throw new Error("no rule in driftwood.toml allows it with TLS, which takes https:// or tls://");
      return new Connection(ingress.connect(address));
    });
  }

  /** Like `open`, but under a tcp:// rule it may be left dialling. */
  static dial(host, port) {
    const connection = new Connection(connecting(host, port, () => TCP.startConnect(host, port)), TCP);
    connection.isDialling = TCP.finishConnect(connection.#handle) !== "connected";
    return connection;
  }

  constructor(handle, calls = INGRESS) {
    this.#calls = calls;
    this.#handle = handle;
    Connection.openCount += 1;
  }

  /** Calls back with the code of a failure, or with nothing. A `close` calls that off. */
  awaitDial(callback) {
    this.#watcher = this.#when("writable", () => {
      const outcome = TCP.finishConnect(this.#handle);
      if (outcome === "would-block") return this.awaitDial(callback);
      if (outcome !== "connected") return callback(outcome === "connection-refused" ? "ECONNREFUSED" : "ECONNRESET");
      this.isDialling = false;
      callback();
    });
  }

  /** Exactly `count` bytes. Throws if the connection ends first. */
  async read(count) {
    const parts = [this.#unread];
    for (let have = this.#unread.length; have < count; have += parts.at(-1).length) {
      parts.push(await this.#receiveMore());
    }
    const bytes = concat(parts);
    this.#unread = bytes.subarray(count);
    return bytes.subarray(0, count);
  }

  /** From one to `mostBytes` bytes, or null at the end. Throws if the connection has broken. */
  async readSome(mostBytes = Infinity) {
    const bytes = this.#unread.length > 0 ? this.#unread : await this.#receive();
    if (!bytes) return null;
    this.#unread = bytes.subarray(mostBytes);
    return bytes.subarray(0, mostBytes);
  }

  /** A line of Latin-1, without its ending. */
  async readLine() {
    while (!this.#unread.includes(10)) {
      if (this.#unread.length > MAX_LINE_BYTES) throw new RangeError("a line of HTTP is too long");
      this.#unread = concat([this.#unread, await this.#receiveMore()]);
    }
    return String.fromCharCode(...(await this.read(this.#unread.indexOf(10) + 1))).replace(/\r?\n$/, "");
  }

  /** Receives until `find` makes something of the unread bytes, which stay unread, and returns that. */
  async peekUntil(find) {
    for (;;) {
      const found = find(this.#unread);
      if (found) return found;
      if (this.#unread.length > MAX_AHEAD_BYTES) throw new RangeError("the head of a request is too long");
      this.#unread = concat([this.#unread, await this.#receiveMore()]);
    }
  }

  takeUnread() {
    const bytes = this.#unread;
    this.#unread = new Uint8Array();
    return bytes;
  }

  /**
   * Calls back if the peer goes away while nobody reads, or calls `handleFull` once too much is unread to tell.
   * Returns a function that must be called before the next read.
   */
  watchForEnd(callback, handleFull) {
    const look = () => {
      const bytes = this.#poll();
      if (!bytes) return callback();
      this.#unread = concat([this.#unread, bytes]);
      wait();
    };
    const wait = () => {
      if (this.#isClosing) return;
      if (this.#unread.length >= MAX_AHEAD_BYTES) handleFull?.();
      else this.#watcher = this.#when("readable", look);
    };
    wait();
    return () => cancelTask(this.#watcher);
  }

  /** Keeps `bytes` until they are sent. Does nothing once the connection is closing or broken. */
  write(bytes, handleProgress) {
    const { length } = bytes;
    if (this.#isClosing || this.isBroken || length === 0) return;
    const isWaiting = this.#unsent.length > 0;
    try {
      if (!isWaiting && length <= PIECE_BYTES && this.#calls.write(this.#handle, bytes)) return;
    } catch {
      this.isBroken = true;
      return;
    }
    this.#handleProgress = handleProgress;
    for (let at = 0; at < length; at += PIECE_BYTES) this.#unsent.push(bytes.subarray(at, at + PIECE_BYTES));
    this.unsentBytes += length;
    if (!isWaiting) this.#flush();
  }

  dropUnsentBeyond(bytes) {
    this.isBroken ||= this.unsentBytes > bytes;
    while (this.unsentBytes > bytes) this.unsentBytes -= this.#unsent.pop().length;
  }

  async flushed() {
    if (this.#unsent.length > 0) await new Promise((resolve) => this.#flushed.push(resolve));
  }

  /** Tells the peer that nothing more will be written. It may still be read from. */
  async shutdown() {
    await this.flushed();
    if (!this.#isClosing) this.#calls.shutdown(this.#handle);
  }

  /** Ends a read in progress. What has been written is sent first. */
  async close() {
    if (this.#isClosing) return;
    this.#isClosing = true;
    cancelTask(this.#watcher);
    if (this.#reader) {
      cancelTask(this.#reader.timer);
      this.#reader.resolve();
    }
    // The host takes the anchor's first receipt for the dial's, so the end must not share it.
    if (this.isDialling) await new Promise((resolve) => this.awaitDial(resolve));
    await this.flushed();
    this.#calls.close(this.#handle);
    Connection.openCount -= 1;
  }

  #when(tag, callback) {
    return when(this.#calls.event(tag, this.#handle), callback);
  }

  async #receiveMore() {
    const bytes = await this.#receive();
    if (!bytes) throw new Error("the connection has ended");
    return bytes;
  }

  async #receive() {
    while (!this.#isClosing) {
      // Waiting first gives other connections their turn, however fast this peer sends.
      await new Promise((resolve) => {
        this.#reader = { resolve, timer: this.#when("readable", resolve) };
      });
      this.#reader = undefined;
      if (this.#isClosing) break;
      const bytes = this.#poll();
      if (bytes === undefined) break;
      if (bytes.length > 0) return bytes;
    }
    if (this.isBroken) throw Object.assign(new Error("the connection has broken, or could not be made"), { code: "ECONNRESET" });
    return null;
  }

  /** What has arrived, or undefined at the end. */
  #poll() {
    try {
      return this.#calls.read(this.#handle);
    } catch {
      this.isBroken = true;
    }
  }

  #flush() {
    try {
      while (this.#unsent.length > 0 && this.#calls.write(this.#handle, this.#unsent[0])) {
        this.unsentBytes -= this.#unsent.shift().length;
      }
    } catch {
      this.isBroken = true;
      this.#unsent = [];
      this.unsentBytes = 0;
    }
    if (this.#unsent.length > 0) this.#when("writable", () => (this.#handleProgress?.(), this.#flush()));
    else while (this.#flushed.length > 0) this.#flushed.pop()();
  }
}
