// The entry point for Node, which had no WebSocket of its own before version 22.

import { randomBytes } from "node:crypto";
import http from "node:http";
import https from "node:https";
import { Duplex } from "node:stream";
import { createBrotliDecompress } from "node:zlib";

import { fetchWith } from "./fetch.js";
import { BINARY, CLOSE, MessageReader, PING, PONG, TEXT, decodeText, encodeFrame, encodeText } from "./frames.js";
import { webSocketWith } from "./websocket.js";

const LINGER_MS = 5000;

/** @type {import("./connection.js").Dial} */
function dial(url, protocol, events) {
  const headers = {
    Connection: "Upgrade",
    Upgrade: "websocket",
    "Sec-WebSocket-Version": "13",
    "Sec-WebSocket-Key": randomBytes(16).toString("base64"),
    "Sec-WebSocket-Protocol": protocol,
  };
  const request = (url.startsWith("wss:") ? https : http).get(url.replace("ws", "http"), { headers, agent: false });
  /** @type {import("node:net").Socket | undefined} */
  let socket;
  let isClosed = false;

  const close = () => {
    if (isClosed) return;
    isClosed = true;
    if (!socket) {
      request.destroy();
      return;
    }
    socket.end(encodeFrame(CLOSE, new Uint8Array())).unref();
    setTimeout(() => socket.destroy(), LINGER_MS).unref();
  };
  /** @param {string} [why] @param {number} [status] @param {number} [code] */
  const lose = (why, status, code) => {
    if (isClosed) return;
    close();
    events.close(why, status, code);
  };
  const reader = new MessageReader();
  /** @param {Uint8Array} bytes */
  const receive = (bytes) => {
    for (const { opcode, payload } of reader.push(bytes)) {
      if (isClosed) return;
      if (opcode === TEXT) events.message(decodeText(payload) ?? "");
      else if (opcode === BINARY) events.message(payload);
      else if (opcode === PING) socket.write(encodeFrame(PONG, payload));
      else if (opcode === CLOSE) lose(undefined, undefined, (payload[0] << 8) | payload[1]);
      else if (opcode !== PONG) lose();
    }
    events.progress();
  };

  request.on("error", (error) => lose(error.message));
  request.on("response", ({ statusCode }) => lose(`status ${statusCode}`, statusCode));
  request.on("upgrade", (_, upgraded, rest) => {
    socket = upgraded.setNoDelay();
    socket.on("data", receive).on("end", () => lose());
    socket.on("error", (error) => lose(error.message));
    events.open();
    receive(rest);
  });
  return {
    send(message) {
      socket.write(typeof message === "string" ? encodeFrame(TEXT, encodeText(message)) : encodeFrame(BINARY, message));
    },
    close,
  };
}

export const WebSocket = webSocketWith(dial);
export const fetch = fetchWith(dial, () => /** @type {ReadableWritablePair} */ (Duplex.toWeb(createBrotliDecompress())));
