// WebSocket framing (RFC 6455, section 5). A client masks what it sends, and a server does not.

export const Opcode = { CONTINUATION: 0, TEXT: 1, BINARY: 2, CLOSE: 8, PING: 9, PONG: 10 };

const FINAL = 0x80;
const MASKED = 0x80;
const KEY_BYTES = 4;

/** The peer has broken the protocol. `code` is what to close with. */
export class Violation extends Error {
  constructor(code, reason) {
    super(reason);
    this.code = code;
  }
}

export function encode(opcode, payload, isMasked) {
  const { length } = payload;
  const headBytes = length < 126 ? 2 : length < 0x10000 ? 4 : 10;
  const frame = new Uint8Array(headBytes + (isMasked ? KEY_BYTES : 0) + length);
  frame[0] = FINAL | opcode;
  frame[1] = headBytes === 2 ? length : headBytes === 4 ? 126 : 127;
  for (let at = headBytes - 1, rest = length; at >= 2; at--, rest >>>= 8) frame[at] = rest;
  frame.set(payload, frame.length - length);
  if (!isMasked) return frame;
  frame[1] |= MASKED;
  frame.set(crypto.getRandomValues(new Uint8Array(KEY_BYTES)), headBytes);
  frame.set(applyMask(frame.subarray(headBytes)), headBytes + KEY_BYTES);
  return frame;
}

export async function read(connection, mostBytes, isMasked) {
  const [first, second] = await connection.read(2);
  const [isFinal, opcode] = [(first & FINAL) !== 0, first & 0x0f];
  let length = second & ~MASKED;
  const isControl = opcode >= Opcode.CLOSE;
  if (first & 0x70 || Boolean(second & MASKED) !== isMasked || (isControl && (!isFinal || length > 125))) {
    throw new Violation(1002, "malformed frame");
  }
  if (length >= 126) {
    length = (await connection.read(length === 126 ? 2 : 8)).reduce((sum, byte) => sum * 256 + byte, 0);
  }
  if (!isControl && length > mostBytes) throw new Violation(1009, "message too big");
  const bytes = await connection.read(isMasked ? KEY_BYTES + length : length);
  return { isFinal, opcode, payload: isMasked ? applyMask(bytes) : bytes.slice() };
}

/** Takes the key and then the payload. A word at a time, since this engine only interprets. */
function applyMask(masked) {
  const payload = masked.slice(KEY_BYTES);
  const [key] = new Int32Array(masked.slice(0, KEY_BYTES).buffer);
  const words = new Int32Array(payload.buffer, 0, payload.length >> 2);
  for (let at = 0, end = words.length; at < end; at++) words[at] ^= key;
  for (let at = payload.length & ~3; at < payload.length; at++) payload[at] ^= masked[at & 3];
  return payload;
}
