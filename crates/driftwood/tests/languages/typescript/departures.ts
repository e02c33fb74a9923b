// Each kind of server, with handlers that wait for ever and never read. It counts the users who leave.

import http from "node:http";
import net from "node:net";
import { setTimeout as sleep } from "node:timers/promises";

import { serve } from "driftwood";

let [arrived, left] = [0, 0];
const count = () => `${arrived} came, ${left} left.`;
const leave = () => void left++;
const never = new Promise<never>(() => {});

const KINDS = {
  serve: () =>
    serve({
      fetch({ url, signal }) {
        if (url.endsWith("/count")) return new Response(count());
        arrived++;
        if (url.endsWith("/events")) return new Response(new ReadableStream({ cancel: leave }));
        signal.onabort = leave;
        return never;
      },
    }),

  http() {
    const server = http.createServer(async (req, res) => {
      if (req.url === "/count") return res.end(count());
      if (req.url === "/address") return res.end(`${req.socket.remoteAddress}, ${await second}`);
      if (req.url === "/flowing") return flow(res);
      if (req.url === "/accept") return void (accepted = readAfterAnswer(req, res));
      if (req.url === "/flush") return void (accepted = endAfterReading(req, res));
      if (req.url === "/accepted") return res.end(await accepted);
      arrived++;
      res.on("close", leave);
      if (req.url === "/events") res.flushHeaders();
    });
    server.listen(80);
    const second = new Promise((resolve) => http.createServer().listen(81).on("error", ({ code }) => resolve(code)));
  },

  net() {
    const server = net.createServer((socket) => {
      socket.once("data", (head) => {
        if (head.includes("/count")) return socket.end(`HTTP/1.1 200 OK\r\ncontent-length: ${count().length}\r\n\r\n${count()}`);
        arrived++;
        if (head.includes("/flood")) socket.pause();
        socket.on("error", () => {}).on("close", leave);
      });
    });
    Object.assign(server, { requestTimeout: 100 }).listen(80);
  },
};

let accepted: Promise<string> | undefined;

/** Reads most of the body only well after its answer. */
function readAfterAnswer(req: http.IncomingMessage, res: http.ServerResponse): Promise<string> {
  let bytes = 0;
  req.on("data", (piece) => (bytes += piece.length)).once("data", () => req.pause());
  setTimeout(() => res.writeHead(202).end("accepted", () => setTimeout(() => req.resume(), 500)), 500);
  return new Promise((resolve) => req.on("error", () => {}).on("close", () => resolve(`read ${bytes}.`)));
}

/** Sends its whole answer, reads the body slowly, and calls `end` only then. */
async function endAfterReading(req: http.IncomingMessage, res: http.ServerResponse): Promise<string> {
  let bytes = 0;
  await sleep(500);
  res.writeHead(202, { "content-length": 2 }).write("ok");
  await sleep(500);
  try {
    for await (const piece of req) bytes += piece.length;
  } catch (error) {
    return `${error} after ${bytes}.`;
  }
  await new Promise((resolve) => res.end(resolve));
  return `read ${bytes}.`;
}

/** Writes for twice as long as the timeout, and then falls silent. Its timers fire in order, however slow the machine. */
function flow(res: http.ServerResponse) {
  let pieces = 0;
  const writer = setInterval(() => (res.write("#"), ++pieces === 20 && clearInterval(writer)), 10);
  res.setTimeout(100, () => (clearInterval(writer), res.end(`timed out after ${pieces}`)));
}

export const serveDepartures = () => KINDS[process.env.KIND!]();
