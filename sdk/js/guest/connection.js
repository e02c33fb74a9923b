// A connection as a stream of bytes, with promises over the host's calls that never block.

import * as ingress from "driftwood:host/ingress@0.1.0";

import { concat } from "./bytes.js";
import { cancelTask, scheduleTask } from "./lifetime.js";

const PIECE_BYTES = 64 << 10;
const MAX_LINE_BYTES = 64 << 10;

/** Returns the id of a task. */
export function when(event, callback) {
  ingress.tieNextTimer(event);
  return scheduleTask(callback, 0);
}

export class Connection {
  /** How much has been written that the host has had no room for yet. */
  unsentBytes = 0;
  isBroken = false;
  #handle;
  #unread = new Uint8Array();
  #unsent = [];
  #isClosing = false;
  #reader;
  #flushed = [];

  static async accept() {
    for (;;) {
      await new Promise((resolve) => when({ tag: "acceptable" }, resolve));
      const handle = ingress.accept();
      if (handle !== undefined) return new Connection(handle);
    }
  }

  /** Throws if no rule allows it. A failure to reach the peer shows on a later read. */
  static open(host, port) {
    try {
      return new Connection(ingress.connect(`${host}:${port}`));
    } catch (error) {
      throw new Error(`cannot connect to ${host}:${port}: ${error.message}`);
    }
  }

  constructor(handle) {
    this.#handle = handle;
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

  /** Keeps `bytes` until they are sent. Does nothing once the connection is closing or broken. */
  write(bytes) {
    if (this.#isClosing || this.isBroken) return;
    const isWaiting = this.#unsent.length > 0;
    if (bytes.length <= PIECE_BYTES) this.#unsent.push(bytes);
    else {
      for (let at = 0; at < bytes.length; at += PIECE_BYTES) this.#unsent.push(bytes.subarray(at, at + PIECE_BYTES));
    }
    this.unsentBytes += bytes.length;
    if (!isWaiting) this.#flush();
  }

  async flushed() {
    if (this.#unsent.length > 0) await new Promise((resolve) => this.#flushed.push(resolve));
  }

  /** Tells the peer that nothing more will be written. It may still be read from. */
  async shutdown() {
    await this.flushed();
    if (!this.#isClosing) ingress.shutdown(this.#handle);
  }

  /** Ends a read in progress. What has been written is sent first. */
  async close() {
    if (this.#isClosing) return;
    this.#isClosing = true;
    if (this.#reader) {
      cancelTask(this.#reader.timer);
      this.#reader.resolve();
    }
    await this.flushed();
    ingress.close(this.#handle);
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
        this.#reader = { resolve, timer: when({ tag: "readable", val: this.#handle }, resolve) };
      });
      this.#reader = undefined;
      if (this.#isClosing) break;
      let bytes;
      try {
        bytes = ingress.read(this.#handle);
      } catch {
        this.isBroken = true;
      }
      if (bytes === undefined) break;
      if (bytes.length > 0) return bytes;
    }
    if (this.isBroken) throw Object.assign(new Error("the connection has broken, or could not be made"), { code: "ECONNRESET" });
    return null;
  }

  #flush() {
    try {
      while (this.#unsent.length > 0 && ingress.write(this.#handle, this.#unsent[0])) {
        this.unsentBytes -= this.#unsent.shift().length;
      }
    } catch {
      this.isBroken = true;
      this.#unsent = [];
      this.unsentBytes = 0;
    }
    if (this.#unsent.length > 0) when({ tag: "writable", val: this.#handle }, () => this.#flush());
    else while (this.#flushed.length > 0) this.#flushed.pop()();
  }
}
