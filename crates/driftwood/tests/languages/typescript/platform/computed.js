// What compiled code computes, on generated inputs whose sizes lie around those of its blocks and its calls.

import crypto from "node:crypto";
import zlib from "node:zlib";

import pako from "pako";

import { digest, probeEach, randomChoices } from "./probes.js";

const pick = randomChoices();
const [SMALL, LARGE] = [[0, 1, 15, 16, 17, 55, 56, 63, 64, 65, 111, 112, 127, 128, 129, 136, 137, 1000], [16384, 32769, 65536, 131071, 131072, 131073, 400_000]];
const HASHES = ["md5", "ripemd160", "sha1", "sha224", "sha256", "sha384", "sha512", "sha3-256", "sha3-384", "sha3-512"];
const ENCODINGS = ["utf8", "utf16le", "latin1", "ascii", "hex", "base64", "base64url"];

const NOISE = Buffer.concat(Array.from({ length: 7000 }, (_, seed) => crypto.createHash("sha512").update(`${seed}`).digest()));
const noise = (size) => NOISE.subarray(pick(SMALL)).subarray(0, size);
const textOf = (size, letters) => Array.from({ length: size }, () => pick(letters)).join("");
const times = (count, observe) => digest(JSON.stringify(Array.from({ length: count }, observe)));
const complaint = (error) => [error.code, error.errno, error.errno && error.message];

function outcome(work) {
  try {
    const result = work();
    return result instanceof Uint8Array ? digest(result) : result;
  } catch (error) {
    return typeof error === "string" ? error : complaint(error);
  }
}

function inPieces(hash, bytes) {
  for (let at = 0, size; at < bytes.length; at += size) hash.update(bytes.subarray(at, at + (size = pick([...SMALL, ...LARGE]))));
  return hash;
}

for (const name of HASHES) {
  probeEach(name, {
    digests: () => digest([...SMALL, ...LARGE].map((size) => inPieces(crypto.createHash(name), noise(size)).copy().digest("hex")).join()),
    keyed: () => digest([...SMALL, 400_000].map((size) => inPieces(crypto.createHmac(name, noise(size)), noise(pick(SMALL))).digest("hex")).join()),
    stretched: () => digest([1, 2, 1025, 1026, 2500].map((rounds) => crypto.pbkdf2Sync(noise(pick(SMALL)), noise(pick(SMALL)), rounds, pick([1, 32, 70]), name).toString("hex")).join()),
    expanded: () => times(8, () => digest(Buffer.from(crypto.hkdfSync(name, noise(pick(SMALL) + 1), noise(pick(SMALL)), noise(pick(SMALL)), pick(SMALL) + 1)))),
  });
}

async function ciphered(name, parameters) {
  const results = [];
  for (const size of [...SMALL, ...LARGE]) {
    const [key, how] = [await crypto.subtle.importKey("raw", noise(pick([16, 24, 32])), name, false, ["encrypt", "decrypt"]), { name, ...parameters() }];
    const sealed = Buffer.from(await crypto.subtle.encrypt(how, key, noise(size)).catch(({ name }) => name));
    for (const bytes of [sealed, sealed.subarray(1), sealed.subarray(0, 16), noise(sealed.length)]) {
      results.push(digest(bytes), digest(Buffer.from(await crypto.subtle.decrypt(how, key, bytes).catch(({ name }) => name))));
    }
  }
  return digest(results.join());
}

probeEach("AES", {
  GCM: () => ciphered("AES-GCM", () => ({ iv: noise(pick([12, 12, 13, 16, 100])), additionalData: noise(pick([...SMALL, 140_000])), tagLength: pick([32, 96, 128]) })),
  CBC: () => ciphered("AES-CBC", () => ({ iv: noise(pick([16, 16, 16, 15])) })),
  CTR: () => ciphered("AES-CTR", () => ({ counter: pick([noise(16), Buffer.alloc(16, 255), noise(12)]), length: pick([4, 17, 64, 127, 128]) })),
});

const OFFSETS = [undefined, null, NaN, "3", 0, 1, 2.5, -1, -3, 7, 39, 40, -41, 1e10, -Infinity];
const FINDS = ["indexOf", "lastIndexOf", "includes"];

probeEach("Buffer", {
  "short searches": () =>
    times(3000, () => {
      const [haystack, text] = [Buffer.from(textOf(pick([0, 1, 5, 40]), "ab6é")), textOf(pick([0, 1, 1, 2, 3]), "ab6é")];
      const needle = pick([text, text, Buffer.from(text), new Uint8Array(Buffer.from(text)), 97, 353.5, -159, {}]);
      return outcome(() => haystack[pick(FINDS)](needle, ...pick([[], [pick(OFFSETS)], [pick(OFFSETS), pick(["utf8", "latin1", "hex", "other"])], ["latin1"]])));
    }),
  "searches in UTF-16": () =>
    times(500, () => Buffer.from(textOf(20, "a\u6100\u6161"), "utf16le")[pick(FINDS)](textOf(pick([1, 2, 3]), "a\u6100\u6161"), pick([undefined, 0, 1, 6, 7, -3]), "utf16le")),
  "long searches": () =>
    times(300, () => {
      const at = pick([0, 500, 2560, 10_752, 43_520, 174_592, 300_000]) + pick([0, 1, 2, 3, 11, 12, 13]);
      const needle = Buffer.from(NOISE.subarray(at, at + pick([1, 2, 3, 1024, 1025, 140_000])));
      needle[needle.length - 1] ^= pick([0, 0, 1]);
      return NOISE[pick(FINDS)](needle, pick([undefined, at, at + 1, at - 1, at + 513]));
    }),
  compared: () =>
    times(300, () => {
      const one = noise(pick([...SMALL, ...LARGE]));
      const other = Buffer.from(one.subarray(pick([0, 0, 0, 1]), one.length - pick([0, 0, 1])));
      other[pick([0, other.length - 1, 131072, -1])] ^= 0x80;
      return [one.equals(other), Buffer.compare(one, new Uint8Array(other)), one.compare(other), outcome(() => one.compare(other, 0, 1, 0, 1)), outcome(() => one.equals("a"))];
    }),
  filled: () =>
    times(500, () => {
      const filling = pick(["", "a", "é", "aé🌊", "6162", 353, true, noise(3), noise(100)]);
      return outcome(() => Buffer.alloc(pick([9, 64, 70_001]), 1).fill(filling, ...pick([[], [3], [2, 9], [5, 2], [2, 7, "latin1"], ["utf16le"], [1, "utf16le"], [0, 1e6]])));
    }),
  encoded: () =>
    ENCODINGS.map((encoding) =>
      times(300, () => {
        const text = textOf(pick([0, 1, 2, 3, 4, 8, 30]), /^(hex|base)/.test(encoding) ? pick(["aF6", "aF6+/-_ \n", "aF6g*"]) : ["a", "\0", "é", "日", "🌊", "\ud83c", "\udf0a", "\ufffd", "\ufeff"]);
        const target = Buffer.alloc(12);
        return [Buffer.from(text, encoding).toString("hex"), target.write(text, pick([0, 1, 5]), encoding), target.toString("hex")];
      }),
    ),
  decoded: () => ENCODINGS.map((encoding) => digest(JSON.stringify([...SMALL, 32769].map((size) => noise(size).toString(encoding))))),
  "long texts": () => ["utf16le", "latin1"].map((encoding) => ["", "a"].map((first) => digest(Buffer.from(first + "🌊".repeat(70_000), encoding)))),
});

const PROSE = Buffer.from(textOf(8000, ["the ", "sea ", "wood ", "drifts\n", "é", "0123456789"]));
const plain = () => pick([noise(pick(SMALL)), PROSE.subarray(pick(SMALL), pick([1500, 9000])), Buffer.alloc(pick([100, 65536, 70_000]))]);
const PACKED = ["deflate", "deflateRaw", "gzip"].flatMap((name) => Array.from({ length: 10 }, () => [name, zlib[`${name}Sync`](plain(), { level: pick([1, 6, 9]), strategy: pick([0, 0, 2, 4]) })]));
const UNPACK = { deflate: "Inflate", deflateRaw: "InflateRaw", gzip: "Gunzip" };

function damaged(bytes) {
  const copy = Buffer.from(bytes);
  copy[pick([...SMALL, 2, 3, 10, 11, bytes.length - 2, bytes.length - 5])] ^= pick([1, 2, 4, 32, 255]);
  return pick([bytes, copy, copy, bytes.subarray(0, -pick([1, 5])), Buffer.concat([bytes, pick([bytes, Buffer.alloc(3), Buffer.from("junk")])])]);
}

function pushed(format, bytes) {
  const inflater = new pako.Inflate({ raw: format === "deflateRaw", chunkSize: pick([100, 16384, 200_000]) });
  for (let at = 0, size; at < bytes.length; at += size) inflater.push(bytes.subarray(at, at + (size = pick([1, 2, 50, 20_000]))), false);
  return [inflater.err, inflater.msg, inflater.strm.total_in, inflater.strm.avail_in, inflater.header.done, inflater.result && digest(inflater.result)];
}

probeEach("zlib", {
  deflated: () => PACKED.map(([, bytes]) => digest(bytes)),
  "inflated whole": () => times(600, (_, __, [format, bytes] = pick(PACKED)) => outcome(() => zlib[`${UNPACK[format].replace(/./, (it) => it.toLowerCase())}Sync`](damaged(bytes)))),
  async "inflated in turns"() {
    const streams = [...PACKED, ["gzip", zlib.gzipSync(NOISE, { level: 0 })]].map(([format, bytes]) => [zlib[`create${UNPACK[format]}`](), bytes]);
    const results = Promise.all(streams.map(async ([stream]) => digest(Buffer.concat(await stream.toArray()))));
    for (let at = 0, size = 1; at < 2 * NOISE.length; at += size, size *= 2) {
      for (const [stream, bytes] of streams) if (at < bytes.length) await new Promise((resolve) => stream.write(bytes.subarray(at, at + size), resolve));
    }
    for (const [stream] of streams) stream.end();
    return results;
  },
  dictionaries: () =>
    ["", "Raw"].flatMap((raw) =>
      [100, 32768, PROSE.length].map((size) => {
        const dictionary = PROSE.subarray(0, size);
        const bytes = zlib[`deflate${raw}Sync`](PROSE.subarray(0, 3000), { dictionary });
        return [{ dictionary }, { dictionary: noise(9) }, {}].map((options) => outcome(() => zlib[`inflate${raw}Sync`](bytes, options)));
      }),
    ),
  "by pako, whole": () => times(300, (_, __, [format, bytes] = pick(PACKED)) => outcome(() => pako.inflate(damaged(bytes), { raw: format === "deflateRaw" }))),
  "by pako, in pieces": () => times(300, (_, __, [format, bytes] = pick(PACKED)) => pushed(format, damaged(bytes))),
});
