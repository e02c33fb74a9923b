// Decompression, by the zlib that is compiled into the engine. build/zlib.js says how that is reached.
//
// zlib's structures have one place in the engine's memory, and a stream that is set aside keeps a copy of them.
// So nothing has to be freed, and one that is abandoned is collected like any object.

import { allocate, inflate, memory } from "driftwood:engine";

export const [Z_OK, Z_STREAM_END, Z_NEED_DICT, Z_BUF_ERROR] = [0, 1, 2, -5];
export const [ZLIB, GZIP] = [1, 2];
export const OUTPUT_BYTES = 64 << 10;
const [INPUT_BYTES, WINDOW_BYTES] = [16 << 10, 32 << 10];

/** In words: `z_stream`, and after it zlib 1.3.1's `inflate_state`. */
const [NEXT_IN, AVAIL_IN, NEXT_OUT, AVAIL_OUT, MESSAGE, STATE_AT, ALLOCATOR, DEALLOCATOR, ADLER, STATE] = [0, 1, 3, 4, 6, 7, 8, 9, 12, 16];
const [STREAM_AT, MODE, WRAP, HAS_DICTIONARY, FLAGS, DISTANCE_MAX, WINDOW_BITS, WINDOW_SIZE, WINDOW_FILLED, WINDOW_NEXT, WINDOW_AT, IS_SANE] = [0, 1, 3, 4, 5, 6, 10, 11, 12, 13, 14, 1777].map((field) => STATE + field);
const [HEAD_MODE, VERIFIES] = [16180, 4];

/** In bytes. What comes before the input is a stream's own. */
const WINDOW = 4 * (STATE + 1780);
const INPUT = WINDOW + WINDOW_BYTES;
const OUTPUT = INPUT + INPUT_BYTES;

const start = allocate(OUTPUT + OUTPUT_BYTES);
const bytes = new Uint8Array(memory.buffer, start, OUTPUT + OUTPUT_BYTES);
const words = new Uint32Array(memory.buffer, start, WINDOW / 4);

/** The unfinished stream whose structures are in place. @type {Inflater | undefined} */
let current;

export class Inflater {
  /** @type {Uint8Array | undefined} */
  #saved;
  /** How much of its input the last step took. */
  taken = 0;
  /** What it made, until any stream's next step. */
  output = bytes.subarray(0, 0);
  /** @type {string | undefined} */
  message;
  /** Of the output so far, or of the dictionary that is needed. */
  checksum = 0;

  /** @param {number} wrap The headers that it may begin with: `ZLIB`, `GZIP`, both or neither. */
  constructor(wrap, windowBits = 15) {
    this.#enter();
    words.fill(0);
    words[STATE_AT] = start + 4 * STATE;
    // zlib checks that these are set. With a window, it never calls them.
    words[ALLOCATOR] = words[DEALLOCATOR] = words[IS_SANE] = 1;
    words[STREAM_AT] = start;
    words[MODE] = HEAD_MODE;
    words[WRAP] = wrap && wrap | VERIFIES;
    words[FLAGS] = -1;
    words[DISTANCE_MAX] = WINDOW_BYTES;
    words[WINDOW_BITS] = windowBits;
    words[WINDOW_AT] = start + WINDOW;
  }

  #enter() {
    if (current === this) return;
    if (current) (current.#saved ??= new Uint8Array(INPUT)).set(bytes.subarray(0, INPUT));
    if (this.#saved) bytes.set(this.#saved);
    // oxlint-disable-next-line no-this-alias
    current = this;
  }

  /** Takes some of `input`, makes at most `room` bytes, and returns zlib's status. After an end or an error there are no more steps. @param {Uint8Array} input */
  step(input, room = OUTPUT_BYTES) {
    this.#enter();
    const offered = Math.min(input.length, INPUT_BYTES);
    bytes.set(offered < input.length ? input.subarray(0, offered) : input, INPUT);
    words[NEXT_IN] = start + INPUT;
    words[AVAIL_IN] = offered;
    words[NEXT_OUT] = start + OUTPUT;
    words[AVAIL_OUT] = room;
    const status = inflate(start, 0) | 0;
    this.taken = offered - words[AVAIL_IN];
    this.output = bytes.subarray(OUTPUT, OUTPUT + room - words[AVAIL_OUT]);
    this.checksum = words[ADLER];
    if (words[MESSAGE]) this.message = textAt(words[MESSAGE]);
    if (status === Z_STREAM_END || this.message) current = undefined;
    return status;
  }

  /** @param {Uint8Array} dictionary */
  setDictionary(dictionary) {
    this.#enter();
    const size = 1 << words[WINDOW_BITS];
    const end = dictionary.subarray(-size);
    bytes.set(end, WINDOW);
    words[WINDOW_SIZE] = size;
    words[WINDOW_FILLED] = end.length;
    words[WINDOW_NEXT] = end.length % size;
    words[HAS_DICTIONARY] = 1;
  }
}

/** @param {number} address */
function textAt(address) {
  const text = new Uint8Array(memory.buffer, address);
  return String.fromCharCode(...text.subarray(0, text.indexOf(0)));
}

const [Z_FINISH, NEEDS_DICTIONARY_BIT, GZIP_FIRST_BYTE] = [4, 0x20, 0x1f];

/**
 * Stands in for the function of that name in a project's `pako`. The package keeps the streams for which it needs
 * more than bytes: those with a gzip header or a dictionary, and those that stop at blocks.
 * @type {(own: (stream: any, flush: number) => number) => (stream: any, flush: number) => number}
 */
export const inflateForPako = (own) => (stream, flush) => {
  const { state, input, output } = stream ?? {};
  if (state && stream.total_in === 0) {
    const at = stream.next_in;
    const isPlain = state.wrap === 0 ? state.wsize === 0 : state.wrap & ZLIB && input?.[at] !== GZIP_FIRST_BYTE && !(input?.[at + 1] & NEEDS_DICTIONARY_BIT);
    const isSuitable = isPlain && stream.avail_in >= 2 && flush <= Z_FINISH && input instanceof Uint8Array && output instanceof Uint8Array;
    state.onEngine = isSuitable ? { inflater: new Inflater(state.wrap & ZLIB, state.wbits), status: Z_OK } : undefined;
  }
  const ours = state?.onEngine;
  if (!ours) return own(stream, flush);

  const [{ inflater }, before] = [ours, stream.avail_in + stream.avail_out];
  const source = input instanceof Uint8Array ? input : new Uint8Array(input);
  while (ours.status === Z_OK) {
    const status = inflater.step(source.subarray(stream.next_in, stream.next_in + stream.avail_in), Math.min(stream.avail_out, OUTPUT_BYTES));
    if (status === Z_BUF_ERROR) break;
    const { taken, output: made } = inflater;
    output.set(made, stream.next_out);
    stream.next_in += taken;
    stream.total_in += taken;
    stream.avail_in -= taken;
    stream.next_out += made.length;
    stream.total_out += made.length;
    stream.avail_out -= made.length;
    ours.status = status;
  }
  if (state.wrap) stream.adler = inflater.checksum | 0;
  stream.msg = inflater.message ?? stream.msg;
  const isStuck = flush === Z_FINISH || stream.avail_in + stream.avail_out === before;
  return ours.status === Z_OK && isStuck ? Z_BUF_ERROR : ours.status;
};
