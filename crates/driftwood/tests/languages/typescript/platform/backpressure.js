// A source waits for its reader, and ends with it.

import { EventEmitter, on, once } from "node:events";
import fs from "node:fs";
import readline from "node:readline";
import { PassThrough, Readable } from "node:stream";
import zlib from "node:zlib";

import { probeEach } from "./probes.js";

async function turns(count) {
  while (count-- > 0) await new Promise(setImmediate);
}

probeEach("backpressure", {
  async "lines wait for a slow reader"() {
    let [made, seen, ahead] = [0, 0, 0];
    const input = new Readable({ highWaterMark: 1, read: () => setImmediate(() => input.push(made < 10_000 ? ((made += 500), "a\n".repeat(500)) : null)) });
    for await (const _ of readline.createInterface({ input })) {
      if (seen++ % 3000 === 0) await turns(40);
      ahead = Math.max(ahead, made - seen);
    }
    return [seen, ahead < 4000];
  },
  async "lines are paused and resumed"() {
    const [input, seen] = [new PassThrough().pause(), []];
    const reader = readline.createInterface({ input });
    for (const event of ["line", "pause", "resume", "close"]) reader.on(event, (line) => seen.push(line ?? event));
    seen.push(input.isPaused());
    reader.pause().pause();
    input.end("a\nb");
    await turns(3);
    await once(reader.resume(), "close");
    return seen;
  },
  async "events have their marks"() {
    const seen = [];
    const emitter = Object.assign(new EventEmitter(), { pause: () => seen.push("pause"), resume: () => seen.push("resume") });
    const events = on(emitter, "it", { highWaterMark: 3, lowWaterMark: 2 });
    for (let count = 0; count < 5; count++) seen.push(emitter.emit("it", count));
    for (let count = 0; count < 5; count++) seen.push((await events.next()).value);
    return seen;
  },
  async "gunzip waits for a slow reader"() {
    const gunzip = zlib.createGunzip().end(Buffer.concat(Array(12).fill(zlib.gzipSync(Buffer.alloc(200_000)))));
    let [total, ahead] = [0, 0];
    for await (const { length } of gunzip) {
      await turns(2);
      [total, ahead] = [total + length, Math.max(ahead, length + gunzip.readableLength)];
    }
    return [total, ahead < 2e6];
  },
  async "a member may end anywhere in a write"() {
    const lengths = [];
    for (let size = 486; size < 493; size++) {
      const member = zlib.gzipSync(Buffer.alloc(size), { level: 0 });
      lengths.push(Buffer.concat(await zlib.createGunzip().end(Buffer.concat([member, member, Buffer.alloc(600)])).toArray()).length);
    }
    return lengths;
  },
  async "a flush after the end"() {
    const gzip = zlib.createGzip().end("a");
    const [, parts] = await Promise.all([new Promise((resolve) => gzip.flush(resolve)), gzip.toArray()]);
    await new Promise((resolve) => gzip.flush(resolve));
    return String(zlib.gunzipSync(Buffer.concat(parts)));
  },
  async "a cancelled web stream destroys its source"() {
    const [unread, silent] = [new PassThrough(), new PassThrough()];
    const reader = Readable.toWeb(silent).getReader();
    reader.read();
    await turns(2);
    reader.cancel();
    await Readable.toWeb(unread).cancel();
    return [unread.destroyed, silent.destroyed];
  },
  "a web stream's iterator is like any other"() {
    const base = (it) => Object.getPrototypeOf(Object.getPrototypeOf(it));
    return base(new ReadableStream().values()) === base(async function* () {}.prototype);
  },
  async "a web stream keeps an early error"() {
    const file = fs.createReadStream(`${process.env.SCRATCH}/absent`);
    const stream = Readable.toWeb(file);
    await new Promise((resolve) => file.on("close", resolve));
    return stream.getReader().read().catch((error) => error.code);
  },
  async "a signal closes a reader of lines"() {
    const late = new AbortController();
    let closed = 0;
    for (const signal of [AbortSignal.abort(), late.signal]) readline.createInterface({ input: new PassThrough(), signal }).on("close", () => closed++);
    late.abort();
    await turns(2);
    return closed;
  },
  "a damaged or cut gzip ends with a code"() {
    const inputs = [Buffer.from("not gzip"), zlib.gzipSync("abc").subarray(0, 12)];
    return Promise.all(inputs.map((bytes) => zlib.createGunzip().end(bytes).toArray().catch(({ code, errno }) => [code, errno])));
  },
});
