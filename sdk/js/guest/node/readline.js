// `node:readline`, for splitting a stream into lines. A program has no terminal to ask questions on.

import { EventEmitter } from "node:events";
import { StringDecoder } from "node:string_decoder";

import { queueEvents } from "./events.js";

export class Interface extends EventEmitter {
  #isClosed = false;
  #lines;

  constructor(options) {
    super();
    const decoder = new StringDecoder();
    let [partial, isAfterReturn] = ["", false];
    this.input = options.input ?? options;
    this.input.on("data", (data) => {
      const text = typeof data === "string" ? data : decoder.write(data);
      const lines = (partial + (isAfterReturn ? text.replace(/^\n/, "") : text)).split(/\r\n|\r|\n/);
      [partial, isAfterReturn] = [lines.pop(), text.endsWith("\r")];
      for (const line of lines) this.#emitLine(line);
    });
    this.input.on("error", (error) => this.emit("error", error));
    this.input.on("end", () => {
      if (partial) this.#emitLine(partial);
      this.close();
    });
  }

  close() {
    if (this.#isClosed) return;
    this.#isClosed = true;
    this.input.pause();
    this.emit("close");
  }

  /** It keeps the lines from now on, however late it is first asked for one. */
  [Symbol.asyncIterator]() {
    this.#lines ??= queueEvents(this, "line", { close: ["close"] }, ([line]) => line);
    if (this.#isClosed) this.#lines.return();
    return this.#lines;
  }

  #emitLine(line) {
    if (!this.#isClosed) this.emit("line", line);
  }
}

export const createInterface = (options) => new Interface(options);
