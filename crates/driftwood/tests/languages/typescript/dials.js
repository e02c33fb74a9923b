// Prints what becomes of connections to an open port and to a closed one. Node.js must print the same.

import { once } from "node:events";
import http from "node:http";
import net from "node:net";

const [OPEN, CLOSED] = [process.env.OPEN, process.env.CLOSED].map(Number);
const HOST = "127.0.0.1";

const USES = {
  waits: (socket) => socket.on("connect", () => socket.end()),
  "ends at once": (socket) => socket.end(),
  "writes at once"(socket, note) {
    socket.write("a", (error) => note(error ? "unwritten" : "written"));
    socket.end("b");
  },
  "writes much": (socket) => socket.end(Buffer.alloc(3e6)),
  "writes before and after": (socket) => socket.on("connect", () => socket.end("b")).write("a"),
  "gives up"(socket, note) {
    socket.write("a", (error) => note(error?.code));
    socket.destroy();
  },
};

async function lifeOf(socket, port, use) {
  const seen = [];
  let received = "";
  for (const event of ["connect", "ready", "end"]) socket.once(event, () => seen.push(event));
  socket.once("error", (error) => seen.push(error.code, error.syscall, error.message, error.port));
  socket.on("data", (bytes) => (received += bytes));
  use(socket.connect(port, HOST), (note) => seen.push(note));
  seen.push(socket.readyState);
  seen.push(await new Promise((resolve) => socket.once("close", resolve)));
  return JSON.stringify([seen, received.length, received.slice(0, 2)]);
}

for (const [name, use] of Object.entries(USES)) {
  for (const port of [OPEN, CLOSED]) console.log(name, await lifeOf(new net.Socket(), port, use));
}

const again = new net.Socket();
for (const port of [CLOSED, CLOSED, OPEN]) console.log("again", await lifeOf(again, port, port === OPEN ? USES["writes before and after"] : () => {}));

console.log("http", (await once(http.get({ host: HOST, port: CLOSED }), "error"))[0].code);

// More than a program may have open.
const lives = new Set();
for (let count = 0; count < 300; count++) {
  for (const port of [OPEN, CLOSED]) lives.add(await lifeOf(new net.Socket(), port, USES.waits));
  lives.add(await lifeOf(new net.Socket(), OPEN, USES["gives up"]));
}
console.log(...lives);
