// What the probes fetch from. It runs in Node.js, prints its port, and ends with its standard input.

import { createServer } from "node:http";
import { buffer } from "node:stream/consumers";

const server = createServer(async (request, response) => {
  const { status = 200, reason, hex, ...headers } = Object.fromEntries(new URL(request.url, "http://server").searchParams);
  const body = await buffer(request);
  response.setHeader("x-agent", `${request.headers["user-agent"]} ${request.headers.accept}`);
  response.writeHead(Number(status), reason, { connection: "close", "content-type": request.headers["content-type"] ?? "none", ...headers });
  response.end(hex === undefined ? body : Buffer.from(hex, "hex"));
});
server.listen(0, "127.0.0.1", () => console.log(server.address().port));
process.stdin.on("end", () => process.exit()).resume();
