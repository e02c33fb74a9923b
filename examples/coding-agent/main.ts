// A coding agent. Its one tool is a shell with git, which runs inside the program, on /workspace.
//
// The files, the conversation and a half-finished command are one state, so after a crash the agent
// never finds an edit that it does not remember, or remembers one that is not there.

import { serve } from "driftwood";
import OpenAI from "openai";

import { run } from "./shell";

const MAX_TOOL_ROUNDS = 50;
const INSTRUCTIONS = `You are a coding agent, and work in /workspace. The shell has the usual text tools (ls, grep, rg, sed,
awk, find, diff, jq) and a small git; see \`git help\`. It has no compilers or interpreters. Each call starts in /workspace.`;

const tools: OpenAI.ChatCompletionTool[] = [
  {
    type: "function",
    function: {
      name: "bash",
      description: "Runs a script, and returns its output.",
      parameters: { type: "object", properties: { script: { type: "string" } }, required: ["script"] },
    },
  },
];

const model = process.env.MODEL ?? "gpt-4o-mini";
const client = new OpenAI({ apiKey: process.env.OPENAI_API_KEY ?? "unused" });
let messages: OpenAI.ChatCompletionMessageParam[] = [];
let isWorking = false;

/** Runs the scripts that the model asks for, until it asks for none. */
async function work(task: string, say: (text: string) => void): Promise<void> {
  messages.push({ role: "user", content: task });
  for (let round = 0; round < MAX_TOOL_ROUNDS; round++) {
    const { choices } = await client.chat.completions.create({ model, tools, messages: [{ role: "system", content: INSTRUCTIONS }, ...messages] });
    const { message } = choices[0];
    messages.push(message);
    if (message.content) say(`${message.content}\n`);
    if (!message.tool_calls?.length) return;
    for (const call of message.tool_calls) {
      const content = call.type === "function" ? await runTool(call.function.arguments).catch(String) : "there is no such tool";
      say(content);
      messages.push({ role: "tool", tool_call_id: call.id, content });
    }
  }
  throw new Error("the model keeps calling tools");
}

async function runTool(args: string): Promise<string> {
  const { script } = JSON.parse(args);
  return `$ ${script}\n${await run(script)}`;
}

serve({
  async fetch(request: Request) {
    const task = await request.text();
    if (!task) return new Response("POST a task.\n", { status: 400 });
    if (isWorking) return new Response("It is working on another task.\n", { status: 409 });
    isWorking = true;
    const { readable, writable } = new TextEncoderStream();
    const user = writable.getWriter();
    // The work goes on if the user leaves.
    const say = (text: string): void => void user.write(text).catch(() => {});
    work(task, say)
      .catch((error) => say(`${error}\n`))
      .finally(() => {
        isWorking = false;
        user.close().catch(() => {});
      });
    return new Response(readable, { headers: { "Content-Type": "text/plain; charset=utf-8" } });
  },
  // `driftwood upgrade` keeps the files by itself.
  saveState: () => (isWorking ? null : JSON.stringify(messages)),
  restoreState(bytes: Uint8Array) {
    messages = JSON.parse(new TextDecoder().decode(bytes));
  },
});
