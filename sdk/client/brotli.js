// Decodes brotli (RFC 7932) as it arrives, where a browser lets no script use its own decoder. Numbers name the RFC's sections.

/**
 * The format's static dictionary, with one character for each byte.
 * @typedef {{words: string, sizeBits: number[], transforms: [prefix: string, kind: number, suffix: string][]}} Dictionary
 */
/**
 * Work that stops whenever it lacks something.
 * @template T
 * @typedef {Generator<"input" | "room" | "dictionary", T>} Steps
 */
/** @typedef {{counts: number[], symbols: number[]}} Code How many codes have each length, and their symbols in order. */
/** @typedef {{first: number, bits: number}[]} Ranges */

/** @param {number} start @param {number[]} extraBits @returns {Ranges} */
const ranges = (start, extraBits) => extraBits.map((bits) => ({ first: (start += 1 << bits) - (1 << bits), bits }));

const INSERTS = ranges(0, [0, 0, 0, 0, 0, 0, 1, 1, 2, 2, 3, 3, 4, 4, 5, 5, 6, 7, 8, 9, 10, 12, 14, 24]);
const COPIES = ranges(2, [0, 0, 0, 0, 0, 0, 0, 0, 1, 1, 2, 2, 3, 3, 4, 4, 5, 5, 6, 7, 8, 9, 10, 24]);
const BLOCKS = ranges(1, [2, 2, 2, 2, 3, 3, 3, 3, 4, 4, 4, 4, 5, 5, 5, 5, 6, 6, 7, 8, 9, 10, 11, 12, 13, 24]);
const [INSERT_CELLS, COPY_CELLS] = [[0, 0, 0, 0, 8, 8, 0, 16, 8, 16, 16], [0, 8, 0, 8, 0, 8, 16, 0, 16, 8, 16]];
const LENGTH_ORDER = [1, 2, 3, 4, 0, 5, 17, 6, 16, 7, 8, 9, 10, 11, 12, 13, 14, 15];
const LENGTH_CODE = codeOf([2, 4, 3, 2, 2, 4]);
const [OMIT_LAST_9, UPPER_FIRST, UPPER_ALL] = [9, 10, 11];
const PIECE_BYTES = 64 << 10;

/** @param {unknown} condition */
function check(condition) {
  if (!condition) throw new TypeError("the answer is not valid brotli");
}

/** @param {number[]} lengths By symbol. @returns {Code} */
function codeOf(lengths) {
  const counts = Array(16).fill(0);
  const symbols = [...lengths.keys()].filter((it) => lengths[it] > 0).sort((a, b) => lengths[a] - lengths[b]);
  for (const symbol of symbols) counts[lengths[symbol]]++;
  return { counts, symbols };
}

/** @param {RegExp[]} kinds @param {number} byte */
const kindOf = (kinds, byte) => kinds.findLastIndex((it) => it.test(String.fromCharCode(byte))) + 1;
const LAST_KINDS = [/[\t\n\r]/, / /, /[!-~]/, /["']/, /%/, /[(<[{]/, /[)>\]}]/, /[,:;]/, /\./, /=/, /\d/, /[A-Z]/, /(?![AEIOU])[A-Z]/, /[a-z]/, /(?![aeiou])[a-z]/];
const BYTES = [...Array(256).keys()];
const UTF8_LAST = BYTES.map((it) => (it < 128 ? 4 * kindOf(LAST_KINDS, it) : (it < 192 ? 0 : 2) + (it & 1)));
const UTF8_BEFORE = BYTES.map((it) => (it < 224 ? kindOf([/[!-~]/, /[\dA-Z]/, /[a-z]/], it) : 2));
const SIGNED = BYTES.map((byte) => [1, 16, 64, 128, 192, 240, 255].filter((it) => it <= byte).length);
/** @type {((last: number, before: number) => number)[]} A literal's context, by mode (7.1). */
const CONTEXTS = [(it) => it & 63, (it) => it >> 2, (it, before) => UTF8_LAST[it] | UTF8_BEFORE[before], (it, before) => 8 * SIGNED[it] + SIGNED[before]];

class BitReader {
  /** @type {Uint8Array} */
  #bytes = new Uint8Array();
  #at = 0;

  /** @param {Uint8Array} bytes Only once input has been asked for. */
  refill(bytes) {
    [this.#bytes, this.#at] = [bytes, 0];
  }

  #bit() {
    return (this.#bytes[this.#at >> 3] >> (this.#at++ & 7)) & 1;
  }

  /** @param {number} count @returns {Steps<number>} */
  *bits(count) {
    let value = 0;
    for (let index = 0; index < count; index++) {
      while (this.#at === 8 * this.#bytes.length) yield "input";
      value |= this.#bit() << index;
    }
    return value;
  }

  /** @returns {Steps<void>} */
  *align() {
    check((yield* this.bits(-this.#at & 7)) === 0);
  }

  /** @param {Code} code @returns {Steps<number>} */
  *symbol({ counts, symbols }) {
    if (symbols.length === 1) return symbols[0];
    for (let length = 1, shorter = 0, rank = 0; ; shorter += counts[length], rank -= counts[length++]) {
      while (this.#at === 8 * this.#bytes.length) yield "input";
      rank = 2 * rank + this.#bit();
      if (rank < counts[length]) return symbols[shorter + rank];
    }
  }

  /** @param {Ranges[number]} range @returns {Steps<number>} */
  *within({ first, bits }) {
    return first + (yield* this.bits(bits));
  }

  /** @returns {Steps<number>} From 1 to 256 (9.2). */
  *count() {
    if (!(yield* this.bits(1))) return 1;
    const bits = yield* this.bits(3);
    return yield* this.within({ first: (1 << bits) + 1, bits });
  }

  /** @param {number} count @param {number} alphabet @returns {Steps<Code[]>} */
  *codes(count, alphabet) {
    const codes = [];
    while (codes.length < count) {
      const skipped = yield* this.bits(2);
      codes.push(codeOf(yield* skipped === 1 ? this.#simpleLengths(alphabet) : this.#complexLengths(alphabet, skipped)));
    }
    return codes;
  }

  /** 3.4. @param {number} alphabet @returns {Steps<number[]>} */
  *#simpleLengths(alphabet) {
    const [count, symbols, lengths] = [(yield* this.bits(2)) + 1, /** @type {number[]} */ ([]), Array(alphabet).fill(0)];
    while (symbols.length < count) symbols.push(yield* this.bits(32 - Math.clz32(alphabet - 1)));
    const shape = [[1], [1, 1], [1, 2, 2], [2, 2, 2, 2], [1, 2, 3, 3]][count - 1 + (count === 4 ? yield* this.bits(1) : 0)];
    for (const [index, symbol] of symbols.entries()) {
      check(lengths[symbol] === 0);
      lengths[symbol] = shape[index];
    }
    return lengths;
  }

  /** 3.5. @param {number} alphabet @param {number} skipped @returns {Steps<number[]>} */
  *#complexLengths(alphabet, skipped) {
    const ownLengths = Array(LENGTH_ORDER.length).fill(0);
    let space = 32;
    for (const symbol of LENGTH_ORDER.slice(skipped)) {
      ownLengths[symbol] = yield* this.symbol(LENGTH_CODE);
      if (ownLengths[symbol] > 0 && (space -= 32 >> ownLengths[symbol]) <= 0) break;
    }
    const code = codeOf(ownLengths);
    check(space === 0 || code.symbols.length === 1);

    const lengths = [];
    let [lastLength, lastSymbol, run] = [8, 0, 0];
    for (space = 1 << 15; space > 0; ) {
      const symbol = yield* this.symbol(code);
      let [length, count] = [symbol, 1];
      if (symbol >= 16) {
        const [bits, before] = [symbol - 14, symbol === lastSymbol ? run : 0];
        run = (before && (before - 2) << bits) + 3 + (yield* this.bits(bits));
        [length, count] = [symbol === 16 ? lastLength : 0, run - before];
      }
      check(lengths.length + count <= alphabet);
      lengths.push(...Array(count).fill(length));
      if (length > 0) [lastLength, space] = [length, space - (count << (15 - length))];
      lastSymbol = symbol;
    }
    check(space === 0);
    return lengths;
  }

  /** 7.3. @param {number} size @returns {Steps<{trees: number, map: Uint8Array}>} */
  *contextMap(size) {
    const [trees, map] = [yield* this.count(), new Uint8Array(size)];
    if (trees === 1) return { trees, map };
    const runsMax = (yield* this.bits(1)) && (yield* this.bits(4)) + 1;
    const [code] = yield* this.codes(1, trees + runsMax);
    for (let at = 0; at < size; check(at <= size)) {
      const symbol = yield* this.symbol(code);
      if (symbol > runsMax) map[at++] = symbol - runsMax;
      else at += yield* this.within({ first: 1 << symbol, bits: symbol });
    }
    if (!(yield* this.bits(1))) return { trees, map };
    const recent = [...BYTES];
    return { trees, map: map.map((it) => (recent.unshift(...recent.splice(it, 1)), recent[0])) };
  }
}

/** The type of the present block of literals, of commands or of distances (6). */
class Blocks {
  types = 1;
  type = 0;
  left = Infinity;
  #lastType = 1;
  /** @type {Code[]} For types and for lengths. */
  #codes = [];

  /** @param {BitReader} input @returns {Steps<Blocks>} */
  *begin(input) {
    this.types = yield* input.count();
    if (this.types === 1) return this;
    this.#codes = [...(yield* input.codes(1, this.types + 2)), ...(yield* input.codes(1, BLOCKS.length))];
    this.left = yield* input.within(BLOCKS[yield* input.symbol(this.#codes[1])]);
    return this;
  }

  /** @param {BitReader} input @returns {Steps<void>} It also counts the new block's first item. */
  *change(input) {
    const symbol = yield* input.symbol(this.#codes[0]);
    [this.#lastType, this.type] = [this.type, [this.#lastType, (this.type + 1) % this.types][symbol] ?? symbol - 2];
    this.left = (yield* input.within(BLOCKS[yield* input.symbol(this.#codes[1])])) - 1;
  }
}

class Decoder {
  input = new BitReader();
  /** @type {Dictionary | undefined} */
  dictionary;
  #ring = new Uint8Array();
  #windowBytes = 0;
  #written = 0;
  #taken = 0;
  #distances = [4, 11, 15, 16];

  /** What has been decoded since the last call. */
  take() {
    return new Uint8Array(this.#written - this.#taken).map(() => this.#back(this.#written - this.#taken++));
  }

  /** 9. @returns {Steps<void>} */
  *run() {
    const { input } = this;
    let windowBits = 16;
    if (yield* input.bits(1)) {
      const large = yield* input.bits(3);
      windowBits = large ? 17 + large : 8 + ((yield* input.bits(3)) || 9);
    }
    check(windowBits >= 10);
    [this.#ring, this.#windowBytes] = [new Uint8Array(Math.max(1 << windowBits, PIECE_BYTES)), (1 << windowBits) - 16];
    for (let isLast = 0; !isLast; ) {
      isLast = yield* input.bits(1);
      if (isLast && (yield* input.bits(1))) break;
      const nibbles = 4 + (yield* input.bits(2));
      if (nibbles === 7) {
        yield* this.#skipMetadata();
        continue;
      }
      const end = this.#written + (yield* input.bits(4 * nibbles)) + 1;
      if (isLast || !(yield* input.bits(1))) yield* this.#decodeUntil(end);
      else yield* input.align();
      while (this.#written < end) if (this.#put(yield* input.bits(8))) yield "room";
    }
    yield* input.align();
  }

  /** @param {number} distance */
  #back(distance) {
    return this.#ring[(this.#written - distance) & (this.#ring.length - 1)];
  }

  /** @param {number} byte @returns {boolean} Whether the output must be taken now. */
  #put(byte) {
    this.#ring[this.#written++ & (this.#ring.length - 1)] = byte;
    return this.#written - this.#taken === PIECE_BYTES;
  }

  /** @returns {Steps<void>} */
  *#skipMetadata() {
    check(!(yield* this.input.bits(1)));
    const bytes = yield* this.input.bits(2);
    const length = bytes && (yield* this.input.bits(8 * bytes)) + 1;
    yield* this.input.align();
    for (let index = 0; index < length; index++) yield* this.input.bits(8);
  }

  /** One compressed meta-block (9.2, 9.3). @param {number} end @returns {Steps<void>} */
  *#decodeUntil(end) {
    const { input } = this;
    const [literals, commands, distances] = [yield* new Blocks().begin(input), yield* new Blocks().begin(input), yield* new Blocks().begin(input)];
    const postfix = yield* input.bits(2);
    const direct = (yield* input.bits(4)) << postfix;
    const contexts = [];
    while (contexts.length < literals.types) contexts.push(CONTEXTS[yield* input.bits(2)]);
    const [forLiterals, forDistances] = [yield* input.contextMap(64 * literals.types), yield* input.contextMap(4 * distances.types)];
    const literalCodes = yield* input.codes(forLiterals.trees, 256);
    const commandCodes = yield* input.codes(commands.types, 704);
    const distanceCodes = yield* input.codes(forDistances.trees, 16 + direct + (48 << postfix));

    while (this.#written < end) {
      if (commands.left-- === 0) yield* commands.change(input);
      const command = yield* input.symbol(commandCodes[commands.type]);
      const inserted = yield* input.within(INSERTS[INSERT_CELLS[command >> 6] + ((command >> 3) & 7)]);
      const copied = yield* input.within(COPIES[COPY_CELLS[command >> 6] + (command & 7)]);
      check(this.#written + inserted <= end);
      for (let index = 0; index < inserted; index++) {
        if (literals.left-- === 0) yield* literals.change(input);
        const context = 64 * literals.type + contexts[literals.type](this.#back(1), this.#back(2));
        if (this.#put(yield* input.symbol(literalCodes[forLiterals.map[context]]))) yield "room";
      }
      if (this.#written === end) return;
      let symbol = 0;
      if (command >= 128) {
        if (distances.left-- === 0) yield* distances.change(input);
        symbol = yield* input.symbol(distanceCodes[forDistances.map[4 * distances.type + Math.min(copied - 2, 3)]]);
      }
      const distance = yield* this.#distance(symbol, direct, postfix);
      const reach = Math.min(this.#written, this.#windowBytes);
      if (distance > reach && !this.dictionary) yield "dictionary";
      const word = distance > reach ? wordOf(this.dictionary, copied, distance - reach - 1) : undefined;
      const length = word?.length ?? copied;
      check(distance > 0 && this.#written + length <= end && (length > 0 || symbol >= 16 + direct));
      if (!word && symbol > 0) this.#distances = [distance, ...this.#distances.slice(0, 3)];
      for (let index = 0; index < length; index++) if (this.#put(word ? word[index] : this.#back(distance))) yield "room";
    }
  }

  /** 4. @param {number} symbol @param {number} direct @param {number} postfix @returns {Steps<number>} */
  *#distance(symbol, direct, postfix) {
    if (symbol < 4) return this.#distances[symbol];
    if (symbol < 16) return this.#distances[symbol < 10 ? 0 : 1] + [-1, 1, -2, 2, -3, 3][(symbol - 4) % 6];
    if (symbol < 16 + direct) return symbol - 15;
    const [high, low] = [(symbol - direct - 16) >> postfix, (symbol - direct - 16) % (1 << postfix)];
    const bits = 1 + (high >> 1);
    const offset = yield* this.input.within({ first: ((2 + (high & 1)) << bits) - 4, bits });
    return (offset << postfix) + low + direct + 1;
  }
}

/** 8. @param {Dictionary} dictionary @param {number} length @param {number} id @returns {number[]} */
function wordOf({ words, sizeBits, transforms }, length, id) {
  check(sizeBits[length] > 0 && id >> sizeBits[length] < transforms.length);
  const [prefix, kind, suffix] = transforms[id >> sizeBits[length]];
  const shorterBytes = sizeBits.slice(0, length).reduce((sum, bits, each) => sum + (bits && each << bits), 0);
  const start = shorterBytes + length * (id % (1 << sizeBits[length]));
  /** @param {string} text */
  const bytesOf = (text) => Array.from(text, (it) => it.charCodeAt(0));
  const word = bytesOf(words.slice(start, start + length)).slice(Math.max(kind - UPPER_ALL, 0), kind > 0 && kind <= OMIT_LAST_9 ? -kind : length);
  for (let at = 0; kind === UPPER_ALL ? at < length : kind === UPPER_FIRST && at === 0; at++) {
    const following = word[at] < 192 ? 0 : word[at] < 224 ? 1 : 2;
    if (following === 0 && (word[at] < 97 || word[at] > 122)) continue;
    at += following;
    if (at < length) word[at] ^= following === 2 ? 5 : 32;
  }
  return [...bytesOf(prefix), ...word, ...bytesOf(suffix)];
}

/**
 * @param {() => Promise<Dictionary>} loadDictionary It is called only if the answer refers to that.
 * @returns {ReadableWritablePair<Uint8Array, Uint8Array>}
 */
export function brotliDecoder(loadDictionary) {
  const [{ readable, writable }, decoder] = [new TransformStream(), new Decoder()];
  const [source, steps] = [readable.getReader(), decoder.run()];
  /** @param {ReadableStreamDefaultController<Uint8Array>} output */
  async function pull(output) {
    let piece = new Uint8Array();
    while (piece.length === 0 && !step.done) {
      if (step.value === "dictionary") decoder.dictionary = await loadDictionary();
      if (step.value === "input") {
        const { value } = await source.read();
        check(value);
        decoder.input.refill(value);
      }
      step = steps.next();
      piece = decoder.take();
    }
    if (piece.length > 0) return output.enqueue(piece);
    // As browsers do, it ignores what follows the end, but not a body that is cut short.
    while (!(await source.read()).done);
    output.close();
  }
  let step = steps.next();
  const stream = new ReadableStream({
    pull: (output) => pull(output).catch((error) => source.cancel(error).then(() => Promise.reject(error))),
    cancel: (reason) => source.cancel(reason),
  });
  return { writable, readable: stream };
}
