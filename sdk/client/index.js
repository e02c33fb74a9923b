// The entry point for browsers, and whatever else has a WebSocket of its own.

import { fetchWith } from "./fetch.js";
import { webSocketWith } from "./websocket.js";

// Taken now, since a page may put ours in its place.
const NativeWebSocket = globalThis.WebSocket;

/** @type {import("./connection.js").Dial} */
function dial(url, protocol, events) {
  const socket = new NativeWebSocket(url, protocol);
  socket.binaryType = "arraybuffer";
  socket.onopen = events.open;
  socket.onmessage = ({ data }) => events.message(typeof data === "string" ? data : new Uint8Array(data));
  socket.onclose = ({ code }) => events.close(undefined, undefined, code);
  return {
    send: (message) => socket.send(message),
    close() {
      socket.onopen = socket.onmessage = socket.onclose = null;
      socket.close();
    },
  };
}
dial.handshakesMax = 4;

export const WebSocket = webSocketWith(dial);
export const fetch = fetchWith(dial);
