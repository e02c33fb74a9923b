// An agent on the Vercel AI SDK that speaks as the templates do. Its tool calls a server, and appends the answer to a file.

import { appendFileSync } from "node:fs";

import { openai } from "@ai-sdk/openai";
import { stepCountIs, streamText, tool } from "ai";
import { serve } from "driftwood";
import { z } from "zod";

const MESSAGES_SENT = 7;

const conversation: { role: "user" | "assistant"; content: string }[] = [];
const tools = {
  look_up: tool({
    description: "Looks a word up.",
    inputSchema: z.object({ word: z.string() }),
    async execute({ word }: { word: string }): Promise<string> {
      const found = await (await fetch(process.env.TOOL_URL!, { method: "POST", body: word })).text();
      appendFileSync("/workspace/found", found);
      return found;
    },
  }),
};

async function answer(socket: WebSocket, question: string): Promise<void> {
  conversation.push({ role: "user", content: question });
  const messages = conversation.slice(-MESSAGES_SENT);
  let content = "";
  for await (const text of streamText({ model: openai.chat("gpt-4o-mini"), messages, tools, stopWhen: stepCountIs(3) }).textStream) {
    content += text;
    socket.send(JSON.stringify({ kind: "text", text }));
  }
  conversation.push({ role: "assistant", content });
  socket.send(JSON.stringify({ kind: "done" }));
}

serve({
  websocket(socket: WebSocket, request: Request): void {
    if (conversation.length > 0 && !request.headers.has("Driftwood-Resumed")) {
      socket.send(JSON.stringify({ kind: "history", messages: conversation }));
    }
    socket.onmessage = ({ data }: MessageEvent<string>) => answer(socket, data);
  },
  saveState: (): string => JSON.stringify(conversation),
  restoreState(state: Uint8Array): void {
    conversation.push(...JSON.parse(new TextDecoder().decode(state)));
  },
});
