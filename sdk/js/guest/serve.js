// The module `driftwood`: a server that takes one request on each connection.

import { concat } from "./bytes.js";
import { Connection } from "./connection.js";
import { acceptUpgrade } from "./handshake.js";
import { LAST_CHUNK, readBody, readRequestHead, whenEnded, writeChunk, writeHead } from "./http.js";
import { keepAliveForever } from "./lifetime.js";
import { callBack, report } from "./report.js";
import { answerAboutState, isAboutState } from "./state.js";
import { ACCEPTED, WebSocket } from "./websocket.js";

const MAX_BODY_BYTES = 64 << 20;

let isServing = false;

/** See driftwood.d.ts. */
export function serve(handlers) {
  if (!handlers?.websocket && !handlers?.fetch) throw new TypeError("write serve({ websocket(socket) { … } })");
  acceptForever((connection) => handle(connection, handlers));
}

/** Gives every user's connection to `handleConnection`, and closes it if that fails. */
export function acceptForever(handleConnection) {
  if (isServing) throw Object.assign(new Error("a program has one server, which gets all its users"), { code: "EADDRINUSE" });
  isServing = true;
  keepAliveForever();
  (async () => {
    for (;;) {
      const connection = await Connection.accept();
      // A user who disconnects or sends invalid HTTP is not an error in the program.
      handleConnection(connection).catch(() => connection.close());
    }
  })();
}

async function handle(connection, handlers) {
  const departure = new AbortController();
  const head = await readRequestHead(connection);
  const request = await readRequest(connection, head, departure.signal);
  if (isAboutState(head.line, handlers)) return answerAboutState(connection, request, handlers);
  const key = request.headers.get("sec-websocket-key");
  if (key && handlers.websocket) {
    await acceptUpgrade(connection, key);
    const socket = new WebSocket(request.url.replace("http", "ws"), { [ACCEPTED]: connection });
    socket.addEventListener("close", () => departure.abort());
    return callBack(handlers.websocket, handlers, socket, request);
  }
  let isAnswered = false;
  whenEnded(connection).then(() => isAnswered || departure.abort());
  const response = await respond(handlers, request);
  await writeResponse(connection, request, response).catch((error) => reportUnlessAborted(error, request));
  isAnswered = true;
  await connection.close();
}

function reportUnlessAborted(error, { signal }) {
  if (error !== signal.reason) report(error);
}

async function respond(handlers, request) {
  if (!handlers.fetch) return new Response("This address takes a WebSocket.\n", { status: 426 });
  try {
    const response = await handlers.fetch(request);
    if (response instanceof Response) return response;
    throw new TypeError("the `fetch` handler must return a Response");
  } catch (error) {
    reportUnlessAborted(error, request);
    return new Response("Internal Server Error\n", { status: 500 });
  }
}

async function readRequest(connection, { line: [method, target], headers }, signal) {
  const parts = [];
  let room = MAX_BODY_BYTES;
  for await (const part of readBody(connection, headers, 0)) {
    if ((room -= part.length) < 0) throw new RangeError("the request's body is too long");
    parts.push(part);
  }
  const body = ["GET", "HEAD"].includes(method) ? undefined : concat(parts);
  return new Request(`http://${headers.get("host") ?? "localhost"}${target}`, { method, headers, body, signal });
}

async function writeResponse(connection, request, { status, statusText, headers, body }) {
  const isBodiless = request.method === "HEAD" || status === 204 || status === 304;
  const fields = [...headers].filter(([name]) => !["connection", "content-length", "transfer-encoding"].includes(name));
  fields.push(["connection", "close"]);
  if (!isBodiless) fields.push(["transfer-encoding", "chunked"]);
  writeHead(connection, `HTTP/1.1 ${status} ${statusText}`, fields);
  if (isBodiless) return;
  for await (const chunk of body ?? []) {
    if (connection.isBroken) return;
    if (!(chunk instanceof Uint8Array)) throw new TypeError("the stream of a Response must give Uint8Arrays");
    writeChunk(connection, chunk);
    await connection.flushed();
  }
  connection.write(LAST_CHUNK);
}
