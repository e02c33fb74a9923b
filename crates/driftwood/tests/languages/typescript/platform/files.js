// Names and contents in `node:fs`, which the host keeps.

import fs from "node:fs";
import { pipeline } from "node:stream/promises";
import { promisify } from "node:util";

import { probe, probeEach, sleep } from "./probes.js";

probe("files", async () => {
  const dir = fs.mkdtempSync(`${process.env.SCRATCH}/files`);
  const at = (name) => `${dir}/${name}`;
  const codeOf = (work) => (async () => work())().then((value) => value ?? "done", (error) => error.code);
  const bytes = Buffer.alloc(200_000, "abcdefg");
  const steps = [
    () => void fs.mkdirSync(at("a/b"), { recursive: true }),
    () => fs.writeFileSync(at("a/b/long"), bytes),
    () => pipeline(fs.createReadStream(at("a/b/long"), { start: 7 }), fs.createWriteStream(at("copy"))),
    () => fs.readFileSync(at("copy")).equals(bytes.subarray(7)),
    () => (fs.truncateSync(at("copy"), 2), fs.truncateSync(at("copy"), 3), fs.appendFileSync(at("copy"), "z"), fs.readFileSync(at("copy"), "hex")),
    () => (fs.linkSync(at("copy"), at("twin")), fs.writeFileSync(at("twin"), "both"), fs.readFileSync(at("copy"), "utf8")),
    () => (fs.symlinkSync("copy", at("link")), fs.renameSync(at("link"), at("moved")), fs.readFileSync(at("moved"), "utf8")),
    () => (fs.rmSync(at("moved")), fs.unlinkSync(at("twin")), fs.readdirSync(dir).sort()),
    () => {
      const fd = fs.openSync(at("copy"), "r+");
      fs.renameSync(at("a/b/long"), at("copy"));
      fs.writeSync(fd, "m", 0);
      return [fs.readFileSync(fd, "utf8"), fs.statSync(at("copy")).size, fs.closeSync(fd)];
    },
    () => fs.renameSync(at("a"), at("a/b/c")),
    () => fs.renameSync(at("copy"), at("a")),
    () => fs.renameSync(at("none"), at("a")),
    () => fs.writeFileSync(at("x".repeat(300)), ""),
    () => (fs.renameSync(at("a"), at("c")), fs.cpSync(at("copy"), at("c/b/again")), fs.readFileSync(at("c/b/again")).equals(bytes)),
    () => (fs.symlinkSync("c/b", at("way")), fs.renameSync(at("way/again"), at("way/one")), fs.readdirSync(at("c/b"))),
    () => {
      for (const name of ["c/b/two", "three", "four"]) fs.linkSync(at("c/b/one"), at(name));
      const fd = fs.openSync(at("three"), "r");
      const counts = ["three", "four", "c"].map((name) => (fs.rmSync(at(name), { recursive: true }), fs.fstatSync(fd).nlink));
      return [counts, fs.readFileSync(fd).equals(bytes), fs.closeSync(fd)];
    },
    () => (fs.writeFileSync(at("run"), "", { mode: 0o700 }), fs.copyFileSync(at("run"), at("ran")), fs.statSync(at("ran")).mode),
    () => (fs.chmodSync(at("run"), 0o640), fs.utimesSync(at("run"), 5, 7.5), [fs.statSync(at("run")).mode, fs.statSync(at("run")).mtimeMs]),
    () => (fs.copyFileSync(at("copy"), at("copy")), fs.statSync(at("copy"), { bigint: true }).size.toString()),
    () => fs.mkdirSync(at("p/q/r"), { recursive: true }).slice(dir.length),
    () => fs.mkdirSync(at("run"), { recursive: true }),
    () => fs.mkdirSync(at("run/x/y"), { recursive: true }),
    () => (fs.symlinkSync("p/q", at("q")), fs.realpathSync(at("q/r")).slice(fs.realpathSync(dir).length)),
    () => fs.readdirSync(at("p"), { recursive: true }).sort(),
    () => fs.readdirSync(dir, { withFileTypes: true }).map((it) => [it.name, it.isDirectory(), it.isSymbolicLink()]).sort(),
    async () => (await (await fs.promises.opendir(at("p"))).read()).name,
    () => new Promise((resolve) => fs.readFile(at("none"), ({ code, errno, syscall, message }) => resolve([code, errno, syscall, message.replace(dir, "")]))),
    () => new Promise((resolve) => fs.writeFile(at("called"), "back", () => fs.readFile(at("called"), "utf8", (_, text) => resolve(text)))),
    () =>
      new Promise((resolve) => {
        const watcher = fs.watch(at("p"), (...event) => (watcher.close(), resolve(event)));
        fs.writeFileSync(at("p/new"), "");
      }),
    () => fs.writeSync(fs.openSync(at("run"), "r"), "a"),
    () => fs.readFileSync(fs.openSync(at("run"), "w")),
    () => {
      const [fd, room] = [fs.openSync(at("large"), "w+"), Buffer.alloc(300_000)];
      const counts = [fs.writeSync(fd, bytes), fs.readSync(fd, room, 0, room.length, 0)];
      fs.ftruncateSync(fd, 1);
      return [counts, fs.readFileSync(fd, "utf8"), fs.writeSync(fd, "z"), fs.fstatSync(fd).size];
    },
    () => fs.writeFileSync(at("run"), "", { flag: "wx" }),
    () => fs.promises.readFile(at("p")),
    () => fs.promises.readdir(at("run")),
    () => fs.promises.rmdir(at("p")),
    () => fs.rmSync(at("p")),
    () => (fs.symlinkSync("loop", at("loop")), fs.statSync(at("loop"))),
    () => fs.unlinkSync(dir),
    () => (fs.rmSync(dir, { recursive: true }), fs.existsSync(dir)),
  ];
  const results = [];
  for (const step of steps) results.push(await codeOf(step));
  return results;
});

const scratch = () => `${fs.mkdtempSync(`${process.env.SCRATCH}/streams`)}/file`;
const holding = (text, path = scratch()) => (fs.writeFileSync(path, text), path);

/** The stream's events, and then what is in the file. */
async function written(options, use, path = holding("0123")) {
  const [stream, events] = [fs.createWriteStream(path, options), []];
  for (const name of ["open", "ready", "finish", "error"]) stream.on(name, (error) => events.push(error?.code ?? name));
  await new Promise((resolve) => use(stream.on("close", resolve)));
  return [events, stream.bytesWritten, fs.readFileSync(path, "utf8")];
}

const lines = (stream) => (["a", "b", "c"].forEach((line) => stream.write(line)), stream);
const all = async (stream) => (await stream.toArray()).join("|");

probeEach("files", {
  "close after writes": () => written({}, (stream) => lines(stream).close()),
  "close after end": () => written({ flags: "a" }, (stream) => lines(stream).end().close()),
  "close without autoClose": () => written({ autoClose: false }, (stream) => lines(stream).close()),
  destroy: () => written({ flags: "r+" }, (stream) => lines(stream).destroy()),
  "an encoding": () => written("base64", (stream) => stream.end("aGk=")),
  "a start": () => written({ flags: "r+", start: 2, flush: true }, (stream) => lines(stream).end()),
  "a failed open": () => written({ flags: "wx" }, (stream) => stream.end("x")),
  "a failed write": () => written({ flags: "r" }, (stream) => stream.end("x")),
  ranges: () => Promise.all([{ end: 3 }, { start: 8 }, { start: 1, end: 5, highWaterMark: 2 }, "hex"].map((it) => all(fs.createReadStream(holding("0123456789"), it)))),
  "a backward range": () => fs.createReadStream(holding(""), { start: 2, end: 1 }),
  async "a handle's streams"() {
    const path = scratch();
    const [writer, reader, found] = [await fs.promises.open(path, "w"), await fs.promises.open(path), []];
    await writer.writeFile(["one", "\n"]);
    await pipeline(["two\n"], writer.createWriteStream());
    for await (const line of reader.readLines()) found.push(line);
    return [found, writer.fd, await writer.close(), await reader.close()];
  },
  "a subclass in the old style, as graceful-fs has": () => {
    const { ReadStream } = Object.defineProperties({}, Object.fromEntries(Object.entries(Object.getOwnPropertyDescriptors(fs))));
    const stream = Object.create(ReadStream.prototype);
    stream.open = () => fs.open(stream.path, (_, fd) => stream.emit("open", (stream.fd = fd)));
    ReadStream.call(stream, holding("old"));
    return all(stream);
  },
  async signals() {
    const [path, signal] = [holding("old"), AbortSignal.abort()];
    const calls = [fs.promises.writeFile(path, "new", { signal }), fs.promises.appendFile(path, "new", { signal }), fs.promises.readFile(path, { signal })];
    return [(await Promise.allSettled(calls)).map((it) => it.reason?.code), fs.readFileSync(path, "utf8")];
  },
  async promisified() {
    const fd = fs.openSync(holding("old"), "r+");
    return [await promisify(fs.read)(fd, Buffer.alloc(2), 0, 2, 0), await promisify(fs.write)(fd, "x"), await promisify(fs.exists)("/")];
  },
  async "times of change and of birth"() {
    const path = holding("");
    const before = fs.statSync(path);
    while (fs.statSync(path).ctimeMs <= before.ctimeMs && Date.now() < before.ctimeMs + 10_000) await sleep(5).then(() => fs.utimesSync(path, 5, 5));
    const after = fs.statSync(path);
    return [after.mtimeMs, after.ctimeMs > before.ctimeMs, after.birthtimeMs === before.birthtimeMs];
  },
  defaults: () => [typeof fs.openSync(holding("")), fs.statSync(scratch().slice(0, -5)).mode, fs.close(fs.openSync(holding("")))],
});
