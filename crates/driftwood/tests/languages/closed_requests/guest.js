// See mod.rs.

import net from "node:net";

let isBusy = process.env.MODE === "busy";
(function compute() {
  for (let count = 0; count < 20_000; count++);
  if (isBusy) setImmediate(compute);
})();

const call = (port, path, init) => fetch(`http://127.0.0.1:${port}${path}`, init);
const ports = process.env.PORTS.split(" ");
for (const port of ports.slice(0, 3)) {
  for (let number = 0; number < 12; number++) {
    if (number % 3 === 0) {
      await call(port, "/");
      await new Promise((resolve) => setTimeout(resolve, 80 + 3 * number));
    }
    const request = `POST /${number} HTTP/1.1\r\nHost: a\r\nContent-Length: 0\r\n\r\n`;
    const socket = net.connect(Number(port), "127.0.0.1", () => socket.end(request, () => socket.destroy()));
    await new Promise((resolve) => socket.on("close", resolve));
  }
  await call(port, "/");
}
await call(ports[4], "/late", { method: "POST", signal: AbortSignal.timeout(500) }).catch(() => {});
await call(ports[3], "/");
await call(ports[4], "/after");
isBusy = false;
console.log("done");
