// See mod.rs.

import http from "node:http";

let count = 0;
const server = http.createServer({ keepAliveTimeout: 100, keepAliveTimeoutBuffer: 0 }, (request, answer) => {
  if (request.method === "POST") console.log(`${request.socket.acceptedAt ?? ++count} ${request.url}`);
  request.socket.acceptedAt = undefined;
  answer.writeHead(204).end();
});
server.on("connection", (socket) => (socket.acceptedAt = ++count));
server.listen(0, "127.0.0.1", () => console.log(`${server.address().port}`));
process.stdin.resume().on("end", () => process.exit());
