// The resuming client over sockets that the test plays, in virtual time.

import assert from "node:assert/strict";
import { afterEach, beforeEach, mock, test } from "node:test";

const page = new EventTarget();
globalThis.addEventListener = page.addEventListener.bind(page);
const { Connection } = await import("../../../../sdk/client/connection.js");
const { webSocketWith } = await import("../../../../sdk/client/websocket.js");

beforeEach(() => {
  mock.timers.enable({ apis: ["setTimeout", "Date"] });
  mock.method(performance, "now", () => Date.now());
});
afterEach(() => mock.reset());

function pass(ms) {
  for (let left = ms; left > 0; left -= 10) mock.timers.tick(10);
}

function connect({ urls = ["ws://a", "ws://b"], sockets = [], handshakesMax } = {}) {
  const errors = [];
  const dial = (url, _, events) => {
    const sent = [];
    const send = (it) => sent.push(typeof it === "string" ? JSON.parse(it) : { type: "bytes", length: it.length });
    const socket = { url, events, sent, send, close: () => (socket.isClosed = true) };
    sockets.push(Object.assign(socket, { hear: (it) => events.message(JSON.stringify(it)), types: () => sent.map((it) => it.type) }));
    return socket;
  };
  const events = { head() {}, bytes() {}, end() {}, error: (it) => errors.push(it) };
  const connection = new Connection(Object.assign(dial, { handshakesMax }), urls, {}, events);
  const next = () => (pass(200), sockets.at(-1).events.open(), sockets.at(-1));
  return { connection, sockets, errors, next };
}

const ACCEPTED = { type: "accepted", window_ms: 120_000 };

test("an open counts only the opens before it, and says how old the first is", () => {
  const { sockets, next } = connect();
  sockets[0].events.close();
  const claims = [0, 60_000, 3_600_000].map((suspendedMs) => {
    mock.timers.setTime(Date.now() + suspendedMs);
    const socket = next();
    const [{ attempt, is_new, age_ms }] = socket.sent;
    socket.hear({ type: "move" });
    sockets.at(-1).events.close();
    return [attempt, is_new, Math.round(age_ms / 60_000)];
  });
  assert.deepEqual(claims, [[1, true, 0], [2, true, 1], [3, false, 61]]);
});

test("a close is clean only with a code that a frame may carry", async () => {
  for (const [sent, code, wasClean] of [[1000, 1000, true], [1012, 1012, true], [4999, 4999, true], [999, 1006, false], [1005, 1006, false], [1006, 1006, false], [2000, 1006, false]]) {
    let anchor;
    const WebSocket = webSocketWith((_url, _protocol, events) => ((anchor = events), { send() {}, close() {} }));
    const closed = new Promise((resolve) => (new WebSocket("ws://a").onclose = resolve));
    anchor.open();
    for (const it of [ACCEPTED, { type: "head", status: 101, reason: "", headers: [] }]) anchor.message(JSON.stringify(it));
    anchor.message(Uint8Array.of(0x88, 2, sent >> 8, sent & 0xff));
    const event = await closed;
    assert.deepEqual([event.code, event.wasClean], [code, wasClean]);
  }
});

test("a handshake's status is an answer only if it refuses a request that never left", () => {
  for (const [status, hasLeft, expected] of [[200, false, undefined], [503, false, 503], [503, true, undefined]]) {
    const { sockets, errors, next } = connect();
    if (hasLeft) next();
    for (; errors.length === 0; pass(10)) if (!sockets.at(-1).isClosed) sockets.at(-1).events.close("refused", status);
    assert.equal(errors[0].status, expected);
  }
});

test("the last bytes and the goodbye go on each socket until one confirms them", () => {
  const { connection, sockets, next } = connect();
  next().hear(ACCEPTED);
  connection.write(new Uint8Array(9));
  connection.close();
  sockets[0].events.close();
  assert.deepEqual(next().types(), ["open", "bytes", "bye"]);
  sockets[1].events.close(undefined, undefined, 1000);
  pass(5000);
  assert.deepEqual(sockets.map((it) => it.isClosed), [true, true]);
});

test("an upload that has had its answer waits for as long as its socket lives", () => {
  const { connection, next } = connect();
  const socket = next();
  socket.hear(ACCEPTED);
  connection.write(new Uint8Array(300_000));
  connection.close();
  const passWindow = () => {
    for (let second = 0; second < 130; second++, pass(1000)) socket.hear({ type: "pong" });
  };
  passWindow();
  assert.ok(!socket.isClosed);
  socket.hear({ type: "ack", sent: 100_000 });
  assert.equal(socket.types().at(-1), "bye");
  passWindow();
  assert.ok(socket.isClosed);
});

test("a request that is told to move begins anew only if its anchor has withdrawn it", () => {
  for (const isWithdrawn of [true, false]) {
    const { next } = connect();
    const first = next();
    first.hear({ type: "move" });
    assert.deepEqual(first.types(), ["open", "withdraw"]);
    if (isWithdrawn) first.hear({ type: "withdrawn" });
    pass(1000);
    const [{ attempt, age_ms, secret }] = next().sent;
    assert.deepEqual([attempt === 1, age_ms === 0, secret !== first.sent[0].secret], Array(3).fill(isWithdrawn));
  }
});

test("a socket that is left for another stays until that is accepted", () => {
  const { sockets, next } = connect();
  [ACCEPTED, { type: "move" }].forEach(next().hear);
  const second = next();
  assert.ok(!sockets[0].isClosed);
  second.hear(ACCEPTED);
  assert.ok(sockets[0].isClosed);
});

test("on a slow line, both ends hear of each other between the bytes", () => {
  const { connection, next } = connect();
  const socket = next();
  for (let second = 0; second < 4; second++) {
    pass(1000);
    socket.events.message(new Uint8Array(500));
  }
  connection.write(new Uint8Array(5000));
  assert.deepEqual(socket.types(), ["open", "ping", "bytes", "ping", "bytes"]);
});

test("hundreds of connections take turns at their handshakes, and wait for a silent anchor only once", () => {
  const sockets = [];
  const all = Array.from({ length: 300 }, () => connect({ urls: ["ws://silent", "ws://far"], sockets, handshakesMax: 4 }));
  const opened = [];
  for (let ms = 0; ms < 35_000; ms += 100, pass(100)) {
    opened.forEach((it) => it.hear({ type: "pong" }));
    const oldest = sockets.find((it) => it.url === "ws://far/" && !it.isClosed && !opened.includes(it));
    if (oldest) opened.push(oldest);
    oldest?.events.open();
  }
  assert.deepEqual([opened.length, all.flatMap((it) => it.errors)], [300, []]);
});

test("a quiet socket is kept for as long as its pings are answered, and no longer", () => {
  const { sockets, next } = connect();
  const socket = next();
  socket.hear(ACCEPTED);
  for (let second = 0; second < 600; second++, pass(1000)) {
    if (socket.sent.splice(0).some((it) => it.type === "ping")) socket.hear({ type: "pong" });
  }
  assert.deepEqual([sockets.length, socket.isClosed], [1, undefined]);
  pass(6000);
  assert.ok(socket.isClosed);
});

test("a page that is leaving says so, and then runs as far ahead as its anchor allows", () => {
  for (const [leaving_bytes, expected] of [[64 << 20, 300_000], [undefined, 256 << 10]]) {
    const { connection, next } = connect();
    const socket = next();
    socket.hear({ ...ACCEPTED, leaving_bytes });
    page.dispatchEvent(new Event("pagehide"));
    socket.sent.length = 0;
    connection.write(new Uint8Array(300_000));
    page.dispatchEvent(new Event("pageshow"));
    assert.equal(socket.sent.reduce((sum, it) => sum + (it.length ?? 0), 0), expected);
    assert.deepEqual(socket.sent[0], { type: "leaving", sent: 300_000 });
  }
});

test("a request that has left is tried for two minutes, however many sockets it loses before it is accepted", () => {
  const { sockets, errors, next } = connect();
  for (let lost = 0; lost < 4; lost++) {
    const socket = next();
    for (let second = 0; second < 12; second++, pass(1000)) socket.hear({ type: "pong" });
    socket.events.close();
  }
  assert.deepEqual(errors, []);
  for (; errors.length === 0; pass(100)) if (!sockets.at(-1).isClosed) sockets.at(-1).events.close("refused");
  assert.ok(Date.now() >= 120_000 && Date.now() < 140_000);
});
