// The harness as an agent on OpenAI's SDK, which keeps one conversation.

import OpenAI from "openai";

import { type Ask, callTool, chain, converseBy, sendDelta } from "../harness-typescript/main.ts";

type Call = OpenAI.ChatCompletionMessageFunctionToolCall;

// The lab takes a second request for one answer as a broken promise.
const client = new OpenAI({ baseURL: `${process.env.MODEL_URL}/v1`, apiKey: "unused", maxRetries: 0 });
const messages: OpenAI.ChatCompletionMessageParam[] = [];

/** A turn that fails adds only its question to the conversation. */
async function converse({ turn, text, opens }: Ask): Promise<string | undefined> {
  if (opens) messages.length = 0;
  messages.push({ role: "user", content: text });
  const { content, call } = await streamAnswer(turn);
  if (!call) {
    messages.push({ role: "assistant", content });
    return;
  }
  const result = await callTool(turn, call.function);
  messages.push({ role: "assistant", content, tool_calls: [call] }, { role: "tool", tool_call_id: call.id, content: result });
  return result;
}

async function streamAnswer(turn: number): Promise<{ content: string; call?: Call }> {
  const headers = { "Lab-Origin": `${process.env.HARNESS} ${turn} - ${chain.stamp()}` };
  let content = "";
  let call: Call | undefined;
  for await (const { id, choices } of await client.chat.completions.create({ model: "lab", messages, stream: true }, { headers })) {
    const news = choices[0].delta;
    if (news.tool_calls) call = news.tool_calls[0] as Call;
    else if (news.content) {
      content += news.content;
      chain.observe(news.content);
      sendDelta(id, news.content);
    }
  }
  return { content, call };
}

converseBy(converse);
