// The bindings of the calls that are made for every streamed event, or in loops. The build puts them in place of
// the generated ones, which make several views of memory and other objects for each call.
//
// A result is a byte that is 1 for an error, and then its value. wit/world.wit has the types.

/** @typedef {(...words: number[]) => number} Import It returns the address of its result, which must be freed. */
/**
 * @typedef {object} Engine
 * @property {{ buffer: ArrayBuffer }} memory
 * @property {(old: 0, oldSize: 0, alignment: number, size: number) => number} allocate
 * @property {(address: number) => void} free
 * @property {Uint8ArrayConstructor} Bytes The project's class. The bindings have a realm of their own.
 * @property {(text?: Uint8Array) => Error} failure
 */

/** Only its text is used, so it may refer to nothing else in this file. @param {Engine} engine */
export function transfers({ memory, allocate, free, Bytes, failure }) {
  const PIECE_BYTES = 64 << 10;
  const EVENTS = { acceptable: 0, readable: 1, writable: 2 };
  /** Two of guest/bytes.js's `CALL_BYTES`, which is more than any other call takes. */
  const OUTGOING_BYTES = 256 << 10;
  const outgoing = allocate(0, 0, 1, OUTGOING_BYTES);
  let bytes = new Bytes(memory.buffer);
  let words = new Uint32Array(memory.buffer);
  let viewedBytes = bytes.length;
  const lists = new Bytes(memory.buffer, outgoing, OUTGOING_BYTES);

  /** Memory grows but never moves, so older views are only too short. */
  function viewAll() {
    bytes = new Bytes(memory.buffer);
    words = new Uint32Array(memory.buffer);
    viewedBytes = bytes.length;
  }

  /** @param {number} at The place of a list's address and length. */
  function takeList(at) {
    const start = words[at >>> 2];
    const end = start + words[(at >>> 2) + 1];
    if (end > viewedBytes) viewAll();
    const list = bytes.slice(start, end);
    if (end > start) free(start);
    return list;
  }

  return {
    /** @type {(call: Import, hasReason: boolean) => (handle: number) => Uint8Array | undefined} */
    read: (call, hasReason) => (handle) => {
      const result = call(handle);
      if (result + 16 > viewedBytes) viewAll();
      const error = bytes[result] && failure(hasReason ? takeList(result + 4) : undefined);
      const piece = !error && bytes[result + 4] ? takeList(result + 8) : undefined;
      free(result);
      if (error) throw error;
      return piece;
    },

    /** @type {(call: Import) => (handle: number, piece: Uint8Array) => boolean} */
    write: (call) => (handle, piece) => {
      const { length } = piece;
      if (length > PIECE_BYTES) throw new RangeError("a connection takes at most 64 KiB at once");
      bytes.set(piece, outgoing);
      const result = call(handle, outgoing, length);
      if (result + 2 > viewedBytes) viewAll();
      const isError = bytes[result];
      const isTaken = bytes[result + 1] === 1;
      free(result);
      if (isError) throw failure();
      return isTaken;
    },

    /** @type {(call: Import) => (one: Uint8Array, other: Uint8Array) => number} */
    compare: (call) => (one, other) => {
      const { length } = one;
      lists.set(one);
      lists.set(other, length);
      return call(outgoing, length, outgoing + length, other.length);
    },

    /** @type {(call: Import) => (isBackward: boolean, needle: Uint8Array, haystack: Uint8Array) => number} */
    find: (call) => (isBackward, needle, haystack) => {
      const { length } = needle;
      lists.set(needle);
      lists.set(haystack, length);
      return call(isBackward ? 1 : 0, outgoing, length, outgoing + length, haystack.length);
    },

    /** @type {(call: Import) => (algorithm: number, step: number, key: Uint8Array, state: Uint8Array, data: Uint8Array) => Uint8Array} */
    hash: (call) => (algorithm, step, key, state, data) => {
      const stateAt = key.length;
      const dataAt = stateAt + state.length;
      if (stateAt > 0) lists.set(key);
      if (dataAt > stateAt) lists.set(state, stateAt);
      lists.set(data, dataAt);
      const result = call(algorithm, step, outgoing, stateAt, outgoing + stateAt, dataAt - stateAt, outgoing + dataAt, data.length);
      if (result + 8 > viewedBytes) viewAll();
      const next = takeList(result);
      free(result);
      return next;
    },

    /** @type {(call: Import) => (event: { tag: keyof typeof EVENTS, val?: number }) => void} */
    tie: (call) => (event) => void call(EVENTS[event.tag], event.val ?? 0),
  };
}
