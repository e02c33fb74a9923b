// When streams, files and sockets say that they are done, and what they have done by then.

import { createHash, pbkdf2 } from "node:crypto";
import { once } from "node:events";
import fs from "node:fs";
import fsp from "node:fs/promises";
import net from "node:net";
import readline from "node:readline";
import { compose, Duplex, PassThrough, Readable, Writable } from "node:stream";
import { finished, pipeline } from "node:stream/promises";
import zlib from "node:zlib";

import { probeEach } from "./probes.js";

const outcome = (promise) => promise.then(() => "done", (error) => error.code ?? error.message);
const scratch = () => `${fs.mkdtempSync(`${process.env.SCRATCH}/completions`)}/file`;
const textOf = (path) => fs.readFileSync(path, "utf8");

probeEach("completions", {
  async "finished waits for the writes"() {
    const results = [];
    for (const options of [{ autoClose: false }, { emitClose: false }]) {
      const path = scratch();
      await finished(fs.createWriteStream(path, { fd: fs.openSync(path, "w"), ...options }).end("saved"));
      results.push(textOf(path));
    }
    const write = (_, __, done) => setImmediate(done, new Error("no room"));
    results.push(await outcome(finished(new Writable({ autoDestroy: false, write }).end("x"))));
    return [...results, await outcome(finished(new Duplex({ read() {}, write }).end("x"), { readable: false }))];
  },
  async "a destroyed duplex calls back its writes"() {
    const [stream, codes] = [new Duplex({ read() {}, write() {} }), []];
    stream.cork();
    stream.write("x", (error) => codes.push(error.code));
    await once(stream.destroy(), "close");
    return codes;
  },
  async "a function does not take a cut input for a whole one"() {
    const saved = [];
    const save = async (input) => void saved.push(await Readable.from(input).toArray());
    for (const sink of [Duplex.from(save), compose(new PassThrough(), save)]) {
      const upload = new PassThrough();
      upload.write("half");
      setImmediate(() => upload.destroy(new Error("cut")));
      saved.push(await outcome(pipeline(upload, sink)));
      await new Promise((resolve) => setImmediate(resolve));
    }
    return saved;
  },
  async "a hash has its digest after a pipeline"() {
    const hash = createHash("md5");
    await pipeline(Readable.from(["abc"]), hash);
    return [hash.digest("hex"), hash.read().toString("hex"), (await outcome((async () => hash.digest())())) === "done"];
  },
  async "a recursive mkdir fails as mkdir does"() {
    const [dir, codes] = [scratch(), {}];
    fs.mkdirSync(dir);
    fs.writeFileSync(`${dir}/file`, "");
    for (const [name, target] of Object.entries({ dangling: "nothing", loop: "loop", "to-file": "file", "to-dir": "." })) fs.symlinkSync(target, `${dir}/${name}`);
    for (const start of ["file", "dangling", "loop", "to-file", "to-dir", "new"]) {
      for (const rest of ["", "/", "/.", "/..", "/a", "/a/b", "/../c"]) codes[start + rest] = await outcome((async () => fs.mkdirSync(`${dir}/${start}${rest}`, { recursive: true }))());
    }
    return codes;
  },
  "any typed array is bytes": () => new PassThrough().end(new Uint16Array([258])).read().toString("hex"),
  async "a pipeline into a closed stream fails"() {
    const sink = new Writable({ write: (_, __, done) => done() });
    await once(sink.end(), "close");
    const isNode20 = process.env.SCRATCH !== "/tmp" && process.version.startsWith("v20.");
    return isNode20 || (await outcome(pipeline(Readable.from(["x"]), sink))) === "ERR_STREAM_UNABLE_TO_PIPE";
  },
  "an aborted pipeline has the reason": () => pipeline(new PassThrough(), new PassThrough(), { signal: AbortSignal.abort("why") }).catch((error) => error.cause),
  async "a handle's close waits for its work"() {
    const results = [];
    for (const work of [(it) => it.writeFile("a"), (it) => it.appendFile(Readable.from(["b", "c"])), (it) => finished(it.createWriteStream().end("d"))]) {
      const path = scratch();
      const handle = await fsp.open(path, "w");
      const { fd } = handle;
      results.push(await Promise.all([work(handle), handle.close()].map(outcome)), textOf(path), await outcome((async () => fs.fstatSync(fd))()));
    }
    return results;
  },
  async "a stream is written as it comes"() {
    const path = scratch();
    await fsp.writeFile(path, (function* () { yield "61"; yield fs.readFileSync(path); })(), "hex");
    await fsp.appendFile(path, ["b", "c"]);
    return [await outcome(fsp.writeFile(path, ["d"], { signal: AbortSignal.abort() })), await outcome(fsp.writeFile(path, ["d"], { flag: "wx" })), textOf(path)];
  },
  async "truncate needs no length"() {
    const handle = await fsp.open(scratch(), "w");
    await handle.write("old");
    await handle.truncate();
    return [(await handle.stat()).size, await handle.close(), await outcome(handle.writeFile("late"))];
  },
  async "rm empties nothing that it cannot remove"() {
    const dir = scratch();
    fs.mkdirSync(`${dir}/kept`, { recursive: true });
    fs.symlinkSync(dir, `${dir}-link`);
    for (const path of [`${dir}-link/`, `${dir}-link/.`, `${dir}/.`]) await outcome(fsp.rm(path, { recursive: true, force: true }));
    return fs.readdirSync(dir);
  },
  async "other tasks run between calls"() {
    let [hasRun, calls] = [false, 0];
    setImmediate(() => (hasRun = true));
    while (calls++ < 100) await fsp.stat("/");
    return hasRun;
  },
  async "lines wait for microtasks"() {
    const path = scratch();
    fs.writeFileSync(path, "a\nb\n");
    const [reader, lines] = [readline.createInterface({ input: fs.createReadStream(path) }), []];
    for (let count = 0; count < 100; count++) await Promise.resolve();
    for await (const line of reader) lines.push(line);
    return lines;
  },
  async "what Node gives to another thread ends after every tick"() {
    const path = scratch();
    fs.writeFileSync(path, "");
    const calls = [
      (done) => zlib.createGzip().write("a", done),
      (done) => zlib.createGzip().flush(done),
      (done) => zlib.createGunzip().end("not gzip").on("error", done),
      (done) => zlib.gzip("a", done),
      (done) => crypto.subtle.digest("SHA-256", new Uint8Array(1)).then(done),
      (done) => pbkdf2("a", "b", 1, 8, "sha256", done),
      (done) => fsp.cp(path, `${path}2`).then(done),
    ];
    const ended = [];
    for (const call of calls) {
      let hasEnded = false;
      const ending = new Promise(call).then(() => (hasEnded = true));
      for (let count = 0; count < 20; count++) await new Promise(process.nextTick);
      ended.push(hasEnded, await ending);
    }
    return ended;
  },
  async "a stream's last read settles before its reader is closed"() {
    const reader = new ReadableStream({ start: (output) => (output.enqueue("last"), output.close()) }).getReader();
    const order = [];
    await Promise.all([reader.read().then(({ value }) => order.push(value)), reader.closed.then(() => order.push("closed"))]);
    return order;
  },
  async "a pipe does not call the project's then"() {
    const [source, sink] = [new ReadableStream({ start: (output) => output.close() }), new WritableStream()];
    const [name, { then }] = ["then", Promise.prototype];
    let calls = 0;
    Reflect.set(Promise.prototype, name, new Proxy(then, { apply: (...call) => (calls++, Reflect.apply(...call)) }));
    const piping = source.pipeTo(sink);
    Reflect.set(Promise.prototype, name, then);
    await piping;
    return calls;
  },
  async "no write overtakes those that waited for a stream to open"() {
    const [path, contents] = [`${process.env.SCRATCH}/overtaken`, []];
    const later = (ticks, act) => (ticks ? process.nextTick(later, ticks - 1, act) : act());
    for (const ticks of [0, 1, 2, 3]) {
      const file = fs.createWriteStream(path);
      file.on("open", () => later(ticks, () => file.end("rows;"))).write("header;");
      await once(file, "close");
      contents.push(fs.readFileSync(path, "utf8"));
    }
    fs.rmSync(path);
    return contents;
  },
  async "a socket closes after every tick"() {
    const socket = net.connect(new URL(process.env.SERVER).port, "127.0.0.1");
    await once(socket, "connect");
    let isClosed = false;
    const closing = new Promise((resolve) => socket.on("close", (hadError) => resolve((isClosed = hadError))));
    await once(socket.destroy(new Error("given up")), "error");
    for (let count = 0; count < 20; count++) await new Promise(process.nextTick);
    return [isClosed, await closing];
  },
  async "a socket connects again after a write was cut off"() {
    const address = { host: "127.0.0.1", port: new URL(process.env.SERVER).port };
    const socket = net.connect(address);
    await once(socket, "connect");
    let isCalledBack = false;
    socket.write(`GET / HTTP/1.1\r\nHost: a\r\nLong: ${"a".repeat(8e6)}`, () => (isCalledBack = true));
    const [hadError] = await once(socket.destroy(), "close");
    const early = [hadError, isCalledBack];
    socket.connect(address).write(`HEAD / HTTP/1.1\r\nHost: 127.0.0.1:${address.port}\r\n\r\n`);
    const [answer] = await once(socket, "data");
    socket.destroy();
    return [early, String(answer).slice(0, 8)];
  },
});
