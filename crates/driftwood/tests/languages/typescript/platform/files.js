// Names and contents in `node:fs`, which the host keeps.

import fs from "node:fs";
import { pipeline } from "node:stream/promises";

import { probe } from "./probes.js";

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
