// The client's decoder of brotli, with an anchor's dictionary, against Node's encoder and decoder.

import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import { readFileSync } from "node:fs";
import { brotliCompressSync, brotliDecompressSync, constants } from "node:zlib";
import { CLIENT, urlOf } from "./rig.mjs";

const { brotliDecoder } = await import(`${CLIENT}/brotli.js`);
const dictionary = await (await fetch(new URL("/driftwood-client/brotli.json", urlOf("probe")))).json();

async function decode(bytes, pieceBytes) {
  const pieces = Array.from({ length: Math.ceil(bytes.length / pieceBytes) }, (_, it) => bytes.subarray(it * pieceBytes, (it + 1) * pieceBytes));
  return Buffer.from(await new Response(ReadableStream.from(pieces).pipeThrough(brotliDecoder(async () => dictionary))).arrayBuffer());
}

const noise = createHash("shake128", { outputLength: 70_000 }).digest();
const text = readFileSync(`${CLIENT}/README.md`);
const words = Buffer.from(dictionary.words.slice(20_000, 60_000), "latin1");
const wave = Buffer.from(Int16Array.from({ length: 20_000 }, (_, it) => 99 * Math.sin(it) + (noise[it] & 7)).buffer);
const mixture = Buffer.concat([text, words, wave, Buffer.from(`${words}`.toUpperCase()), Buffer.alloc(150_000), readFileSync(`${CLIENT}/fetch.js`)]);
for (const plain of [Buffer.alloc(0), text, noise, wave, mixture]) {
  for (const [quality, window, mode] of [[0, 22, 0], [5, 10, 0], [9, 17, 1], [11, 16, 2], [11, 24, 0]]) {
    const params = { [constants.BROTLI_PARAM_QUALITY]: quality, [constants.BROTLI_PARAM_LGWIN]: window, [constants.BROTLI_PARAM_MODE]: mode };
    assert.ok(plain.equals(await decode(brotliCompressSync(plain, { params }), plain === text ? 1 : 4096)), `${plain.length} ${quality}`);
  }
}

// Damage gives an error, or the same bytes as from Node.
const coded = brotliCompressSync(Buffer.concat([words.subarray(0, 300), wave.subarray(0, 300)]));
await assert.rejects(decode(coded.subarray(0, -1), 4096), TypeError);
for (let at = 0; at < coded.length; at++) {
  const damaged = Buffer.from(coded);
  damaged[at] ^= 1 << (noise[at] & 7);
  const [ours, nodes] = await Promise.allSettled([decode(damaged, 4096), (async () => brotliDecompressSync(damaged))()]);
  assert.deepEqual(ours.value, nodes.value, `byte ${at}`);
}

// The dictionary is asked for until the window has passed, every anchor has refused, or the caller aborts.
const { fetch: realFetch, DecompressionStream: RealDecompression } = globalThis;
let replies = [];
Object.assign(globalThis, { fetch: async () => replies.shift()(), DecompressionStream: undefined });
const { browsersBrotli } = await import(`${CLIENT}/codings.js?scripted`);
function decodeWords(script, windowMs, signal = new AbortController().signal) {
  replies = script;
  const coded = ReadableStream.from([Buffer.from("1b1f00f825004298da82981f00", "hex")]);
  return new Response(coded.pipeThrough(browsersBrotli(["http://anchor"], windowMs, signal))).text();
}
const offline = () => Promise.reject(new TypeError("offline"));
const torn = () => new Response(new ReadableStream({ pull: (it) => it.error(new TypeError("cut")) }));
const status = (status) => () => new Response("", { status });
const whole = () => Response.json(dictionary);
const caller = new AbortController();
await assert.rejects(decodeWords([offline, whole], 0), TypeError);
await assert.rejects(decodeWords([status(404), whole], Infinity), TypeError);
await assert.rejects(decodeWords([() => (caller.abort(), offline()), whole], Infinity, caller.signal), { name: "AbortError" });
assert.equal((await decodeWords([offline, torn, status(503), whole], Infinity)).length, 32);
Object.assign(globalThis, { fetch: realFetch, DecompressionStream: RealDecompression });
