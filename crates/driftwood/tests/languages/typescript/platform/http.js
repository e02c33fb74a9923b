// `node:http` by itself. Its two ends meet over a pair of streams, so that no cluster is needed.

import { once } from "node:events";
import http from "node:http";
import https from "node:https";
import { Duplex, Readable } from "node:stream";
import { text } from "node:stream/consumers";
import { pipeline } from "node:stream/promises";

import { probe } from "./probes.js";

/** Two ends of a connection. */
export function pair() {
  const end = (other) =>
    Object.assign(
      new Duplex({
        read() {},
        write: (bytes, _, done) => void setImmediate(() => (ends[other].readableEnded || ends[other].isCut || ends[other].push(bytes), done())),
        final: (done) => (cut(ends[other]), done()),
        destroy: (error, done) => (cut(ends[other]), done(error)),
      }),
      { setTimeout() {}, setNoDelay() {}, setKeepAlive() {}, remoteAddress: "192.0.2.1" },
    );
  const cut = (socket) => setImmediate(() => socket.isCut || ((socket.isCut = true), socket.push(null)));
  const ends = [end(1), end(0)];
  return ends;
}

export function connectTo(server) {
  const [ours, theirs] = pair();
  server.emit("connection", theirs);
  return ours;
}

const codeOf = (work) => {
  try {
    return void work();
  } catch (error) {
    return error.code;
  }
};
const record = (log, name, emitter, events) => events.forEach((event) => emitter.on(event, (error) => log.push(`${name} ${event} ${error?.code ?? ""}`)));
const HEAD = "Host: h\r\nConnection: close\r\n";

/** What a server writes, byte for byte, and what its handler sees. */
function serving(name, handle, request = `GET / HTTP/1.1\r\n${HEAD}\r\n`) {
  probe(`a server, ${name}`, async () => {
    const log = [];
    const socket = connectTo(http.createServer((req, res) => handle(req, res, log)));
    socket.write(request, "latin1");
    const answer = Buffer.concat(await socket.toArray()).toString("latin1");
    return [answer.replace(/Date: .*GMT/, "Date"), log];
  });
}

serving("a whole body", (_, res) => res.setHeader("X-Name", ["a", "é"]).end(Buffer.from("naïve")));
serving("pieces and trailers", (_, res) => (res.write("a"), res.write(""), res.write("62", "hex"), res.addTrailers({ Sum: 1 }), res.end("c")));
serving("HEAD", (_, res) => res.end("body"), `HEAD / HTTP/1.1\r\n${HEAD}\r\n`);
serving("HTTP/1.0", (_, res) => (res.write("a"), res.end("b")), "GET / HTTP/1.0\r\n\r\n");
for (const status of [204, 304, 299]) serving(status, (_, res) => res.writeHead(status, ["A", "1", "A", "2"]).end("x"));
serving("after the head", (_, res, log) => {
  log.push(codeOf(() => res.setHeader("a b", 1)), codeOf(() => res.setHeader("a", "\n")), codeOf(() => res.writeHead(42)), codeOf(() => res.write(1)));
  res.setHeader("Kept", 1).appendHeader("kept", 2).writeHead(201, "Made", { Added: 3 });
  log.push(res.headersSent, res.getHeaders(), res.getRawHeaderNames(), codeOf(() => res.setHeader("a", 1)), codeOf(() => res.removeHeader("a")), codeOf(() => res.writeHead(200)));
  record(log, "res", res, ["error", "finish", "close"]);
  res.end(() => log.push("ended", res.writableFinished)).end();
  log.push(res.writableEnded, res.write("late"));
});
serving(
  "repeated headers and an upload",
  async (req, res, log) => {
    log.push(req.method, req.url, req.httpVersion, req.headers, req.headersDistinct, req.rawHeaders, req.complete);
    log.push(await text(req), req.complete, req.trailers, req.aborted);
    res.end();
  },
  `PUT /a?b HTTP/1.1\r\n${HEAD}Cookie: a\r\nCookie: b\r\nAge: 1\r\nAge: 2\r\nX: \xe9\r\nx: 2\r\nExpect: 100-continue\r\nTransfer-Encoding: chunked\r\n\r\n2\r\nab\r\n0\r\nSum: 2\r\n\r\n`,
);
serving("a pipeline", (_, res, log) => pipeline(Readable.from(["a".repeat(70_000), "b"]), async function* (pieces) { for await (const piece of pieces) yield piece.slice(0, 3); }, res).then(() => log.push("piped")));
serving("nonsense", () => {}, "nonsense\r\n\r\n");

for (const [name, request] of [["waiting", `GET / HTTP/1.1\r\n${HEAD}\r\n`], ["uploading", `PUT / HTTP/1.1\r\n${HEAD}Content-Length: 9\r\n\r\nabc`]]) {
  probe(`a user who leaves while ${name}`, async () => {
    const [log, server] = [[], http.createServer()];
    const socket = connectTo(server).resume();
    socket.write(request);
    const [req, res] = await once(server, "request");
    record(log, "req", req, ["aborted", "error", "close", "end"]);
    record(log, "res", res, ["error", "finish", "close"]);
    socket.destroy();
    await new Promise((resolve) => req.on("close", resolve));
    return [log, req.aborted, req.complete, res.destroyed, res.writableEnded];
  });
}

/** What a client writes and emits, against a server that gives `answer` and hangs up. */
function calling(name, options, send, answer) {
  probe(`a client, ${name}`, async () => {
    const [log, [ours, theirs]] = [[], pair()];
    let [sent, body] = ["", ""];
    theirs.on("data", (bytes) => (sent += bytes)).once("data", () => setTimeout(() => answer !== undefined && theirs.end(answer), 5));
    const req = http.request({ host: "h", port: 80, ...options, headers: { Host: "h", ...options.headers }, createConnection: () => ours }, (res) => {
      log.push(res.statusCode, res.statusMessage, res.headers);
      record(log, "res", res.on("data", (bytes) => (body += bytes)), ["aborted", "error", "end"]);
      closings.push(new Promise((resolve) => res.on("close", resolve)));
    });
    const closings = [new Promise((resolve) => req.on("close", resolve))];
    record(log, "req", req, ["socket", "continue", "information", "response", "error", "abort"]);
    send(req);
    for (const closing of closings) await closing;
    return [answer && sent, body, log, req.destroyed];
  });
}

const OK = "HTTP/1.1 200 Fine\r\nContent-Length: 2\r\nSet-Cookie: a\r\n\r\nok";
calling("GET", { path: "/a?b", auth: "u:p" }, (req) => req.end(), OK);
calling("a whole body", { method: "post" }, (req) => req.end("naïve"), OK);
calling("no body", { method: "POST" }, (req) => req.end(), `HTTP/1.1 103 Hints\r\n\r\nHTTP/1.1 100 Continue\r\n\r\n${OK}`);
calling("pieces", { method: "PUT" }, (req) => (req.write("a"), req.end("b")), "HTTP/1.1 200 OK\r\n\r\nuntil the end");
calling("HEAD", { method: "HEAD" }, (req) => req.end(), OK.slice(0, -2));
calling("an answer that is cut short", {}, (req) => req.end(), "HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n2\r\nab\r\n");
calling("no answer", {}, (req) => req.end(), "");
calling("destroyed at once", {}, (req) => req.destroy());
calling("aborted later", {}, (req) => req.end(() => req.abort()));
const controller = new AbortController();
calling("a signal", { signal: controller.signal }, (req) => req.end(() => controller.abort()));

probe("a client's arguments", () =>
  [() => http.get("https://h"), () => https.get("http://h"), () => http.get({ agent: new https.Agent() }), () => http.get({ path: "/a b" }), () => http.get({ method: "A B" })].map(codeOf),
);

for (const [name, rest] of Object.entries({
  "two lengths": "Content-Length: 3\r\nTransfer-Encoding: chunked\r\n\r\n1\r\na\r\n0\r\n\r\n",
  "a space before a colon": "Content-Length : 1\r\n\r\na",
  "a folded line": "A: b\r\n c\r\n\r\n",
  "a long head": `A: ${"a".repeat(100_000)}\r\n\r\n`,
})) {
  probe(`a server refuses ${name}`, async () => {
    const socket = connectTo(http.createServer((_, res) => res.end()));
    socket.write(`POST / HTTP/1.1\r\n${HEAD}${rest}`);
    return (await text(socket)).slice(0, 12);
  });
}

probe("an agent makes the connection", async () => {
  const server = http.createServer((req, res) => res.end(req.url));
  class Proxying extends http.Agent {
    addRequest(req, options) {
      req.path = `http://${options.host}${req.path}`;
      super.addRequest(req, options);
    }

    createConnection(_, done) {
      setImmediate(() => done(null, connectTo(server)));
    }
  }
  const get = (agent) => once(http.get("http://h/a", { agent }), "response").then(([res]) => text(res), ({ code }) => code);
  const { globalAgent } = http;
  http.globalAgent = new Proxying();
  const byDefault = get();
  http.globalAgent = globalAgent;
  const failing = Object.assign(new http.Agent(), { createConnection: (_, done) => done(Object.assign(new Error(), { code: "EBARRED" })) });
  return [await byDefault, await get(new Proxying()), await get(failing), codeOf(() => http.get({ agent: {} }))];
});
