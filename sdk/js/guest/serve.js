// The module `driftwood`: a server that takes one request on each connection.

import { acceptUsers } from "./accept.js";
import { decoded } from "./body.js";
import { concat } from "./bytes.js";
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
    return serverError();
  });
  if (outcome instanceof Response) {
    await writeResponse(connection, request, outcome).catch((error) => reportUnlessAborted(error, request));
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

function serverError() {
  return new Response("Internal Server Error\n", { status: 500 });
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

/** Every body goes in chunks, so that a cut one does not look whole. The anchor takes them apart for a user of HTTP/1.0. */
async function writeResponse(connection, request, { status, statusText, headers, body }) {
  const untrue = ["connection", "content-length", "transfer-encoding", decoded.has(body) && "content-encoding"];
  const fields = [...headers].filter(([name]) => !untrue.includes(name));
  const begin = (...framing) => writeHead(connection, `HTTP/1.1 ${status} ${statusText}`, [...fields, ["connection", "close"], ...framing]);
  const reader = body?.getReader();
  const cancel = () => reader?.cancel(request.signal.reason).catch(() => {});
  if (request.method === "HEAD" || status === 204 || status === 304 || request.signal.aborted) {
    cancel();
    return begin();
  }
  request.signal.addEventListener("abort", cancel);
  const read = async () => {
    const { done, value } = (await reader?.read()) ?? { done: true };
    if (done) return null;
    if (value instanceof Uint8Array) return value;
    cancel();
    throw new TypeError("the stream of a Response must give Uint8Arrays");
  };
  begin(["transfer-encoding", "chunked"]);
  for (let piece; (piece = await read()); ) {
    writeChunk(connection, piece);
    await connection.flushed();
    // Reads that never wait would keep the connection's end from being seen.
    if (connection.isBroken) return void cancel();
  }
  connection.write(LAST_CHUNK);
}
