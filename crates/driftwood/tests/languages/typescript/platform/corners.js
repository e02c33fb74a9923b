// Everyday code whose result the standards leave to the engine, or that leans on a detail of Node's libraries.

import { once } from "node:events";
import readline from "node:readline";
import { PassThrough, Readable } from "node:stream";
import { buffer } from "node:stream/consumers";
import { fileURLToPath } from "node:url";
import zlib from "node:zlib";

import guards from "./guards.cjs";
import { digest, probeEach, randomChoices } from "./probes.js";

const COMPARATORS = [
  (a, b) => (a.at < b.at ? -1 : 1),
  (a, b) => (a.at > b.at ? 1 : -1),
  (a, b) => (a.at > b.at ? -1 : 1),
  (a, b) => (a.at < b.at ? -1 : 0),
  (a, b) => a.at > b.at,
  (a, b) => a.at - b.at,
  (a) => (a.at === 1 ? -1 : 0),
];

function sorted(method, length) {
  const pick = randomChoices();
  const items = () => Array.from({ length }, (_, id) => ({ id, at: pick([0, 1, 2, 3]) }));
  return COMPARATORS.map((compare) => digest(JSON.stringify(items()[method](compare))));
}

async function flushed(...kind) {
  const stream = zlib.createDeflate();
  stream.write("again and again");
  stream.flush(...kind);
  return (await buffer(stream.end("again and again"))).toString("hex");
}

probeEach("corners", {
  "an imported file is not the main one": () => [Boolean(import.meta.main), process.argv[1] === fileURLToPath(import.meta.url), guards],
  "ties are sorted": () => [4, 9, 70, 600].map((length) => [sorted("sort", length), sorted("toSorted", length)]),
  "numbers are sorted": () => Array.from({ length: 40 }, (_, at) => (at * 7) % 40).sort((a, b) => b - a),
  "sorting looks as it did": () => [Object.keys(Array.prototype), [].sort.name, [].sort.length, [10, 9].sort()],
  "the environment holds text"() {
    process.env.FIRST = true;
    Object.assign(process.env, { SECOND: 2, THIRD: undefined });
    process.env.SECOND++;
    const { FIRST, SECOND, THIRD } = structuredClone(process.env);
    return [FIRST, SECOND, THIRD, delete process.env.FIRST, "FIRST" in process.env];
  },
  "dates are read": () =>
    ["2024-03-05t10:00:00z", "2024-03-05T10:00:00.5z", "2024-03-05t10:00:00+02:00"].map(Date.parse).concat(
      ["March 2024", "Sept. 2024", "mar-2024", "2024 March", "no date"].map((text) => new Date(text).toDateString()),
    ),
  "a flush has its kind": () => Promise.all([flushed(), flushed(2), flushed(3)]),
  async "inflating ends at bytes that follow the data"() {
    const stream = zlib.createInflateRaw();
    stream.write(Buffer.concat([zlib.deflateRawSync("entry"), Buffer.alloc(2000, 7)]));
    let text = "";
    await once(stream.on("data", (bytes) => (text += bytes)), "end");
    return [text, stream.bytesWritten];
  },
  "a closed reader of lines lets go of its input"() {
    const input = new PassThrough();
    readline.createInterface({ input }).close();
    return ["data", "end", "error"].map((event) => input.listenerCount(event));
  },
  async "a web stream has the chunks of its source"() {
    const [source, seen] = [new Readable({ read() {} }), []];
    for (const chunk of ["a", "b", "c", null]) source.push(chunk);
    for await (const chunk of Readable.toWeb(source)) seen.push(Buffer.from(chunk).toString());
    return seen;
  },
});
