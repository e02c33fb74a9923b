// An agent on the Vercel AI SDK. Each WebSocket message is a question, and the answer streams back.

import { openai } from "@ai-sdk/openai";
import { type ModelMessage, stepCountIs, streamText, tool } from "ai";
import { serve } from "driftwood";
import { z } from "zod";

const tools = {
  get_weather: tool({
    description: "Returns the weather in a city.",
    inputSchema: z.object({ city: z.string() }),
    execute: async ({ city }) => `sunny in ${city}`,
  }),
};

// The conversation is in a variable, and outlives any machine.
const messages: ModelMessage[] = [];
let lastTurn = Promise.resolve();

async function answer(question: string, say: (kind: string, text?: string) => void) {
  messages.push({ role: "user", content: question });
  const result = streamText({ model: openai("gpt-4o-mini"), messages, tools, stopWhen: stepCountIs(5) });
  try {
    for await (const text of result.textStream) say("text", text);
    messages.push(...(await result.responseMessages));
  } catch (error) {
    say("error", String(error));
  }
  say("done");
}

serve({
  websocket(socket) {
    const say = (kind: string, text = "") => socket.send(JSON.stringify({ kind, text }));
    socket.onmessage = ({ data }) => (lastTurn = lastTurn.then(() => answer(data, say)));
  },
});
