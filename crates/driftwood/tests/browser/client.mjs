// The resuming client in Node, installed as a user would, against the probe.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { randomBytes } from "node:crypto";
import { on, once } from "node:events";
import { mkdtempSync, writeFileSync } from "node:fs";
import { createServer } from "node:http";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { Network } from "./network.mjs";
import { CLIENT, answering, kill, urlsOf } from "./rig.mjs";

const cwd = mkdtempSync(join(tmpdir(), "user-"));
writeFileSync(join(cwd, "package.json"), "{}");
writeFileSync(join(cwd, "main.mjs"), 'export * from "driftwood-client";');
execFileSync("npm", ["install", "--offline", "--no-audit", "--install-links", CLIENT], { cwd });
const { WebSocket, fetch } = await import(join(cwd, "main.mjs"));

const network = await Network.to(urlsOf("probe"));
const { urls } = network;
const saying = (head, body = "") => urls.map((url) => answering(url, `HTTP/1.1 ${head}\r\n\r\n${body}`));
const textOf = async (...request) => (await fetch(...request)).text();

// Bodies end where their framing says, and one that is cut short is an error.
const CHUNKED = "200 OK\r\nTransfer-Encoding: chunked";
assert.equal(await textOf(saying(CHUNKED, "2;a=b\r\nhe\r\n3\r\nllo\r\n0\r\nA: b\r\n\r\n")), "hello");
assert.equal(await textOf(saying("200 OK\r\nContent-Length: 2", "hi")), "hi");
assert.equal(await textOf(saying("200 OK", "until the end")), "until the end");
assert.equal((await fetch(saying("204 No Content"))).body, null);
assert.equal(await textOf(saying("200 OK\r\nContent-Length: 2"), { method: "HEAD" }), "");
await assert.rejects(textOf(saying(CHUNKED, "5\r\nhe")), TypeError);
await assert.rejects(textOf(saying("200 OK\r\nContent-Length: 5", "he")), TypeError);

const post = { method: "POST", body: "text", headers: { "X-Mine": "1" } };
const redirected = await fetch(saying("303 See Other\r\nLocation: /show\r\nContent-Length: 0"), post);
assert.deepEqual([redirected.redirected, redirected.url], [true, `${urls[0]}show`]);
assert.match(await redirected.text(), /^GET \/show\n.*X-Mine: 1/s);
const elsewhere = createServer((_, answer) => answer.end()).listen(0, "127.0.0.1").unref();
await once(elsewhere, "listening");
const target = `http://127.0.0.1:${elsewhere.address().port}/`;
const left = await fetch(saying(`302 Found\r\nLocation: ${target}\r\nContent-Length: 0`));
assert.deepEqual([left.redirected, left.url], [true, target]);
assert.match(await textOf(new Request(`${urls[1]}show?a`, post)), /^POST \/show\?a\n.*Content-Length: 4/s);
assert.equal((await fetch(new URL("/nobody/", urls[0]))).status, 404);
await assert.rejects(fetch(urls, { signal: AbortSignal.abort() }), { name: "AbortError" });

// Each message comes back once and in order, although sockets are cut all along and an anchor dies.
const socket = Object.assign(new WebSocket(urls), { binaryType: "arraybuffer" });
assert.throws(() => socket.send("early"), { name: "InvalidStateError" });
await once(socket, "open");
let pauses = 0;
socket.onpause = () => pauses++;
socket.onclose = ({ code, reason }) => assert.fail(`closed with ${code}: ${reason}`);
const echoes = on(socket, "message");
for (let round = 0; round < 30; round++) {
  const messages = [0, 125, 126, 65_535, 65_536, round % 10 === 0 ? 3 << 20 : 1].map((it) => randomBytes(it));
  messages.push(`№${round}`, "");
  messages.forEach((it, index) => socket.send(index === 1 ? new Blob([it]) : it));
  for (const [index, message] of messages.entries()) {
    const [{ data }] = (await echoes.next()).value;
    assert.ok(typeof message === "string" ? data === message : message.equals(Buffer.from(data)), `${round}.${index}`);
    if (index === round % messages.length) network.cut();
  }
  if (round === 15) kill("anchor-0");
}
assert.ok(pauses >= 20, `only ${pauses} pauses`);
socket.onclose = null;
socket.close(4000, "enough");
const [{ code, wasClean }] = await once(socket, "close");
assert.deepEqual([code, wasClean, socket.readyState], [4000, true, WebSocket.CLOSED]);

// Once the window has passed, the client gives up.
const obeying = new WebSocket(urls, ["other", "obey"]);
await once(obeying, "open");
assert.equal(obeying.protocol, "obey");
network.goOffline();
network.cut();
const [closed] = await once(obeying, "close");
assert.deepEqual([closed.code, closed.wasClean], [1006, false]);
