import { openai } from "@ai-sdk/openai";
import { stepCountIs, streamText, tool } from "ai";
import { z } from "zod";

const get_weather = tool({
  description: "Returns the weather in a city.",
  inputSchema: z.object({ city: z.string() }),
  execute: async ({ city }) => `sunny in ${city}`,
});

export function answer(prompt: string) {
  return streamText({ model: openai("gpt-4o-mini"), prompt, tools: { get_weather }, stopWhen: stepCountIs(5) }).textStream;
}
