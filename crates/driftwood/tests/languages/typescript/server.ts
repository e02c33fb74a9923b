// Relays a user's WebSocket to the one at UPSTREAM, and answers plain requests about themselves.

import { get } from "node:http";
import { text } from "node:stream/consumers";

import { serve } from "driftwood";
import NodeWebSocket from "ws";

const upstreamUrl = process.env.UPSTREAM!;
let departures = 0;

serve({
  websocket(user, { url }) {
    const Client = url.endsWith("/ws") ? NodeWebSocket : WebSocket;
    const upstream = new Client(url.endsWith("/unlisted") ? "wss://unlisted.example" : upstreamUrl);
    upstream.onopen = () => user.send("open");
    upstream.onerror = ({ message }) => user.send(message);
    upstream.onmessage = ({ data }) => user.send(data);
    upstream.onclose = ({ code, reason }) => user.send(`closed with ${code} ${reason}`);
    user.onmessage = ({ data }) => upstream.send(data);
  },

  async fetch(request) {
    request.signal.onabort = () => departures++;
    switch (new URL(request.url).pathname) {
      case "/endless":
        return new Response(new ReadableStream());
      case "/upload":
        return new Response(`${(await request.bytes()).length} bytes`);
      case "/proxy":
        return new Response(await new Promise((resolve) => get(process.env.PAGE!, (answer) => resolve(text(answer)))));
      default:
        return new Response(`${departures} left early`);
    }
  },
});
