// The module `driftwood`: a server that takes one request on each connection.

import { acceptUsers } from "./accept.js";
import { concat } from "./bytes.js";
import { decoded } from "./decompress.js";
import { acceptUpgrade } from "./handshake.js";
import { LAST_CHUNK, readBody, readRequestHead, writeChunk, writeHead } from "./http.js";
import { callBack, report } from "./report.js";
import { answerAboutState, isAboutState } from "./state.js";
import { ACCEPTED, WebSocket } from "./websocket.js";

const MAX_BODY_BYTES = 64 << 20;

/** See driftwood.d.ts. */
export function serve(handlers) {
  if (!handlers?.websocket && !handlers?.fetch) throw new TypeError("write serve({ websocket(socket) { … } })");
  acceptUsers((connection) => handle(connection, handlers));
}

async function handle(connection, handlers) {
  const departure = new AbortController();
  const head = await readRequestHead(connection);
  const request = await readRequest(connection, head, departure.signal);
  if (isAboutState(head.line, handlers)) return answerAboutState(connection, request, handlers);
  // A handler may never return, so the connection is given back without waiting for it.
  const stopWatching = connection.watchForEnd(() => (connection.close(), departure.abort()));
  const key = handlers.websocket && request.headers.get("sec-websocket-key");
  const outcome = await (key ? agreeOnTerms(handlers, request) : respond(handlers, request)).catch((error) => {
    reportUnlessAborted(error, request);
    return new Response("Internal Server Error\n", { status: 500 });
  });
  if (outcome instanceof Response) {
    await writeResponse(connection, request, outcome, head.line[2] !== "HTTP/1.0").catch((error) => reportUnlessAborted(error, request));
    if (connection.isBroken) departure.abort();
    return connection.close();
  }
  stopWatching();
  if (request.signal.aborted) return;
  await acceptUpgrade(connection, key, outcome);
  const socket = new WebSocket(request.url.replace("http", "ws"), { [ACCEPTED]: connection });
  socket.protocol = outcome.protocol;
  socket.addEventListener("close", () => departure.abort());
  callBack(handlers.websocket, handlers, socket, request);
}

/** Returns the Response that refuses a WebSocket, or the protocol and the headers that accept it. */
async function agreeOnTerms(handlers, request) {
  const offered = request.headers.get("sec-websocket-protocol")?.match(/[^\s,]+/g) ?? [];
  const terms = await handlers.handshake?.(request, offered.slice());
  if (terms instanceof Response) return terms;
  // To take `false` for consent would let in whoever was meant to be kept out.
  if (terms !== undefined && terms?.constructor !== Object) throw new TypeError("`handshake` must return a Response, { protocol, headers } or nothing");
  const { protocol = offered[0] ?? "", headers } = terms ?? {};
  if (protocol !== "" && !offered.includes(protocol)) throw new TypeError(`the user has not offered the protocol ${protocol}`);
  return { protocol, headers: new Headers(headers) };
}

function reportUnlessAborted(error, { signal }) {
  if (error !== signal.reason) report(error);
}

async function respond(handlers, request) {
  if (!handlers.fetch) return new Response("This address takes a WebSocket.\n", { status: 426 });
  const response = await handlers.fetch(request);
  if (response instanceof Response) return response;
  throw new TypeError("the `fetch` handler must return a Response");
}

async function readRequest(connection, { line: [method, target], headers }, signal) {
  const parts = [];
  let room = MAX_BODY_BYTES;
  for await (const part of readBody(connection, headers)) {
    if ((room -= part.length) < 0) throw new RangeError("the request's body is too long");
    parts.push(part);
  }
  const body = ["GET", "HEAD"].includes(method) ? undefined : concat(parts);
  return new Request(`http://${headers.get("host") ?? "localhost"}${target}`, { method, headers, body, signal });
}

async function writeResponse(connection, request, { status, statusText, headers, body }, isChunked) {
  const isBodiless = request.method === "HEAD" || status === 204 || status === 304;
  const untrue = ["connection", "content-length", "transfer-encoding", decoded.has(body) && "content-encoding"];
  const fields = [...headers].filter(([name]) => !untrue.includes(name));
  fields.push(["connection", "close"]);
  if (!isBodiless && isChunked) fields.push(["transfer-encoding", "chunked"]);
  writeHead(connection, `HTTP/1.1 ${status} ${statusText}`, fields);
  const reader = body?.getReader();
  const cancel = () => reader?.cancel(request.signal.reason).catch(() => {});
  if (isBodiless || request.signal.aborted) return void cancel();
  request.signal.addEventListener("abort", cancel);
  for (let next; reader && !(next = await reader.read()).done; ) {
    if (!(next.value instanceof Uint8Array)) {
      cancel();
      throw new TypeError("the stream of a Response must give Uint8Arrays");
    }
    if (isChunked) writeChunk(connection, next.value);
    else connection.write(new Uint8Array(next.value));
    await connection.flushed();
    // Reads that never wait would keep the connection's end from being seen.
    if (connection.isBroken) return void cancel();
  }
  if (isChunked) connection.write(LAST_CHUNK);
}
