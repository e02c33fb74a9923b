// HTTP/1.1 on a connection, for `serve` and WebSocket handshakes.

import { concat, latin1Bytes as latin1 } from "./bytes.js";

const MAX_FIELDS = 1000;

/** `trim` would also take the byte 0xa0, in which many characters of UTF-8 end. */
const trimmed = (text) => text.match(/[^ \t](.*[^ \t])?/s)?.[0] ?? "";
const LINE_END = latin1("\r\n");
export const LAST_CHUNK = latin1("0\r\n\r\n");

/** Returns the first line's three parts, and the headers. */
export async function readHead(connection) {
  const [first, second, ...rest] = (await connection.readLine()).split(" ");
  const fields = [];
  for (let line; (line = await connection.readLine()); ) {
    const colon = line.indexOf(":");
    if (fields.push([line.slice(0, colon), trimmed(line.slice(colon + 1))]) > MAX_FIELDS) throw new RangeError("too many headers");
  }
  return { line: [first, second, rest.join(" ")], headers: new Headers(fields) };
}

/** A client that asks whether to send its body would otherwise wait a second, and then send it. */
export async function readRequestHead(connection) {
  const head = await readHead(connection);
  if (/^100-continue$/i.test(head.headers.get("expect"))) writeHead(connection, "HTTP/1.1 100 Continue", []);
  return head;
}

export async function* readBody(connection, headers) {
  if (!headers.has("transfer-encoding")) return yield* readPieces(connection, Number(headers.get("content-length")));
  for (let count; (count = parseInt(await connection.readLine(), 16)) !== 0; await connection.readLine()) {
    yield* readPieces(connection, count);
  }
}

async function* readPieces(connection, count) {
  if (!(count >= 0)) throw new RangeError("the length of an HTTP body is malformed");
  for (let piece; count > 0; count -= piece.length) {
    piece = await connection.readSome(count);
    if (piece) yield piece;
    else throw new Error("the connection ended in the middle of an HTTP body");
  }
}

export function writeHead(connection, line, fields) {
  const lines = [line, ...fields.map(([name, value]) => `${name}: ${value}`)];
  const bad = lines.find((text) => /[\r\n\u0100-\uffff]/.test(text));
  if (bad) throw new TypeError(`${JSON.stringify(bad)} cannot be a line of HTTP`);
  connection.write(latin1(`${lines.join("\r\n")}\r\n\r\n`));
}

export function writeChunk(connection, bytes) {
  if (bytes.length > 0) connection.write(concat([latin1(bytes.length.toString(16)), LINE_END, bytes, LINE_END]));
}
