// The body of a user's request, as a stream. It is read only so far ahead of the handler, whatever its length.

import { limitWhole } from "./body.js";
import { closeBytes } from "./byte-streams.js";
import { readBody } from "./http.js";
import { cancelTask, scheduleTask } from "./lifetime.js";

/** The end of a connection comes after its bytes. Reading ahead sees it, and saves a short body for a handler that reads it late. */
const AHEAD_BYTES = 1 << 20;
/** A body is dropped if nothing is taken from it for so long, or the user's leaving would never be seen. The first is Node's `requestTimeout`. */
const [PATIENCE_MS, PATIENCE_AFTER_ANSWER_MS] = [300_000, 30_000];

export class Upload {
  /** Only this reads from the connection until it resolves, with whether the connection lasted. @type {Promise<boolean>} */
  ended;
  /** @type {ReadableStream<Uint8Array>} */
  stream;
  /** @type {ReadableByteStreamController} */
  #output;
  #isWanted = true;
  #isAnswered = false;
  #wake = () => {};

  /**
   * @param {import("./connection.js").Connection} connection
   * @param {Headers} headers
   * @param {AbortController} departure It is aborted if the body is cut short, and the stream fails with its reason.
   */
  constructor(connection, headers, departure) {
    /** @type {UnderlyingByteSource} */
    const source = {
      type: "bytes",
      start: (output) => void (this.#output = output),
      pull: () => this.#wake(),
      cancel: () => ((this.#isWanted = false), this.#wake()),
    };
    this.stream = new ReadableStream(source, { highWaterMark: AHEAD_BYTES });
    limitWhole(this.stream, Number(headers.get("content-length")));
    this.ended = this.#pump(readBody(connection, headers)).then(
      () => true,
      () => {
        // Then it is we who have closed the connection.
        if (this.#isAnswered && !this.#isWanted) return true;
        departure.abort();
        this.#output.error(departure.signal.reason);
        return false;
      },
    );
  }

  /** Call it when the answer has been sent. Resolves once the handler can get no more from the connection. */
  async finish() {
    this.#isAnswered = true;
    this.#wake();
    if (this.#isWanted) await this.ended;
  }

  /** What is not wanted is dropped, since some clients look for their answer only once they have sent all. @param {AsyncIterable<Uint8Array>} pieces */
  async #pump(pieces) {
    for await (const piece of pieces) {
      // The piece shares its buffer with what follows it.
      if (this.#isWanted) this.#output.enqueue(piece.slice());
      while (this.#isWanted && this.#output.desiredSize <= 0) await this.#awaitRoom();
      if (!this.#isWanted && this.#isAnswered) return;
    }
    if (this.#isWanted) closeBytes(this.#output);
  }

  /** @returns {Promise<void>} */
  #awaitRoom() {
    return new Promise((resolve) => {
      const giveUp = () => {
        this.#isWanted = false;
        this.#output.error(new Error("the rest of the request's body was dropped, since it was over 1 MiB and was not being read"));
        resolve();
      };
      const task = scheduleTask(giveUp, !this.#isAnswered ? PATIENCE_MS : this.stream.locked ? PATIENCE_AFTER_ANSWER_MS : 0);
      this.#wake = () => (cancelTask(task), resolve());
    });
  }
}
