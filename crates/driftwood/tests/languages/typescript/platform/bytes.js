// Each place where data goes in as one kind of thing and comes out as another.

import { createHash, createHmac } from "node:crypto";
import fs from "node:fs";
import { format } from "node:path";
import { Readable } from "node:stream";
import { buffer, text } from "node:stream/consumers";
import { StringDecoder } from "node:string_decoder";
import zlib from "node:zlib";

import { probe, probeEach, sleep, streamOf } from "./probes.js";

const hex = (data) => Buffer.from(data).toString("hex");
const attempt = (work) => (async () => work())().catch(() => "thrown");
const singly = (bytes) => [...bytes].map((byte) => Buffer.of(byte));

const DATA = {
  string: () => "é",
  bytes: () => new Uint8Array([0, 104, 105]).subarray(1),
  floats: () => new Float32Array([0, 1.5, -2]).subarray(1),
  view: () => new DataView(new Uint8Array([0, 104, 105]).buffer, 1),
  object: () => ({}),
  number: () => 5,
};

async function saved(write) {
  const path = `${process.env.SCRATCH}/saved`;
  fs.rmSync(path, { force: true });
  await write(path);
  return fs.readFileSync(path, "hex");
}

async function opened(path, use) {
  const file = await fs.promises.open(path, "w");
  await attempt(() => use(file));
  await file.close();
}

const USES = {
  StringDecoder: (data) => new StringDecoder().write(data),
  "StringDecoder in hex": (data) => new StringDecoder("hex").end(data),
  gzip: (data) => hex(zlib.gunzipSync(zlib.gzipSync(data))),
  hash: (data) => createHash("md5").update(data).digest("hex"),
  writeFileSync: (data) => saved((path) => fs.writeFileSync(path, data)),
  appendFileSync: (data) => saved((path) => fs.appendFileSync(path, data)),
  writeFile: (data) => saved((path) => fs.promises.writeFile(path, data)),
  "writeFile in pieces": (data) => saved((path) => fs.promises.writeFile(path, [data, data])),
  writeSync: (data) => saved((path) => opened(path, ({ fd }) => fs.writeSync(fd, data))),
  "a handle's write": (data) => saved((path) => opened(path, (file) => file.write(data))),
  "a handle's writeFile": (data) => saved((path) => opened(path, (file) => file.writeFile(data))),
  "consumed as text": (data) => text(streamOf(data)),
  "consumed as a buffer": async (data) => hex(await buffer(streamOf(data))),
};
for (const [name, use] of Object.entries(USES)) {
  probeEach("data", {
    async [name]() {
      const results = [];
      for (const make of Object.values(DATA)) results.push(await attempt(() => use(make())));
      return results;
    },
  });
}

const ENCODINGS = ["utf8", "utf16le", "latin1", "ascii", "hex", "base64", "base64url"];
const ODD_BYTES = Buffer.from("efbbbf61f09f8c8ae9ff00d8fbf0c3", "hex");

probeEach("text", {
  "decoded singly": () =>
    ENCODINGS.map((encoding) => {
      const decoder = new StringDecoder(encoding);
      return [1, 2].map(() => singly(ODD_BYTES).map((byte) => decoder.write(byte)).join("") + decoder.end());
    }),
  decoded: () => ENCODINGS.map((encoding) => ODD_BYTES.toString(encoding)),
  encoded: () => ENCODINGS.map((encoding) => ["é🌊\ud800", "6g61", "YQ==YQ==", "a-_b +/", "616"].map((text) => hex(Buffer.from(text, encoding)))),
  written: () => ENCODINGS.map((encoding) => ["aé🌊", "6g61", "a-_b"].map((text) => [Buffer.alloc(4)].map((to) => [to.write(text, encoding), hex(to)]))),
  filled: () => hex(Buffer.alloc(4).fill(new Uint16Array([0x102]))),
  searched: () => ["indexOf", "lastIndexOf"].map((find) => [[""], ["", -1], [new Uint8Array([98])]].map((args) => Buffer.from("abc")[find](...args))),
  digests: () => [hex(createHash("md5").digest(null)), createHmac("sha1", "6162", { encoding: "hex" }).digest("hex")],
  "file name": () => [format({ name: "a", ext: "b" }), format({ name: "a", ext: ".b" }), format({ name: "a" })],
  "divided pair": async () => hex(await buffer(streamOf("a\ud83d", "", "\ude00\ud83d", "b\ud83d").pipeThrough(new TextEncoderStream()))),
  "saved stream": () => saved((path) => fs.promises.writeFile(path, new Response("body").body)),
  "saved Readable": () => saved((path) => fs.promises.writeFile(path, Readable.from(["61", "62"]), "hex")),
});

const MEMBERS = Buffer.concat([zlib.gzipSync("one,"), zlib.gzipSync(""), zlib.gzipSync("two")]);
const gunzip = (pieces) => text(Readable.from(pieces).pipe(zlib.createGunzip()));
const decompress = (format, ...pieces) => text(streamOf(...pieces).pipeThrough(new DecompressionStream(format)));

probeEach("compression", {
  members: () => Promise.all([gunzip([MEMBERS]), gunzip(singly(MEMBERS)), gunzip([MEMBERS, MEMBERS]), decompress("gzip", ...singly(MEMBERS))]),
  padded: () => gunzip([MEMBERS, Buffer.alloc(2), Buffer.alloc(2)]),
  "cut member": () => gunzip([MEMBERS, MEMBERS.subarray(0, 15)]),
  "cut stream": () => decompress("gzip", MEMBERS.subarray(0, 15)),
  "empty stream": () => decompress("gzip"),
  damaged: () => decompress("gzip", MEMBERS.with(18, 0)),
  "another format": () => Promise.all([attempt(() => zlib.gunzipSync(zlib.deflateSync("a"))), attempt(() => zlib.inflateSync(MEMBERS))]),
  "either format": () => [MEMBERS, zlib.deflateSync("a")].map((bytes) => `${zlib.unzipSync(bytes)}`),
  "flushed at each write": () => new Promise((resolve) => zlib.createDeflateRaw({ flush: 2 }).once("data", (bytes) => resolve(hex(bytes))).write("a")),
  "cut brotli": () => zlib.brotliDecompressSync(Buffer.from("iwKAYnJvdGxpAw==", "base64").subarray(0, 6)),
  "both ways": () =>
    Promise.all(
      ["gzip", "deflate", "deflate-raw"].map(async (format) => {
        const packed = await buffer(new Blob(["é".repeat(70_000)]).stream().pipeThrough(new CompressionStream(format)));
        return (await decompress(format, packed)) === "é".repeat(70_000);
      }),
    ),
});

// An error of the engine's own that nobody could handle would make the whole run fail.
const failing = () => new ReadableStream({ pull: (output) => output.error(new Error()) });

probeEach("stream", {
  "fails through a transform": () => text(failing().pipeThrough(new TransformStream())),
  "fails in a pipe": () => failing().pipeTo(new WritableStream()),
  "fails in a tee": () => Promise.all(failing().tee().map(text)),
  "transform fails": () => text(streamOf("a").pipeThrough(new TransformStream({ transform: () => null.field }))),
  "flush fails": () => text(streamOf("a").pipeThrough(new TransformStream({ flush: () => null.field }))),
  "sink fails": () => streamOf("a", "b").pipeTo(new WritableStream({ write: () => null.field })),
  "cancelled through a transform": () => new ReadableStream().pipeThrough(new TransformStream()).cancel(new Error()),
  "writer aborts": async () => {
    const writer = new WritableStream().getWriter();
    await writer.abort(new Error());
    writer.releaseLock();
  },
  "ends of pipes": async () => {
    const events = [];
    const note = (name) => (value) => void events.push([name, value]);
    const source = (last) => new ReadableStream({ start: (output) => output.enqueue(1), pull: last, cancel: note("cancel") }, { highWaterMark: 0 });
    const sink = (write = note("write")) => new WritableStream({ write, close: note("close"), abort: note("abort") });
    for (const options of [{}, { preventAbort: true, preventClose: true }]) {
      const cancel = new AbortController();
      const pairs = [
        [source((output) => output.close()), sink()],
        [source((output) => output.error("broken")), sink()],
        [source(), sink(() => Promise.reject("full"))],
        [streamOf(1), sink(() => sleep(1).then(() => Promise.reject("full at last")))],
        [source(), sink(() => cancel.abort("enough"))],
      ];
      for (const [from, to] of pairs) {
        await from.pipeTo(to, { ...options, signal: cancel.signal }).then(note("done"), note("failed"));
        events.push([from.locked, to.locked]);
      }
    }
    return events;
  },
  "writer fails": async () => {
    const { readable, writable } = new TransformStream({ transform: () => null.field });
    const writer = writable.getWriter();
    return Promise.all([text(readable), writer.write("a"), writer.close()].map((step) => attempt(() => step)));
  },
  "reader cancels": async () => {
    const { readable, writable } = new TransformStream();
    const written = attempt(() => writable.getWriter().write("a"));
    await readable.cancel(new Error());
    return written;
  },
  "is terminated": () => text(streamOf("a", "b").pipeThrough(new TransformStream({ transform: (chunk, output) => (output.enqueue(chunk), output.terminate()) }))),
  "start fails": () => text(new ReadableStream({ start: async () => null.field })),
  "transform's start fails": () => text(streamOf("a").pipeThrough(new TransformStream({ start: async () => null.field }))),
  "tee is cancelled": () => Promise.all(new ReadableStream().tee().map((branch) => branch.cancel(new Error()))),
  "clone is dropped": async () => {
    const response = new Response(failing());
    response.clone();
    return response.text();
  },
  "is left at its end": async () => {
    for await (const chunk of streamOf("a", "b").pipeThrough(new TransformStream()).pipeThrough(new TransformStream())) return chunk;
  },
  settled: () => sleep(5),
});

probe("Buffer's refusals and undocumented methods", () => {
  const bytes = Buffer.from("héllo");
  const uses = [
    () => bytes.readUInt8(9),
    () => bytes.readInt16BE(NaN),
    () => bytes.readUInt8("1"),
    () => bytes.toString("morse"),
    () => Buffer.from(1),
    () => Buffer.from(new ArrayBuffer(2), 5),
    () => [bytes.latin1Slice(1, 3), bytes.utf8Slice(0, 3), bytes.base64Slice(0, 2), bytes.latin1Write("é", 0, 1), bytes.readUInt8()],
    () => Buffer.copyBytesFrom(Uint16Array.of(1, 2), 1).toString("hex"),
  ];
  return uses.map((use) => {
    try {
      return use();
    } catch (error) {
      return error.code;
    }
  });
});
