import { Mastra } from "@mastra/core";
import { Agent } from "@mastra/core/agent";
import { createTool } from "@mastra/core/tools";
import { z } from "zod";

const get_weather = createTool({
  id: "get_weather",
  description: "Returns the weather in a city.",
  inputSchema: z.object({ city: z.string() }),
  execute: async ({ city }) => `sunny in ${city}`,
});

const model = { id: "openai/gpt-4o-mini", url: process.env.OPENAI_BASE_URL } as const;
const assistant = new Agent({ id: "assistant", name: "Assistant", instructions: "Be brief.", model, tools: { get_weather } });
const mastra = new Mastra({ agents: { assistant } });

export async function* answer(question: string) {
  yield* (await mastra.getAgent("assistant").stream(question)).textStream;
}
