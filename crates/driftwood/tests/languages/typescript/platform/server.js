// What the probes fetch from. It runs in Node.js, prints its port, and ends with its standard input.

import { createServer } from "node:http";
import { buffer } from "node:stream/consumers";
import { setTimeout as sleep } from "node:timers/promises";

async function sendLines({ count, width = 0, end }, response) {
  for (let number = 0; number < count; number++) {
    response.write(`${number}`.padEnd(width) + "\n");
    await sleep(1);
  }
  if (end === "well") response.end();
  if (end === "badly") response.destroy();
}

/** The paths of the requests to /noted that have arrived whole, since it was last asked. */
const noted = [];

const server = createServer(async (request, response) => {
  const { status = 200, reason, hex, ...headers } = Object.fromEntries(new URL(request.url, "http://server").searchParams);
  if (request.url.startsWith("/lines")) return sendLines(headers, response);
  if (request.url === "/loop") return response.writeHead(302, { location: "/loop" }).end();
  if (request.url === "/notes") return response.end(noted.splice(0).join());
  const body = await buffer(request).catch(() => {});
  if (!body) return;
  if (request.url.startsWith("/noted")) noted.push(request.url);
  response.setHeader("x-agent", `${request.headers["user-agent"]} ${request.headers.accept}`);
  response.writeHead(Number(status), reason, { connection: "close", "content-type": request.headers["content-type"] ?? "none", ...headers });
  response.end(hex === undefined ? body : Buffer.from(hex, "hex"));
});
server.listen(0, "127.0.0.1", () => console.log(server.address().port));
process.stdin.on("end", () => process.exit()).resume();
