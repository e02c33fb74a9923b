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
    () => fs.unlinkSync(dir),
    () => (fs.rmSync(dir, { recursive: true }), fs.existsSync(dir)),
  ];
  const results = [];
  for (const step of steps) results.push(await codeOf(step));
  return results;
});
