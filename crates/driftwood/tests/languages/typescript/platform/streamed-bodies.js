// Bodies as streams: reading them into a buffer, and what becomes of one that fails or is given up.

import http from "node:http";
import { Readable } from "node:stream";
import { gzipSync } from "node:zlib";

import { probeEach, sleep, streamOf } from "./probes.js";

const { SERVER } = process.env;
const GZIPPED = gzipSync("0123456789");

const bytes = (text) => new TextEncoder().encode(text);
const put = (path, body, more) => fetch(SERVER + path, { method: "PUT", body, duplex: "half", ...more });
const gzipped = (content) => fetch(`${SERVER}/?content-encoding=gzip&hex=${content.toString("hex")}`);
const failure = (promise) => promise.then(() => "none", ({ name, message, cause }) => [name, message, cause instanceof Error]);

async function readInFrames(stream) {
  const reader = stream.getReader({ mode: "byob" });
  let text = "";
  for (let next, frame = new Uint8Array(3); !(next = await reader.read(frame)).done; frame = new Uint8Array(next.value.buffer)) {
    text += new TextDecoder().decode(next.value);
  }
  return text;
}

const BODIES = {
  "an answer": async () => (await put("/", "0123456789")).body,
  "an answer in pieces": async () => (await fetch(`${SERVER}/lines?count=20&end=well`)).body,
  "an empty answer": async () => (await fetch(SERVER)).body,
  "a compressed answer": async () => (await gzipped(GZIPPED)).body,
  "a Blob": () => new Blob(["0123", "456"]).stream(),
  "a text": () => new Response("0123456789").body,
  "a request": () => new Request(SERVER, { method: "PUT", body: new URLSearchParams({ a: "b c" }) }).body,
  "an iterable": () => new Response(Readable.from([bytes("0123"), bytes("4")])).body,
};
probeEach("a reader with its own buffer", Object.fromEntries(Object.entries(BODIES).map(([name, open]) => [name, async () => readInFrames(await open())])));

/** What the server has had whole, once whatever was on its way has had time to arrive. */
const arrived = () => sleep(50).then(() => fetch(`${SERVER}/notes`)).then((answer) => answer.text());

async function abortUpload(makeBody) {
  const abort = new AbortController();
  const fallSilent = () => (setTimeout(() => abort.abort("enough"), 20), new Promise(() => {}));
  return [await put("/noted", makeBody(fallSilent), { signal: abort.signal }).catch((reason) => reason), await arrived()];
}

probeEach("an upload", {
  "of a silent stream is aborted": () => abortUpload((pull) => new ReadableStream({ start: (output) => output.enqueue(bytes("a")), pull })),
  "of a silent generator is aborted": () =>
    abortUpload(async function* (fallSilent) {
      yield bytes("a");
      await fallSilent();
    }),
  "is aborted before it begins": () => put("/noted", new ReadableStream(), { signal: AbortSignal.abort("early") }).catch((reason) => reason),
  async "is aborted as it begins"() {
    const abort = new AbortController();
    const call = put("/noted", "whole", { signal: abort.signal });
    abort.abort("at once");
    return [await call.catch((reason) => reason), await arrived()];
  },
  async "of node:http is destroyed half way"() {
    const request = http.request(`${SERVER}/noted`, { method: "PUT" }).on("error", () => {});
    await new Promise((resolve) => request.write("half", resolve));
    request.destroy();
    return arrived();
  },
  async "of node:http is destroyed as it ends"() {
    http.request(`${SERVER}/noted`, { method: "PUT" }).on("error", () => {}).end("whole").destroy();
    return arrived();
  },
  async "that fails does not arrive"() {
    const body = new ReadableStream({ start: (output) => output.enqueue(bytes("a")), pull: () => Promise.reject(new Error("cut")) });
    return [await failure(put("/noted", body)), await arrived()];
  },
  "that is shorter than it says does not arrive": async () => [await failure(put("/noted", streamOf(bytes("a")), { headers: { "content-length": 2 } })), await arrived()],
  "that is whole arrives": async () => [await (await put("/noted", streamOf(bytes("a"), "b"))).text(), await arrived()],
});

probeEach("fetch fails in Node's words", {
  "in the body": () => failure(fetch(`${SERVER}/lines?count=2&end=badly`).then((answer) => answer.text())),
  "with a code": () => fetch(`${SERVER}/lines?count=2&end=badly`).then((answer) => answer.text()).catch(({ cause }) => cause.code),
  "in a body that cannot be decoded": () => failure(gzipped(Buffer.from("not gzip")).then((answer) => answer.text())),
  "at a redirect": () => Promise.all([failure(fetch(`${SERVER}/loop`)), failure(fetch(`${SERVER}/loop`, { redirect: "error" }))]),
});
