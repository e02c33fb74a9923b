// An agent with one conversation. Each WebSocket message is a question, and the answer streams back.
//
// There is no recovery code. When its machine dies, its variables, its sockets and the model's
// half-finished answer carry on somewhere else. It has the web's APIs (fetch, streams, timers,
// crypto) and most of Node's modules; driftwood.d.ts describes the rest.

import { serve } from "driftwood";
import OpenAI from "openai";

type Say = (kind: "text" | "error" | "done", text?: string) => void;

const model = process.env.MODEL ?? "gpt-4o-mini";

// The real key is added outside the program: see driftwood.toml.
const client = new OpenAI({ apiKey: process.env.OPENAI_API_KEY ?? "unused" });
const conversation: OpenAI.ChatCompletionMessageParam[] = [];
let lastTurn = Promise.resolve();
let openTurns = 0;

async function answer(question: string, say: Say) {
  conversation.push({ role: "user", content: question });
  const stream = await client.chat.completions.create({ model, messages: conversation, stream: true });
  let content = "";
  for await (const chunk of stream) {
    const text = chunk.choices[0]?.delta.content;
    if (text) {
      content += text;
      say("text", text);
    }
  }
  conversation.push({ role: "assistant", content });
}

serve({
  // A standard WebSocket, for each connection made to the program's URLs.
  websocket(socket) {
    const say: Say = (kind, text = "") => socket.send(JSON.stringify({ kind, text }));
    socket.addEventListener("message", ({ data }) => {
      openTurns++;
      lastTurn = lastTurn
        .then(() => answer(data, say))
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
