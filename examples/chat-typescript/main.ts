// An agent with one conversation, which it keeps in an ordinary array.
//
// Nothing here recovers from a crash, retries a request or resumes a stream. On Driftwood, the array,
// the user's WebSocket and the model's half-finished answer outlive the machine all the same.

import { serve } from "driftwood";
import OpenAI from "openai";

import page from "./index.html";
import { runTool, tools } from "./tools";

const MAX_TOOL_ROUNDS = 8;

const model = process.env.MODEL ?? "gpt-4o-mini";
const client = new OpenAI({ apiKey: process.env.OPENAI_API_KEY ?? "unused" });
const messages: OpenAI.ChatCompletionMessageParam[] = [
  { role: "system", content: "You are a helpful assistant. Answer in plain text." },
];
const transcript: string[] = [];
const sockets = new Set<WebSocket>();
let lastTurn = Promise.resolve();
let openTurns = 0;

/** Shows an event to everyone who has the page open, now or later. */
function say(kind: "user" | "text" | "tool" | "error" | "done", text = "") {
  const event = JSON.stringify({ kind, text });
  transcript.push(event);
  for (const socket of sockets) socket.send(event);
}

/** Runs the tools that the model asks for, until it asks for none. */
async function answer(question: string) {
  say("user", question);
  messages.push({ role: "user", content: question });
  for (let round = 0; round < MAX_TOOL_ROUNDS; round++) {
    const stream = client.chat.completions.stream({ model, messages, tools });
    const message = await stream.on("content", (text) => say("text", text)).finalMessage();
    messages.push(message);
    if (!message.tool_calls?.length) return;
    for (const call of message.tool_calls.filter((call) => call.type === "function")) {
      const content = runTool(call.function.name, call.function.arguments);
      say("tool", `${call.function.name} ${call.function.arguments} → ${content}`);
      messages.push({ role: "tool", tool_call_id: call.id, content });
    }
  }
  throw new Error("the model keeps calling tools");
}

serve({
  fetch: () => new Response(page, { headers: { "Content-Type": "text/html; charset=utf-8" } }),
  websocket(socket, request) {
    // A user who was connected to the old code has seen the transcript.
    if (!request.headers.has("Driftwood-Resumed")) for (const past of transcript) socket.send(past);
    sockets.add(socket);
    socket.onclose = () => sockets.delete(socket);
    socket.onmessage = ({ data }) => {
      const { text } = JSON.parse(data);
      openTurns++;
      lastTurn = lastTurn
        .then(() => answer(text))
        .catch((error) => say("error", String(error)))
        .then(() => say("done"))
        .finally(() => openTurns--);
    };
  },
  // With these two, `driftwood upgrade` hands the conversation to new code.
  saveState: () => (openTurns > 0 ? null : JSON.stringify({ messages: messages.slice(1), transcript })),
  restoreState(bytes) {
    const state = JSON.parse(new TextDecoder().decode(bytes));
    for (const message of state.messages) messages.push(message);
    for (const event of state.transcript) transcript.push(event);
  },
});
console.log("ready");
