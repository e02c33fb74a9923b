// Both ends of the WebSocket opening handshake (RFC 6455, section 4).

import { URL } from "whatwg-url-minimum";

import { readHead, writeHead } from "./http.js";

const GUID = "258EAFA5-E914-47DA-95CA-C5AB0DC85B11";
const UPGRADE = [["upgrade", "websocket"], ["connection", "Upgrade"]];

async function proofFor(key) {
  return new Uint8Array(await crypto.subtle.digest("SHA-1", new TextEncoder().encode(key + GUID))).toBase64();
}

export async function acceptUpgrade(connection, key, { protocol, headers }) {
  const fields = [...UPGRADE, ["sec-websocket-accept", await proofFor(key)], ...headers];
  if (protocol) fields.push(["sec-websocket-protocol", protocol]);
  writeHead(connection, "HTTP/1.1 101 Switching Protocols", fields);
}

export function parseUrl(text) {
  const address = String(text).replace(/^http/i, "ws");
  if (!/^wss?:[^#]*$/i.test(address) || !URL.canParse(address)) throw new DOMException(`${text} is not the URL of a WebSocket`, "SyntaxError");
  return new URL(address);
}

/** Takes one protocol, a list of them, or `{ protocols, headers }`. */
export function parseTerms(options) {
  const { protocols: given = [], headers } = options?.[Symbol.iterator] ? { protocols: options } : (options ?? {});
  const protocols = typeof given === "string" ? [given] : Array.from(given, String);
  const isRepeated = new Set(protocols.map((name) => name.toLowerCase())).size < protocols.length;
  if (isRepeated || !protocols.every((name) => /^[\w!#$%&'*+.^`|~-]+$/.test(name))) {
    throw new DOMException("the protocols of a WebSocket must be distinct tokens", "SyntaxError");
  }
  return { protocols, headers: new Headers(headers) };
}

/** Returns the protocol that the server chose, or the empty string. */
export async function requestUpgrade(connection, url, { protocols, headers: extra }) {
  const key = crypto.getRandomValues(new Uint8Array(16)).toBase64();
  const fields = [["host", url.host], ...UPGRADE, ["sec-websocket-version", 13], ["sec-websocket-key", key], ...extra];
  if (protocols.length > 0) fields.push(["sec-websocket-protocol", protocols.join(", ")]);
  writeHead(connection, `GET ${url.pathname}${url.search} HTTP/1.1`, fields);

  const { line: [, status], headers } = await readHead(connection);
  const refuse = (reason) => new Error(`cannot open a WebSocket to ${url.host}: ${reason}`);
  if (status !== "101") throw refuse(`it answered ${status} (an http:// or https:// rule cannot carry one; use tcp:// or tls://)`);
  if (headers.get("sec-websocket-accept") !== (await proofFor(key))) throw refuse("its Sec-WebSocket-Accept is wrong");
  const protocol = headers.get("sec-websocket-protocol") ?? "";
  if (protocol && !protocols.includes(protocol)) throw refuse(`it chose the protocol ${protocol}, which was not offered`);
  return protocol;
}
