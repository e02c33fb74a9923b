// Relays a user's WebSocket to the one at UPSTREAM, and answers plain requests about themselves.

import fs from "node:fs";
import { get } from "node:http";
import https from "node:https";
import net from "node:net";
import { text } from "node:stream/consumers";
import tls from "node:tls";

import { serve } from "driftwood";
import NodeWebSocket from "ws";

import { serveDepartures } from "./departures.ts";
import { answerAboutUploads } from "./uploads.ts";

const upstreamUrl = process.env.UPSTREAM!;
let cutNow;
let departures = 0;

/** What becomes of each way to ask for TLS, where the rules give none. */
function askForTls() {
  const { host, hostname, port } = new URL(upstreamUrl);
  const failureOf = (client) => new Promise((resolve) => (client.on ? client.on("error", resolve) : (client.onerror = resolve)));
  const clients = [new WebSocket(`wss://${host}`), new NodeWebSocket(`wss://${host}`), https.get(`https://${host}`), tls.connect(Number(port), hostname).end("password")];
  return Promise.all(clients.map(async (client) => (await failureOf(client)).message));
}

/** Tries to close it in ways that are not allowed, and says how each was refused. */
function closeBadly(socket: WebSocket, codes: number[]) {
  const refusal = (code: number, reason = "") => {
    try {
      socket.close(code, reason);
    } catch ({ name }) {
      return name;
    }
  };
  return `${[...new Set(codes.map((code) => refusal(code)))]} ${refusal(1000, "é".repeat(62))}`;
}

/** Leaves some files, and says when there was room for no more. */
function fillFiles() {
  fs.mkdirSync("/tmp/notes");
  fs.writeFileSync("/tmp/notes/a", "inside");
  fs.symlinkSync("/tmp/notes/a", "/tmp/link");
  fs.writeFileSync("b", "outside");
  for (let mib = 0; ; mib++) {
    try {
      fs.appendFileSync("/tmp/large", new Uint8Array(1 << 20));
    } catch ({ code }) {
      fs.rmSync("/tmp/large");
      fs.writeFileSync("/tmp/after", new Uint8Array(2 << 20));
      return `${code} after ${mib} MiB`;
    }
  }
}

const start = process.env.KIND ? serveDepartures : serve;
start({
  saveState: () => "",
  restoreState() {},

  handshake({ url }, offered) {
    if (url.endsWith("/private")) return new Response("Who are you?", { status: 401 });
    if (url.endsWith("/last")) return { protocol: offered.at(-1), headers: { "x-room": "1" } };
  },

  websocket(user, { url }) {
    if (user.protocol) return user.send(user.protocol);
    if (url.endsWith("/close")) {
      const forbidden = [0, 999, 1004, 1005, 1006, 1015, 2999, 5000, NaN];
      const client = new WebSocket(upstreamUrl);
      const refusals = `${closeBadly(user, forbidden)}, ${closeBadly(client, [...forbidden, 1001, 1011])}`;
      client.close();
      return user.close(1008, refusals);
    }
    const Client = url.endsWith("/ws") ? NodeWebSocket : WebSocket;
    const upstream = new Client(url.endsWith("/unlisted") ? "wss://unlisted.example" : upstreamUrl);
    upstream.onopen = () => user.send("open");
    upstream.onerror = ({ message }) => user.send(message);
    upstream.onmessage = ({ data }) => user.send(data);
    upstream.onclose = ({ code, reason }) => user.send(`closed with ${code} ${reason}`);
    user.onmessage = ({ data }) => upstream.send(data);
  },

  async fetch(request) {
    if (request.url.includes("/uploads/")) return answerAboutUploads(request);
    request.signal.onabort = () => departures++;
    switch (new URL(request.url).pathname) {
      case "/endless":
        return new Response(new ReadableStream());
      case "/fill":
        return new Response(fillFiles());
      case "/files":
        return new Response(`${process.argv[2]}: ${fs.readFileSync("/tmp/link")} ${fs.readFileSync("/b")} ${fs.readdirSync("/tmp").sort()}`);
      case "/tls":
        return Response.json(await askForTls());
      case "/upload":
        return new Response(`${(await request.bytes()).length} bytes`);
      case "/relay":
        return fetch(process.env.PAGE!);
      case "/clone": {
        const answer = await fetch(process.env.PAGE!);
        await answer.clone().text();
        return answer;
      }
      case "/cut": {
        const start = (output) => output.enqueue(new TextEncoder().encode("half"));
        const cut = (output) => output.error(new Error("cut"));
        const pull = request.url.endsWith("?later") ? (output) => void (cutNow = () => cut(output)) : cut;
        return new Response(new ReadableStream({ start, pull }));
      }
      case "/cut-now":
        return new Response(cutNow());
      case "/again": {
        const { hostname, port } = new URL(process.env.RAW!);
        const socket = net.connect(Number(port), hostname);
        await new Promise((resolve) => socket.once("connect", resolve));
        socket.write(new Uint8Array(30e6));
        await new Promise((resolve) => socket.destroy().once("close", resolve));
        return new Response(await text(socket.connect(Number(port), hostname)));
      }
      case "/proxy":
        return new Response(await new Promise((resolve) => get(process.env.PAGE!, (answer) => resolve(text(answer)))));
      default:
        return new Response(`${departures} left early`);
    }
  },
});
