// The module `driftwood`: just enough of an HTTP/1.1 server for one request on each connection.

import { concat, Connection } from "./connection.js";
import { keepAliveForever } from "./lifetime.js";
import { callBack, report } from "./report.js";
import { ACCEPTED, WebSocket } from "./websocket.js";

const WEBSOCKET_GUID = "258EAFA5-E914-47DA-95CA-C5AB0DC85B11";
const MAX_BODY_BYTES = 64 << 20;

const encoder = new TextEncoder();

/** See driftwood.d.ts. */
export function serve(handlers) {
  if (!handlers?.websocket && !handlers?.fetch) throw new TypeError("write serve({ websocket(socket) { … } })");
  keepAliveForever();
  (async () => {
    for (;;) {
      const connection = await Connection.accept();
      // A user who disconnects or sends invalid HTTP is not an error in the program.
      handle(connection, handlers).catch(() => connection.close());
    }
  })();
}

async function handle(connection, handlers) {
  const request = await readRequest(connection);
  const key = request.headers.get("sec-websocket-key");
  if (key && handlers.websocket) {
    const digest = await crypto.subtle.digest("SHA-1", encoder.encode(key + WEBSOCKET_GUID));
    const proof = btoa(String.fromCharCode(...new Uint8Array(digest)));
    const headers = { upgrade: "websocket", connection: "Upgrade", "sec-websocket-accept": proof };
    writeHead(connection, "101 Switching Protocols", Object.entries(headers));
    const socket = new WebSocket(request.url.replace("http", "ws"), ACCEPTED, connection);
    return callBack(handlers.websocket, handlers, socket, request);
  }
  await writeResponse(connection, request, await respond(handlers, request));
  await connection.close();
}

async function respond(handlers, request) {
  if (!handlers.fetch) return new Response("This address takes a WebSocket.\n", { status: 426 });
  try {
    const response = await handlers.fetch(request);
    if (response instanceof Response) return response;
    throw new TypeError("the `fetch` handler must return a Response");
  } catch (error) {
    report(error);
    return new Response("Internal Server Error\n", { status: 500 });
  }
}

async function readRequest(connection) {
  const [method, target] = (await connection.readLine()).split(" ");
  const headers = new Headers();
  for (let line; (line = await connection.readLine()); ) {
    const colon = line.indexOf(":");
    headers.append(line.slice(0, colon), line.slice(colon + 1).trim());
  }
  const body = ["GET", "HEAD"].includes(method) ? undefined : await readBody(connection, headers);
  return new Request(`http://${headers.get("host") ?? "localhost"}${target}`, { method, headers, body });
}

async function readBody(connection, headers) {
  let room = MAX_BODY_BYTES;
  const take = (count) => {
    if (!(count >= 0 && (room -= count) >= 0)) throw new RangeError("the request's body is too long");
    return connection.read(count);
  };
  if (!headers.has("transfer-encoding")) return take(Number(headers.get("content-length")));
  const parts = [];
  for (let count; (count = parseInt(await connection.readLine(), 16)) !== 0; await connection.readLine()) {
    parts.push(await take(count));
  }
  return concat(parts);
}

function writeHead(connection, status, headers) {
  const lines = headers.map(([name, value]) => `${name}: ${value}\r\n`);
  connection.write(encoder.encode(`HTTP/1.1 ${status}\r\n${lines.join("")}\r\n`));
}

async function writeResponse(connection, request, { status, statusText, headers, body }) {
  const isBodiless = request.method === "HEAD" || status === 204 || status === 304;
  const fields = [...headers].filter(([name]) => !["connection", "content-length", "transfer-encoding"].includes(name));
  fields.push(["connection", "close"]);
  if (!isBodiless) fields.push(["transfer-encoding", "chunked"]);
  writeHead(connection, `${status} ${statusText}`, fields);
  if (isBodiless) return;
  for await (const chunk of body ?? []) {
    if (connection.isBroken) return;
    if (chunk.length === 0) continue;
    connection.write(concat([encoder.encode(`${chunk.length.toString(16)}\r\n`), chunk, encoder.encode("\r\n")]));
    await connection.flushed();
  }
  connection.write(encoder.encode("0\r\n\r\n"));
}
