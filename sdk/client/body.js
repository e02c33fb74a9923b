// Finds the content and the end of an HTTP/1.1 answer's body.

const [LINE_FEED, LINE_BYTES_MAX] = [10, 64 << 10];

export class BodyReader {
  /** How much content comes before the next line, or before the end. */
  #left = 0;
  /** @type {"size" | "gap" | "trailer" | undefined} What the next line is, if there is one. */
  #expected;
  #line = "";

  /** @param {Headers} headers */
  constructor(headers) {
    if (/chunked\s*$/i.test(headers.get("transfer-encoding") ?? "")) this.#expected = "size";
    else this.#left = headers.has("content-length") ? parseInt(headers.get("content-length"), 10) : Infinity;
  }

  get isComplete() {
    return this.#left === 0 && this.#expected === undefined;
  }

  /** Whether only the connection's end marks its own. */
  get isOpenEnded() {
    return this.#left === Infinity;
  }

  /**
   * @param {Uint8Array} bytes
   * @returns {Generator<Uint8Array>} The content among them. It throws if the framing is wrong.
   */
  *push(bytes) {
    let at = 0;
    while (at < bytes.length && !this.isComplete) {
      if (this.#left > 0) {
        const content = bytes.subarray(at, at + this.#left);
        at += content.length;
        this.#left -= content.length;
        yield content;
      } else if (bytes[at++] === LINE_FEED) {
        this.#handleLine(this.#line.replace(/\r$/, ""));
        this.#line = "";
      } else {
        this.#line += String.fromCharCode(bytes[at - 1]);
        if (this.#line.length > LINE_BYTES_MAX) throw new Error("a chunk is badly framed");
      }
    }
  }

  /** @param {string} line */
  #handleLine(line) {
    if (this.#expected === "trailer") {
      if (line === "") this.#expected = undefined;
    } else if (this.#expected === "gap" && line === "") {
      this.#expected = "size";
    } else if (this.#expected === "size" && /^[\da-f]+[ \t]*(;|$)/i.test(line)) {
      this.#left = parseInt(line, 16);
      this.#expected = this.#left > 0 ? "gap" : "trailer";
    } else {
      throw new Error("a chunk is badly framed");
    }
  }
}
