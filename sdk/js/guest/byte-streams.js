// Streams of bytes, which is what bodies are. Unlike others, they can be read into a buffer of the reader's own.

import { join } from "./bytes.js";

/** A reader that has lent its buffer must also be given that back. @param {ReadableByteStreamController} output */
export function closeBytes(output) {
  output.close();
  output.byobRequest?.respond(0);
}

/**
 * `next` gives each piece, and then nothing. The stream takes the piece's whole buffer away from its owner.
 * @param {() => Promise<Uint8Array<ArrayBuffer> | undefined> | Uint8Array<ArrayBuffer> | undefined} next
 * @param {(reason: unknown) => any} [cancel]
 */
export function byteStream(next, cancel) {
  return new ReadableStream({
    type: "bytes",
    async pull(output) {
      let piece = await next();
      while (piece?.length === 0) piece = await next();
      if (piece) output.enqueue(piece);
      else closeBytes(output);
    },
    cancel,
  });
}

/** See `hideFields` in build/packages.js. @param {any} stream */
export const isByteStream = (stream) => stream[Symbol.for("stream_readableStreamController")] instanceof ReadableByteStreamController;

/**
 * All of a stream, in a new buffer. It is cancelled if it is too long, or if `signal` is aborted.
 * @param {ReadableStream} stream
 * @param {{ signal?: AbortSignal, mostBytes?: number, toBytes?: (chunk: unknown) => unknown }} limits
 */
export async function gather(stream, { signal, mostBytes = Infinity, toBytes = (chunk) => chunk }) {
  const reader = stream.getReader();
  /** @type {(reason: unknown) => void} */
  const cancel = (reason) => void reader.cancel(reason).catch(() => {});
  // That also ends the read that is waiting.
  const handleAbort = () => cancel(signal.reason);
  signal?.addEventListener("abort", handleAbort);
  try {
    signal?.throwIfAborted();
    const parts = [];
    for (let next, room = mostBytes; !(next = await reader.read()).done; ) {
      const piece = toBytes(next.value);
      if (!(piece instanceof Uint8Array)) throw new TypeError("the stream of a body must give Uint8Arrays");
      if ((room -= piece.length) < 0) throw new TooLong(mostBytes);
      parts.push(piece);
    }
    signal?.throwIfAborted();
    return join(parts);
  } catch (error) {
    cancel(error);
    throw error;
  } finally {
    signal?.removeEventListener("abort", handleAbort);
  }
}

export class TooLong extends RangeError {
  /** @param {number} mostBytes */
  constructor(mostBytes) {
    super(`the body is over ${mostBytes >> 20} MiB, which is too long to be held whole`);
  }
}
