// A client's side of the frames of RFC 6455.

import { ByteQueue } from "./queue.js";

export const [MALFORMED, CONTINUATION, TEXT, BINARY, CLOSE, PING, PONG] = [-1, 0, 1, 2, 8, 9, 10];
const [FINAL, RESERVED, MASKED] = [0x80, 0x70, 0x80];

const encoder = new TextEncoder();
const decoder = new TextDecoder("utf-8", { fatal: true, ignoreBOM: true });

/** @param {string} text */
export const encodeText = (text) => encoder.encode(text);

/**
 * @param {Uint8Array} bytes
 * @returns {string | undefined} Nothing if they are not UTF-8.
 */
export function decodeText(bytes) {
  try {
    return decoder.decode(bytes);
  } catch {
    return undefined;
  }
}

/** @param {number} opcode @param {Uint8Array} payload */
export function encodeFrame(opcode, payload) {
  const { length } = payload;
  const maskAt = length < 126 ? 2 : length < 1 << 16 ? 4 : 10;
  const frame = new Uint8Array(maskAt + 4 + length);
  frame.set([FINAL | opcode, MASKED | (maskAt === 2 ? length : maskAt === 4 ? 126 : 127)]);
  if (maskAt === 4) new DataView(frame.buffer).setUint16(2, length);
  if (maskAt === 10) new DataView(frame.buffer).setBigUint64(2, BigInt(length));
  const mask = crypto.getRandomValues(frame.subarray(maskAt, maskAt + 4));
  for (let index = 0; index < length; index++) frame[maskAt + 4 + index] = payload[index] ^ mask[index & 3];
  return frame;
}

/** Puts a server's messages together from bytes that are cut anywhere. */
export class MessageReader {
  #input = new ByteQueue();
  #fragments = new ByteQueue();
  #opcode = CONTINUATION;

  /**
   * Yields whole messages and control frames. Nothing may be pushed after a `MALFORMED` one.
   * @param {Uint8Array} more
   * @returns {Generator<{opcode: number, payload: Uint8Array<ArrayBuffer>}>}
   */
  *push(more) {
    this.#input.push(more);
    while (this.#input.length >= 2) {
      const { bytes } = this.#input;
      const [opcode, isFinal, short] = [bytes[0] & 0x0f, bytes[0] >= FINAL, bytes[1]];
      const isControl = opcode >= CLOSE && opcode <= PONG && isFinal && short < 126;
      const isInTurn = opcode <= BINARY && (opcode === CONTINUATION) !== (this.#opcode === CONTINUATION);
      if (bytes[0] & RESERVED || short & MASKED || !(isControl || isInTurn)) {
        return yield { opcode: MALFORMED, payload: new Uint8Array() };
      }
      const start = short < 126 ? 2 : short === 126 ? 4 : 10;
      const end = start + (short < 126 ? short : bytes.subarray(2, start).reduce((sum, it) => sum * 256 + it, 0));
      if (bytes.length < end) return;
      const payload = bytes.slice(start, end);
      this.#input.drop(end);
      if (isFinal && opcode !== CONTINUATION) {
        yield { opcode, payload };
        continue;
      }
      this.#opcode ||= opcode;
      this.#fragments.push(payload);
      if (!isFinal) continue;
      const message = { opcode: this.#opcode, payload: this.#fragments.bytes.slice() };
      [this.#opcode, this.#fragments] = [CONTINUATION, new ByteQueue()];
      yield message;
    }
  }
}
