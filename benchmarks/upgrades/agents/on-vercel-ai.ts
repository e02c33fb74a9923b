// An agent on Vercel's AI SDK, behind Express and `ws`.

import { openai } from "@ai-sdk/openai";
import { streamText } from "ai";
import express from "express";
import { WebSocketServer } from "ws";

type Say = (kind: string, text?: string) => void;

const messages: { role: "user" | "assistant"; content: string }[] = [];
let approve: (() => void) | undefined;

async function answer(question: string, say: Say): Promise<void> {
  if (question.startsWith("Refund")) {
    say("interrupt");
    await new Promise<void>((resolve) => (approve = resolve));
    approve = undefined;
  }
  messages.push({ role: "user", content: question });
  const result = streamText({ model: openai.chat("gpt-4o-mini"), messages });
  for await (const text of result.textStream) say("text", text);
  messages.push({ role: "assistant", content: await result.text });
  say("done");
}

const server = new WebSocketServer({ server: express().listen(3000) });
server.on("connection", (socket: any) => {
  const say: Say = (kind, text = "") => socket.send(JSON.stringify({ kind, text }));
  socket.on("message", (data: unknown) => (approve ? approve() : answer(String(data), say)));
});
