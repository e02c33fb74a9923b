// A user's connection as a stream of bytes, with promises over the host's calls that never block.

import * as ingress from "driftwood:host/ingress@0.1.0";

import { nativeClearTimeout, nativeSetTimeout } from "./lifetime.js";

const PIECE_BYTES = 64 << 10;

/** Returns the id of a native timer. */
export function when(event, callback) {
  ingress.tieNextTimer(event);
  return nativeSetTimeout(callback, 0);
}

export function concat(parts) {
  if (parts.length === 1) return parts[0];
  const whole = new Uint8Array(parts.reduce((sum, part) => sum + part.length, 0));
  parts.reduce((at, part) => (whole.set(part, at), at + part.length), 0);
  return whole;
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

  constructor(handle) {
    this.#handle = handle;
  }

  /** Exactly `count` bytes. Throws if the connection ends first. */
  async read(count) {
    const parts = [this.#unread];
    for (let have = this.#unread.length; have < count; have += parts.at(-1).length) {
      parts.push(await this.#receive());
    }
    const bytes = concat(parts);
    this.#unread = bytes.subarray(count);
    return bytes.subarray(0, count);
  }

  /** A line of Latin-1, without its ending. The anchor has bounded the head of a request. */
  async readLine() {
    while (!this.#unread.includes(10)) this.#unread = concat([this.#unread, await this.#receive()]);
    return String.fromCharCode(...(await this.read(this.#unread.indexOf(10) + 1))).trimEnd();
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

  /** Fails a read in progress. What has been written is sent first. */
  async close() {
    if (this.#isClosing) return;
    this.#isClosing = true;
    if (this.#reader) {
      nativeClearTimeout(this.#reader.timer);
      this.#reader.resolve();
    }
    await this.flushed();
    ingress.close(this.#handle);
  }

  async #receive() {
    while (!this.#isClosing) {
      // Waiting first gives other connections their turn, however fast this user sends.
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
    throw new Error(this.isBroken ? "the connection has broken" : "the connection has ended");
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
