// Bytes, in the many forms in which they are passed.

const MAX_ARGUMENTS = 8192;

/** How much the host is given to compute on at once. */
export const CALL_BYTES = 128 << 10;

const encoder = new TextEncoder();

export const isBinary = (value) => ArrayBuffer.isView(value) || value instanceof ArrayBuffer;

/** The memory of a buffer or of any view of one, without a copy. */
export function viewOf(value) {
  if (ArrayBuffer.isView(value)) return new Uint8Array(value.buffer, value.byteOffset, value.byteLength);
  if (value instanceof ArrayBuffer) return new Uint8Array(value);
  throw new TypeError("the data must be a Buffer, a typed array, a DataView or an ArrayBuffer");
}

/** A copy of binary data. Anything else is taken as text. */
export const copyOf = (value) => (isBinary(value) ? viewOf(value).slice() : encoder.encode(`${value}`));

export function latin1Bytes(text) {
  const bytes = encoder.encode(text);
  return bytes.length === text.length ? bytes : Uint8Array.from(text.split(""), (character) => character.charCodeAt(0));
}

export function latin1Of(bytes) {
  let text = "";
  for (let at = 0; at < bytes.length; at += MAX_ARGUMENTS) text += String.fromCharCode.apply(null, bytes.subarray(at, at + MAX_ARGUMENTS));
  return text;
}

/** A single part is returned as it is. */
export const concat = (parts) => (parts.length === 1 ? parts[0] : join(parts));

/** Always in a new buffer. */
export function join(parts) {
  const whole = new Uint8Array(parts.reduce((sum, part) => sum + part.length, 0));
  parts.reduce((at, part) => (whole.set(part, at), at + part.length), 0);
  return whole;
}
