// The module `driftwood`: a server that takes one request on each connection.

import { acceptUsers } from "./accept.js";
import { decoded } from "./body.js";
import { TooLong } from "./byte-streams.js";
import { noteSocket } from "./carry/pending.js";
import { answerByPlan, isByPlan } from "./carry/request.js";
import { acceptUpgrade } from "./handshake.js";
import { LAST_CHUNK, readRequestHead, writeChunk, writeHead } from "./http.js";
import { callBack, report } from "./report.js";
import { answerAboutState, isAboutState } from "./state.js";
import { Upload } from "./upload.js";
import { ACCEPTED, WebSocket } from "./websocket.js";

/** See driftwood.d.ts. */
export function serve(handlers) {
  if (!handlers?.websocket && !handlers?.fetch) throw new TypeError("write serve({ websocket(socket) { … } })");
  acceptUsers((connection) => handle(connection, handlers));
}

async function handle(connection, handlers) {
  const departure = new AbortController();
  const { line, headers } = await readRequestHead(connection);
  if (isByPlan(line, headers, Boolean(handlers.saveState))) return answerByPlan(connection, { line, headers });
  const [method, target] = line;
  const upload = ["GET", "HEAD"].includes(method) ? undefined : new Upload(connection, headers, departure);
  const request = new Request(`http://${headers.get("host") ?? "localhost"}${target}`, { method, headers, body: upload?.stream, signal: departure.signal });
  if (isAboutState(line, handlers)) return answerAboutState(connection, request, handlers);
  // A handler may never return, so the connection is given back without waiting for it.
  const leave = () => (connection.close(), departure.abort());
  const stopWatching = upload ? undefined : connection.watchForEnd(leave);
  upload?.ended.then((hasLasted) => (hasLasted ? connection.watchForEnd(leave) : leave()));
  const key = handlers.websocket && !upload && request.headers.get("sec-websocket-key");
  const outcome = await (key ? agreeOnTerms(handlers, request) : respond(handlers, request)).catch((error) => {
    if (error instanceof TooLong) return new Response("Content Too Large\n", { status: 413 });
    reportUnlessAborted(error, request);
    return serverError();
  });
  if (outcome instanceof Response) {
    const isWhole = await writeResponse(connection, request, outcome).then(() => true, (error) => reportUnlessAborted(error, request));
    if (connection.isBroken) departure.abort();
    // Only the close tells the user that an answer is cut.
    if (upload && isWhole) await upload.finish();
    return connection.close();
  }
  stopWatching();
  if (request.signal.aborted) return;
  await acceptUpgrade(connection, key, outcome);
  const socket = new WebSocket(request.url.replace("http", "ws"), { [ACCEPTED]: connection });
  socket.protocol = outcome.protocol;
  const forget = noteSocket(handlers.websocket.name, socket);
  socket.addEventListener("close", () => (forget(), departure.abort()));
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
