// Blobs, forms, requests and responses, and what `fetch` makes of them. See server.js.

import fs from "node:fs";
import http from "node:http";
import { Readable } from "node:stream";
import { text } from "node:stream/consumers";
import { deflateSync, gzipSync } from "node:zlib";

import { probeEach, sleep, streamOf } from "./probes.js";

const answer = (query) => fetch(`${process.env.SERVER}/?${new URLSearchParams(query)}`);
const echo = (body) => fetch(process.env.SERVER, { method: "PUT", body, duplex: "half" });
const hex = (data) => Buffer.from(data).toString("hex");
const isThrown = (work) => (async () => work())().then(() => false, () => true);
const described = async (value) => (typeof value === "string" ? value : [value.name, value.type, hex(await value.arrayBuffer())]);
const entriesOf = (form) => Promise.all([...form].map(async ([name, value]) => [name, await described(value)]));

function sampleForm() {
  const form = new FormData();
  form.append('na"me\n', "one\ntwo é");
  form.append("empty", "");
  form.append("blob", new Blob([new Uint8Array([0, 255, 13, 10, 45, 45])]));
  form.append("file", new File(["text"], 'é"; name=x.txt', { type: "text/plain" }));
  form.append("renamed", new File([], "old"), "new");
  return form;
}

const BODIES = {
  string: () => "é\ud800",
  empty: () => "",
  number: () => 12,
  floats: () => new Float32Array([0, 1.5]).subarray(1),
  view: () => new DataView(new Uint8Array([1, 2, 3]).buffer, 1),
  buffer: () => new Uint8Array([1, 2]).buffer,
  blob: () => new Blob(["a"], { type: "A/B" }),
  query: () => new URLSearchParams({ a: "b é" }),
  stream: () => streamOf(Buffer.from("a"), new Uint8Array([98])),
  readable: () => Readable.from([Buffer.from("con"), "tents"]),
  generator: async function* () {
    yield Buffer.from("contents");
  },
  file: () => (fs.writeFileSync(scratch("report"), "contents"), fs.createReadStream(scratch("report"))),
};

const scratch = (name) => `${process.env.SCRATCH}/${name}`;

for (const [name, make] of Object.entries(BODIES)) {
  const seen = async (message) => [message.headers.get("content-type"), hex(await message.arrayBuffer())];
  probeEach("body", { [name]: async () => [await seen(new Response(make())), await seen(await echo(make()))] });
}

probeEach("blob", {
  "left early": async () => {
    for await (const piece of new Blob(["name,age\n"]).stream().pipeThrough(new TextDecoderStream())) return [piece, await sleep(5)];
  },
  "cancelled in a read": async () => {
    const form = sampleForm();
    for (const stream of [new Blob(["a"]).stream(), new Response(new Blob(["a"])).body, new Response(form).body, form.get("file").stream()]) {
      const reader = stream.getReader();
      await reader.read();
      await Promise.all([reader.read(), reader.cancel()]);
    }
    return sleep(5);
  },
  parts: () => new Blob(["é", new Uint16Array([0x4241]), new Blob(["c"]), 4, new ArrayBuffer(1), new Uint8Array([0xe9])]).text(),
  slices: () => Promise.all([[], [2], [-2], [1, -1], [4, 2], [0, 99]].map((range) => new Blob(["abcde"]).slice(...range).text())),
  types: () => [new Blob([], { type: "A/b" }).type, new Blob([], { type: "é" }).type, new Blob([], { type: "a/b" }).slice().type],
  "is a copy": async () => {
    const bytes = new Uint8Array([1]);
    const blob = new Blob([bytes]);
    bytes[0] = new Uint8Array(await blob.arrayBuffer())[0] = new Uint8Array(await new Response(blob).arrayBuffer())[0] = 2;
    return hex(await blob.arrayBuffer());
  },
  long: async () => (await text(new Blob(["é".repeat(100_000)]).stream())) === "é".repeat(100_000),
  file: () => [new File([], "a", { lastModified: 5 })].map((file) => [file.name, file.lastModified, file.size, file instanceof Blob, `${file}`]),
});

probeEach("form", {
  entries: () => entriesOf(sampleForm()),
  edits: () => {
    const form = new FormData();
    for (const [name, value] of ["a1", "b2", "a3", "c4"]) form.append(name, value);
    const before = [form.getAll("a"), form.get("z"), form.has("c")];
    form.set("a", 5), form.set("d", null), form.delete("b");
    return [before, [...form.keys()], [...form.values()]];
  },
  encoded: async () => {
    const response = new Response(sampleForm());
    return (await response.text()).replaceAll(response.headers.get("content-type").split("=")[1], "BOUNDARY").trimEnd();
  },
  "there and back": async () => entriesOf(await (await echo(sampleForm())).formData()),
  "from a query": async () => entriesOf(await new Response(new URLSearchParams("a=b+%C3%A9&a=")).formData()),
  "cut short": async () => {
    const whole = new Response(sampleForm());
    return new Response((await whole.arrayBuffer()).slice(0, -60), whole).formData();
  },
  "with parameters that cannot be read": () => {
    const headers = { "content-type": "multipart/form-data; boundary=b" };
    const part = (rest) => `--b\r\nContent-Disposition: form-data; name="f"; ${rest}\r\n\r\nx\r\n--b--\r\n`;
    const read = (rest) => new Response(part(rest), { headers }).formData().then(() => "read", (error) => error.name);
    return Promise.all(['filename="y.txt"', 'filename = "y.txt"', 'filename="x\\"y.txt"'].map(read));
  },
  "of another type": () => new Response("a=b").formData(),
});

probeEach("message", {
  "read once": async () => {
    const response = new Response("a");
    return [response.bodyUsed, await response.text(), response.bodyUsed, await isThrown(() => response.text()), await isThrown(() => response.clone())];
  },
  "read as a stream": async () => {
    const response = new Response("a");
    return [await text(response.body), response.bodyUsed, await isThrown(() => response.text())];
  },
  cloned: async () => {
    const response = new Response(streamOf(Buffer.from("a")), { status: 201, statusText: "Made", headers: { a: "b" } });
    const copies = [response.clone(), response.clone(), response];
    return Promise.all(copies.map(async (copy) => [copy.status, copy.statusText, [...copy.headers], await copy.text()]));
  },
  "locked but not read": async () => {
    const response = new Response("a");
    const reader = response.body.getReader();
    const whileLocked = [response.bodyUsed, await isThrown(() => response.text()), await isThrown(() => response.clone())];
    reader.releaseLock();
    return [whileLocked, await response.text()];
  },
  "cloned once it is a stream": async () => {
    const response = new Response("text");
    const [, copy] = [response.body, response.clone()];
    (await response.body.getReader().read()).value.fill(65);
    return copy.text();
  },
  "whose stream has no fields": () => [JSON.stringify(new Response("a").body), Object.keys(new TransformStream())],
  "taken over": async () => {
    const first = new Request("http://a/", { method: "POST", body: "a" });
    const second = new Request(first, { method: "PUT" });
    return [first.bodyUsed, await second.clone().text(), await second.text(), second.headers.get("content-type")];
  },
  statics: () =>
    Promise.all(
      [Response.json({ a: 1 }, { status: 400 }), Response.redirect("http://a/b", 307), Response.error(), new Response()].map(async (response) => {
        return [response.status, response.ok, response.type, [...response.headers], await response.text()];
      }),
    ),
  "bad ones": () => Promise.all([[null, { status: 99 }], ["a", { status: 204 }], [null, { statusText: "\n" }]].map((args) => isThrown(() => new Response(...args)))),
  "bad arguments": () => Promise.all([() => new Request("http://user:word@a/"), () => new FormData({ a: 1 }), () => new Blob([], "text/plain")].map(isThrown)),
  "with a mark": async () => [await new Response("\ufeffa").text(), await new Response("\ufeff1").json()],
  "of strings": () => new Response(streamOf("a")).text(),
  "that breaks": () => new Response(new ReadableStream({ pull: (output) => output.error(new Error()) })).text(),
  "cookies of a request": () => [new Headers([["cookie", "a"], ["Cookie", "b"], ["other", "a"], ["other", "b"]])].map((it) => [it.get("cookie"), ...it]),
  cookies: () => new Response(null, { headers: [["set-cookie", "a"], ["set-cookie", "b"]] }).clone().headers.getSetCookie(),
});

probeEach("fetched", {
  chunks: async () => {
    const { value } = await (await echo("a")).body.getReader().read();
    return [value instanceof Uint8Array, value.buffer instanceof ArrayBuffer];
  },
  saved: async () => {
    fs.rmSync(scratch("download"), { force: true });
    for await (const chunk of (await echo("answer")).body) fs.appendFileSync(scratch("download"), chunk);
    return fs.readFileSync(scratch("download"), "utf8");
  },
  "as a Readable": async () => text(Readable.fromWeb((await echo("answer")).body)),
  "passed on": async () => (await echo((await echo("answer")).body)).text(),
  "Latin-1": async () => (await answer({ hex: "636166e9" })).text(),
  cloned: async () => {
    const response = (await answer({ status: 404, hex: "61" })).clone();
    return [response.status, response.ok, response.type, response.redirected, new URL(response.url).search, await response.text()];
  },
  gzip: async () => (await answer({ "content-encoding": "gzip", hex: hex(gzipSync("one,")) + hex(gzipSync("two")) })).text(),
  deflate: async () => (await answer({ "content-encoding": "deflate", hex: hex(deflateSync("one")) })).text(),
  "empty gzip": async () => (await answer({ "content-encoding": "gzip", hex: "" })).text(),
  "gzip left early": async () => {
    for await (const _ of (await answer({ "content-encoding": "gzip", hex: hex(gzipSync("a".repeat(500_000))) })).body) return sleep(5);
  },
});

const headersOf = (query, headers) =>
  new Promise((resolve, reject) => {
    http.get(`${process.env.SERVER}/?${query}`, { headers }, (response) => resolve(response.resume().headers)).on("error", reject);
  });

probeEach("node:http", {
  "a header that ends in 0xa0": async () => escape((await headersOf("name=%C3%83%C2%A0")).name),
  "headers in a list": async () => (await headersOf("", ["content-type", "a/b", "host", new URL(process.env.SERVER).host]))["content-type"],
  "a header with no value": () => headersOf("", { "content-type": undefined }),
});
