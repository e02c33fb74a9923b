// `node:readline`, for splitting a stream into lines. A program has no terminal to ask questions on.

import { EventEmitter } from "node:events";
import { StringDecoder } from "node:string_decoder";

import { queueEvents } from "./events.js";

const LINES_AHEAD = 1024;

export class Interface extends EventEmitter {
  #isClosed = false;
  #lines;
  paused = false;

  constructor(options) {
    super();
    const decoder = new StringDecoder();
    let [partial, isAfterReturn] = ["", false];
    this.input = options.input ?? options;
    this.#listen("data", (data) => {
      const text = typeof data === "string" ? data : decoder.write(data);
      const lines = (partial + (isAfterReturn ? text.replace(/^\n/, "") : text)).split(/\r\n|\r|\n/);
      [partial, isAfterReturn] = [lines.pop(), text.endsWith("\r")];
      for (const line of lines) this.#emitLine(line);
    });
    this.#listen("error", (error) => this.emit("error", error));
    this.#listen("end", () => {
      if (partial) this.#emitLine(partial);
      this.close();
    });
    if (options.input && options.signal) {
      const listening = EventEmitter.addAbortListener(options.signal, () => this.close());
      this.once("close", () => listening[Symbol.dispose]());
    }
    this.input.resume?.();
  }

  pause() {
    if (this.paused) return this;
    this.paused = true;
    this.input.pause();
    this.emit("pause");
    return this;
  }

  resume() {
    if (!this.paused || this.#isClosed) return this;
    this.paused = false;
    this.input.resume();
    this.emit("resume");
    return this;
  }

  close() {
    if (this.#isClosed) return;
    this.#isClosed = true;
    this.pause();
    this.emit("close");
  }

  /** It keeps the lines from now on, however late it is first asked for one. */
  [Symbol.asyncIterator]() {
    this.#lines ??= queueEvents(this, "line", { close: ["close"], highWaterMark: LINES_AHEAD }, ([line]) => line);
    if (this.#isClosed) this.#lines.return();
    return this.#lines;
  }

  #listen(event, listener) {
    this.input.on(event, listener);
    this.once("close", () => this.input.removeListener(event, listener));
  }

  #emitLine(line) {
    if (!this.#isClosed) this.emit("line", line);
  }
}

export const createInterface = (options) => new Interface(options);
