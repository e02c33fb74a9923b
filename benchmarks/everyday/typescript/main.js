// The jobs in JavaScript, which Node.js runs as it is. ../subject.py describes the orders.

import crypto from "node:crypto";
import fs from "node:fs";
import zlib from "node:zlib";

import git from "isomorphic-git";
import http from "isomorphic-git/http/web";
import { Tiktoken } from "js-tiktoken/lite";
import ranks from "js-tiktoken/ranks/cl100k_base";

const [url, scratch] = process.argv.slice(-2);

/** @type {(path: string, body?: string | Buffer<ArrayBuffer>) => Promise<Buffer>} */
const request = async (path, body) => Buffer.from(await (await fetch(url + path, body === undefined ? {} : { method: "POST", body })).arrayBuffer());

const [data, zipped, conversation] = [await request("/text"), await request("/text.gz"), String(await request("/messages"))];
const [text, messages, encoded, large] = [data.toString(), JSON.parse(conversation), data.toString("base64"), Buffer.concat(Array(5).fill(data))];
const [otherLarge, small, oneMessage, lines] = [Buffer.from(large), data.subarray(0, 200), JSON.stringify(messages[0]), text.split("\n")];
const [smallZipped, hex] = [zlib.deflateSync(data.subarray(0, 4000)), data.toString("hex")];
const repository = { fs, dir: `${scratch}/clone` };
/** @type {any} */
let tokenizer;

/** @type {(name: string, bytes: Buffer) => string} */
const digest = (name, bytes) => crypto.createHash(name).update(bytes).digest("hex");

function manyFiles() {
  for (let number = 0; number < 500; number++) {
    fs.mkdirSync(`${scratch}/tree/${number % 20}`, { recursive: true });
    fs.writeFileSync(`${scratch}/tree/${number % 20}/${number}.txt`, data.subarray(number, number + 4000));
  }
  const paths = fs.readdirSync(`${scratch}/tree`).flatMap((dir) => fs.readdirSync(`${scratch}/tree/${dir}`).map((name) => `${scratch}/tree/${dir}/${name}`));
  const total = paths.reduce((sum, path) => sum + fs.readFileSync(path)[3999] + fs.statSync(path).size, 0);
  fs.rmSync(`${scratch}/tree`, { recursive: true });
  return total;
}

async function clone() {
  fs.rmSync(repository.dir, { recursive: true, force: true });
  await git.clone({ ...repository, http, url: `${url}/git`, depth: 1, singleBranch: true });
  return [await git.resolveRef({ ...repository, ref: "HEAD" }), fs.readFileSync(`${repository.dir}/src/7/2347.txt`, "utf8")];
}

function lineEnds() {
  const ends = [];
  for (let at = data.indexOf("\n"); at >= 0; at = data.indexOf("\n", at + 1)) ends.push(at);
  return ends;
}

function countWords() {
  const counts = new Map();
  for (const word of text.split(" ")) counts.set(word, (counts.get(word) ?? 0) + 1);
  return counts.size;
}

async function encrypt() {
  const key = await crypto.subtle.importKey("raw", new Uint8Array(32), "AES-GCM", false, ["encrypt"]);
  return Buffer.from(await crypto.subtle.encrypt({ name: "AES-GCM", iv: new Uint8Array(12) }, key, new Uint8Array(data.subarray(0, 100_000))));
}

/** @type {Record<string, () => unknown>} */
const JOBS = {
  "JSON: parse 500 B": () => JSON.parse(oneMessage),
  "JSON: parse 2 MB": () => JSON.parse(conversation),
  "JSON: write 2 MB": () => JSON.stringify(messages),
  "Clone objects: 2 MB": () => structuredClone(messages),
  "SHA-256: 200 B": () => digest("sha256", small),
  "SHA-256: 2 MB": () => digest("sha256", data),
  "SHA-1: 2 MB, by subtle": async () => Buffer.from(await crypto.subtle.digest("SHA-1", new Uint8Array(data))),
  "SHA-512: 2 MB": () => digest("sha512", data),
  "MD5: 2 MB": () => digest("md5", data),
  "HMAC: 200 B": () => crypto.createHmac("sha256", "key").update(small).digest("hex"),
  "PBKDF2: 10,000 rounds": () => crypto.pbkdf2Sync("word", "salt", 10_000, 32, "sha256"),
  "AES-GCM: 100 KB": encrypt,
  "Pattern: a line": () => lines[0].match(/(\w+) (\w+)\./),
  "Pattern: find in 2 MB": () => text.match(/\w+@\w+\.com/g),
  "Pattern: replace in 2 MB": () => text.replace(/\d{4}-\d\d-\d\d/g, "DATE"),
  "Deflate: 200 B": () => zlib.deflateSync(small),
  "Deflate: 2 MB": () => zlib.deflateSync(data),
  "Inflate: 4 KB": () => zlib.inflateSync(smallZipped),
  "Gunzip: 2 MB": () => zlib.gunzipSync(zipped),
  "Base64: encode 2 MB": () => data.toString("base64"),
  "Base64: decode 2 MB": () => Buffer.from(encoded, "base64"),
  "Hex: decode 2 MB": () => Buffer.from(hex, "hex"),
  "UTF-8: both ways, 2 MB": () => Buffer.from(data.toString()),
  "Latin-1: both ways, 2 MB": () => Buffer.from(data.toString("latin1"), "latin1"),
  "UTF-16: both ways, 2 MB": () => Buffer.from(text, "utf16le").toString("utf16le"),
  "Buffer: search 10 MB": () => large.indexOf("no such words"),
  "Buffer: find 25,000 lines": lineEnds,
  "Buffer: compare 10 MB": () => large.equals(otherLarge),
  "Buffer: copy and fill 10 MB": () => Buffer.from(large).fill("ab", 1000),
  "Text: count words of 2 MB": countWords,
  "Text: sort 25,000 lines": () => lines.toSorted(),
  "Files: 500 small": manyFiles,
  "Files: one of 10 MB": () => (fs.writeFileSync(`${scratch}/large`, large), fs.readFileSync(`${scratch}/large`)),
  "Git: clone 2,400 files": clone,
  "Git: status of those": () => git.statusMatrix(repository),
  "Tokens: load cl100k": () => (tokenizer = new Tiktoken(ranks)).encode("loaded"),
  "Tokens: 100 KB": () => tokenizer.encode(text.slice(0, 100_000)),
  "Promises: 1,000": async () => (await Promise.all(lines.slice(0, 1000).map(async (line) => (await line).length))).length,
};

/** @type {any} */
let answer = Buffer.from(Object.keys(JOBS).join("\n"));
for (;;) {
  const [, rounds, name] = String(await request("/ready", Buffer.isBuffer(answer) ? Buffer.from(answer) : JSON.stringify(answer))).match(/(\d+) (.*)/);
  const job = JOBS[name];
  answer = null;
  for (let left = Number(rounds); left > 0; left--) {
    answer = job();
    if (answer instanceof Promise) answer = await answer;
  }
  await request("/done", "");
}
