// An agent with one conversation. Each WebSocket message is a question, and the answer streams back.
//
// There is no recovery code. When its machine dies, its variables, its sockets and the model's
// half-finished answer carry on somewhere else. It has the web's APIs (fetch, streams, timers,
// crypto) and most of Node's modules; driftwood.d.ts describes the rest.

import { serve } from "driftwood";
import OpenAI from "openai";

import page from "./index.html";

const model = process.env.MODEL ?? "gpt-4o-mini";

// The real key is added outside the program: see driftwood.toml.
const client = new OpenAI({ apiKey: process.env.OPENAI_API_KEY ?? "unused" });
const conversation: OpenAI.ChatCompletionMessageParam[] = [];
const sockets = new Set<WebSocket>();
let lastTurn = Promise.resolve();
let openTurns = 0;

function say(kind: "user" | "text" | "error" | "done", text = "", except?: WebSocket) {
  for (const socket of sockets) if (socket !== except) socket.send(JSON.stringify({ kind, text }));
}

async function answer(question: string, asker: WebSocket) {
  conversation.push({ role: "user", content: question });
  say("user", question, asker);
  const stream = await client.chat.completions.create({ model, messages: conversation, stream: true });
  const reply = { role: "assistant" as const, content: "" };
  conversation.push(reply);
  for await (const chunk of stream) {
    const text = chunk.choices[0]?.delta.content;
    if (text) {
      reply.content += text;
      say("text", text);
    }
  }
}

serve({
  fetch: () => new Response(page, { headers: { "Content-Type": "text/html; charset=utf-8" } }),
  // A standard WebSocket, for each one that is opened to the program's URLs.
  websocket(socket, request) {
    // A user who was connected before an upgrade has seen it all.
    if (conversation.length > 0 && !request.headers.has("Driftwood-Resumed")) {
      socket.send(JSON.stringify({ kind: "history", text: "", messages: conversation }));
    }
    sockets.add(socket);
    socket.addEventListener("close", () => sockets.delete(socket));
    socket.addEventListener("message", ({ data }) => {
      openTurns++;
      lastTurn = lastTurn
        .then(() => answer(data, socket))
        .catch((error) => say("error", String(error)))
        .then(() => say("done"))
        .finally(() => openTurns--);
    });
  },
  // With these two, `driftwood upgrade` hands the conversation to new code, and users stay connected.
  saveState: () => (openTurns > 0 ? null : JSON.stringify(conversation)),
  restoreState(state) {
    conversation.push(...JSON.parse(new TextDecoder().decode(state)));
  },
});
