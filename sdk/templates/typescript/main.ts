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
// "error" or "stopped" comes after an answer that is not whole.
type Role = "user" | "assistant" | "error" | "stopped";
const conversation: { role: Role; content: string }[] = [];
const sockets = new Set<WebSocket>();
let lastTurn = Promise.resolve();
let modelCall: AbortController | undefined;

function say(kind: Role | "text" | "done", text = "", except?: WebSocket) {
  for (const socket of sockets) if (socket !== except) socket.send(JSON.stringify({ kind, text }));
}

// Keeps what it says for those who come later.
function record(role: Role, content = "", except?: WebSocket): void {
  conversation.push({ role, content });
  say(role, content, except);
}

async function askModel(signal: AbortSignal): Promise<void> {
  const messages = conversation.flatMap(({ role, content }) => (role === "user" || role === "assistant" ? [{ role, content }] : []));
  const reply = { role: "assistant" as const, content: "" };
  let ending: string | undefined;
  for await (const chunk of await client.chat.completions.create({ model, messages, stream: true }, { signal })) {
    ending = chunk.choices[0]?.finish_reason ?? ending;
    const text = chunk.choices[0]?.delta.content;
    if (text) {
      if (!reply.content) conversation.push(reply);
      reply.content += text;
      say("text", text);
    }
  }
  // The SDK ends an aborted stream without an error.
  signal.throwIfAborted();
  if (ending === "length" || ending === "content_filter") {
    throw new Error(`the model's answer was cut short: ${ending}`);
  }
}

async function answer(question: string, asker?: WebSocket): Promise<void> {
  record("user", question, asker);
  modelCall = new AbortController();
  try {
    await askModel(modelCall.signal);
  } catch (error) {
    if (modelCall.signal.aborted) {
      record("stopped");
    } else {
      console.error(`the answer failed: ${error}`);
      record("error", String(error));
    }
  }
  modelCall = undefined;
  say("done");
}

serve({
  fetch: () => new Response(page, { headers: { "Content-Type": "text/html; charset=utf-8" } }),
  // A standard WebSocket, for each one that is opened to the program's URLs.
  websocket(socket, request) {
    // A user who was connected before an upgrade has seen it all.
    if (conversation.length > 0 && !request.headers.has("Driftwood-Resumed")) {
      socket.send(JSON.stringify({ kind: "history", text: "", messages: conversation, answering: Boolean(modelCall) }));
    }
    sockets.add(socket);
    socket.addEventListener("close", () => sockets.delete(socket));
    socket.addEventListener("message", ({ data }) => {
      if (data === "") return modelCall?.abort();
      lastTurn = lastTurn.then(() => answer(data, socket));
    });
  },
});
