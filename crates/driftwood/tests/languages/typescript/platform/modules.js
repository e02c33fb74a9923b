// Node's built-in modules and globals.

import { deepEqual } from "node:assert";
import assert from "node:assert/strict";
import crypto from "node:crypto";
import { tracingChannel } from "node:diagnostics_channel";
import { lookup } from "node:dns";
import EventEmitter, { on, once, setMaxListeners } from "events";
import { writeSync } from "node:fs";
import fs from "node:fs/promises";
import { createRequire } from "node:module";
import { isIP } from "node:net";
import path from "node:path";
import querystring from "node:querystring";
import { createInterface } from "node:readline";
import { PassThrough, Readable, Writable } from "node:stream";
import { text } from "node:stream/consumers";
import { pipeline } from "node:stream/promises";
import { StringDecoder } from "node:string_decoder";
import { setTimeout as delay } from "node:timers/promises";
import { fileURLToPath, format, parse, pathToFileURL } from "node:url";
import util from "node:util";
import zlib from "node:zlib";

import { probe, sleep } from "./probes.js";

const failure = (work) => (async () => work())().then(() => "none", (error) => error.code ?? error.name);

probe("assert", () => Promise.all([failure(() => assert.deepEqual({ a: [1] }, { a: [1] })), failure(() => assert.equal(1, "1"))]));
probe("Buffer", () =>
  ["utf8", "base64", "base64url", "hex", "latin1", "utf16le"].map((encoding) => {
    const encoded = Buffer.from("naïve 🌊?>>~").toString(encoding, 1);
    return [encoded, Buffer.byteLength(encoded, encoding), Buffer.from(encoded, encoding).toString()];
  }),
);
probe("hashes", () => [
  ["md5", "sha1", "SHA-256", "sha512", "sha3-256"].map((name) => crypto.createHash(name).update("a").update("62", "hex").digest("base64url")),
  crypto.createHmac("sha256", "key").update("text").digest("hex"),
  crypto.pbkdf2Sync("word", "salt", 3, 8, "sha1").toString("hex"),
  crypto.scryptSync("word", "salt", 8, { N: 16 }).toString("hex"),
]);
probe("random", () => [crypto.randomBytes(70_000).length, crypto.randomUUID().length, crypto.randomInt(4, 5)]);
probe("diagnostics", async () => {
  const [channel, phases] = [tracingChannel("probe"), []];
  const note = (_, name) => phases.push(name);
  channel.subscribe({ start: note, end: note, asyncStart: note, asyncEnd: note, error: note });
  return [await failure(() => channel.tracePromise(() => Promise.reject(new RangeError()))), phases];
});
probe("events", async () => {
  const emitter = new EventEmitter();
  setMaxListeners(5, emitter, new AbortController().signal);
  setTimeout(() => emitter.emit("a", 1, 2) && emitter.emit("error", new TypeError()));
  const all = on(emitter, "a");
  return [await once(emitter, "a"), (await all.next()).value, await failure(() => all.next()), emitter.listenerCount("a")];
});
probe("files", async () => {
  const dir = await fs.mkdtemp("/tmp/probe");
  await fs.writeFile(`${dir}/a`, "one");
  await fs.appendFile(`${dir}/a`, " two");
  const seen = [await fs.readFile(`${dir}/a`, "utf8"), await fs.readdir(dir)];
  await fs.rm(dir, { recursive: true });
  return [...seen, await failure(() => fs.stat(dir))];
});
probe("loading", async () => [
  createRequire(import.meta.url)("node:path") === path,
  (await import(["node", "path"].join(":"))).default === path,
  await failure(() => createRequire(import.meta.url)("absent")),
]);
probe("addresses", () => ["1.2.3.4", "1.2.3.", "256.1.1.1", "::1", "1::2::3"].map(isIP));
probe("lookup", () => util.promisify(lookup)("10.0.0.1", { all: true }));
probe("paths", () => [path.join("/a", "../b", "c\\d"), path.relative("/a/b", "/a/c"), path.parse("/a/b.tar.gz")]);
probe("URLs", () => [parse("http://a:1/b?c=d", true).query, fileURLToPath(pathToFileURL("/a b")), querystring.stringify({ a: [1, "é"] })]);
probe("lines", async () => {
  const lines = [];
  for await (const line of createInterface({ input: Readable.from(["a\r", "\nb\n\nc"]) })) lines.push(line);
  return lines;
});
probe("streams", async () => {
  const output = new PassThrough();
  Readable.toWeb(Readable.fromWeb(new Response("both ways").body)).pipeTo(Writable.toWeb(output));
  return text(output);
});
probe("aborted pipe", () => {
  const signal = AbortSignal.timeout(1);
  return Promise.all([failure(() => new ReadableStream().pipeTo(new WritableStream(), { signal })), sleep(5)]);
});
probe("timers", async () => {
  const fired = [];
  clearTimeout(Number(setTimeout(() => fired.push("cleared"))));
  const forever = setInterval(() => {}, 1e6).unref();
  await util.promisify(setTimeout)(2);
  return [fired, forever.hasRef(), await delay(1, "value"), await failure(() => delay(1e6, 0, { signal: AbortSignal.abort() }))];
});
probe("util", () => [
  util.format("%s is %d:", "it", 4, { a: new Map([[1, [new Set("b")]]]), bytes: Buffer.from("a") }),
  util.isDeepStrictEqual(new Set([{}]), new Set([{}])),
  util.types.isPromise(sleep(0)),
]);
probe("deep equality", () => {
  const form = (value) => [new FormData()].map((it) => (it.append("a", value), it));
  const makers = [
    (value) => new Error("a", { cause: value }),
    (value) => new AggregateError([value]),
    (value) => new DOMException(value),
    (value) => new Blob([value]),
    (value) => new Blob([], { type: value }),
    (value) => new URL(`http://${value}`),
    (value) => Object.assign(/a/g, { lastIndex: value.length }),
    (value) => new DataView(new TextEncoder().encode(value).buffer),
    form,
  ];
  const verdicts = (make) => ["a", "bb"].map((value) => util.isDeepStrictEqual({ inner: make("a") }, { inner: make(value) }));
  return Promise.all([makers.map(verdicts), failure(() => assert.deepEqual(makers[0](1), makers[0](2)))]);
});
probe("lengths of malformed text", () =>
  ["hex", "base64", "base64url"].map((encoding) => ["", "=", "==", "zzz", "a a a=", "aaa==", "a==="].map((text) => Buffer.byteLength(text, encoding))),
);
probe("zlib's finishFlush", async () => {
  const options = { finishFlush: zlib.constants.Z_SYNC_FLUSH };
  const unfinished = zlib.deflateRawSync("text", options);
  const streamed = await text(Readable.from([unfinished]).pipe(zlib.createInflateRaw(options)));
  return [unfinished.toString("hex"), zlib.inflateRawSync(unfinished, options).toString(), streamed];
});
probe("zlib's classes, as archivers use them", async () => {
  const gzip = new zlib.Gzip();
  gzip._handle.close = () => {};
  const packed = gzip._processChunk(Buffer.from("at once"), zlib.constants.Z_FINISH);
  const derived = new (class extends zlib.DeflateRaw {})().end("derived");
  return [zlib.gunzipSync(packed).toString(), await text(derived.pipe(zlib.createInflateRaw())), derived.bytesWritten];
});
probe("paths of Windows", () => [path.win32.parse("c:\\a\\b.txt"), path.win32.normalize("a/../b/c"), path.win32.isAbsolute("//host/a")]);
probe("SharedArrayBuffer, as webidl-conversions uses it", async () => {
  const { get } = Object.getOwnPropertyDescriptor(SharedArrayBuffer.prototype, "byteLength");
  return [get.call(new Uint8Array(new SharedArrayBuffer(3)).buffer), (await failure(() => get.call(new ArrayBuffer(3)))) !== "none"];
});
probe("zlib", async () => {
  const output = new PassThrough();
  await pipeline(Readable.from(["in ", "pieces"]), zlib.createGzip(), zlib.createGunzip(), output);
  const whole = await util.promisify(zlib.deflate)("whole");
  const brotli = zlib.brotliDecompressSync(Buffer.from("iwKAYnJvdGxpAw==", "base64"));
  const cut = await failure(() => zlib.inflateSync(whole.subarray(0, 6)));
  return [await text(output), zlib.inflateSync(whole).toString(), brotli.toString(), cut !== "none"];
});
probe("lines that come before the first is asked for", async () => {
  const input = new PassThrough();
  const reader = createInterface({ input });
  const lines = reader[Symbol.asyncIterator]();
  input.end("one\ntwo\n");
  await once(reader, "close");
  return [await lines.next(), await lines.next(), await lines.next()];
});
probe("listeners that have been served or ended are gone", async () => {
  const emitter = new EventEmitter();
  const first = once(emitter, "first");
  emitter.emit("first", 1);
  const [unread, waiting] = [on(emitter, "unread"), on(emitter, "waiting")];
  const next = waiting.next();
  unread.return();
  waiting.return();
  return [emitter.eventNames(), await first, await Promise.race([next, sleep(0).then(() => "still waiting")])];
});
probe("errors that are monitored or captured", async () => {
  const [emitter, seen] = [new EventEmitter({ captureRejections: true }), []];
  const fail = async (value) => Promise.reject(value);
  emitter.on(EventEmitter.errorMonitor, (error) => seen.push(["monitored", error]));
  emitter.on("error", (error) => seen.push(["handled", error]));
  emitter.on("event", fail).once("event", () => seen.push("once"));
  seen.push(emitter.listenerCount("event", fail), emitter.emit("event", "why"), emitter.listenerCount("event"));
  await sleep(0);
  return seen;
});
probe("bytes that are not UTF-8, beside ones that are", () => {
  const inPieces = (...pieces) => {
    const decoder = new StringDecoder();
    return [...pieces.map((hex) => decoder.write(Buffer.from(hex, "hex"))), decoder.end()].join("|");
  };
  return [[...new URLSearchParams("a=%20%ff%e2%82%ac")], new URLSearchParams("b=%EF%BB%BF%ff").get("b"), inPieces("f499"), inPieces("61f09f", "", "99", "82e2", "82")];
});
probe("writing into a Buffer", () =>
  [
    (bytes) => bytes.write("é", 1, undefined, "utf16le"),
    (bytes) => bytes.write("a€", 1, "utf16le"),
    (bytes) => bytes.write("6162", undefined, undefined, "hex"),
    (bytes) => bytes.write("6162", "hex"),
    (bytes) => bytes.write("€€"),
    (bytes) => bytes.write("a€", 0, 3),
    (bytes) => bytes.writeInt8(-1.5),
    (bytes) => bytes.writeInt32BE(-1.5),
    (bytes) => bytes.writeIntLE(-256.5, 0, 3),
    (bytes) => bytes.writeFloatBE(2 ** 24 + 1),
    (bytes) => Buffer.from("abc").copy(bytes, 0, 2, 0),
  ].map((write, _, __, bytes = Buffer.alloc(4)) => [write(bytes), bytes.toString("hex")]),
);
probe("URLs as text", () => [pathToFileURL("/a b ").href, format(new URL("http://xn--a.b:c@xn--bcher-kva.de:81/xn--a"), { unicode: true })]);
probe("stdout", () => [process.stdout.write("half a line, "), writeSync(1, "by descriptor, ")]);

// Other files have these names too, so the bundler changes them.
function described() {}
class BODIES {
  static self = BODIES;
}
const echo = async () => await 1;

probe("names", () => {
  const kept = async () => await 1;
  const { byDefault = () => {} } = {};
  function inner() {}
  const { member } = { member: async () => await 1 };
  const { field } = new (class { field = () => {}; })();
  return [described, BODIES, echo, kept, byDefault, inner, member, field, AbortSignal, Blob, Headers, ReadableStream, Request, Response, URL].map(({ name }) => name);
});

probe("NaN is loosely itself", () => deepEqual([NaN], [NaN]));

probe("a decoder starts afresh once it has thrown", () => {
  const decoder = new TextDecoder("utf-8", { fatal: true });
  assert.throws(() => decoder.decode(Uint8Array.of(97, 255)));
  return [decoder.decode(Uint8Array.of(239, 187, 191, 97)).length, decoder.decode()];
});
