import { tool } from "@langchain/core/tools";
import { Command, interrupt, MemorySaver, MessagesAnnotation, START, StateGraph } from "@langchain/langgraph";
import { ToolNode, toolsCondition } from "@langchain/langgraph/prebuilt";
import { ChatOpenAI } from "@langchain/openai";
import { z } from "zod";

const getWeather = tool(async ({ city }) => (interrupt(`Look up ${city}?`) === "yes" ? `sunny in ${city}` : "refused"), {
  name: "get_weather",
  description: "Returns the weather in a city.",
  schema: z.object({ city: z.string() }),
});

const model = new ChatOpenAI({ model: "gpt-4o-mini" }).bindTools([getWeather]);

// The node passes no configuration on, so its tokens are streamed only if the context follows it.
const graph = new StateGraph(MessagesAnnotation)
  .addNode("model", async ({ messages }) => ({ messages: [await model.invoke(messages)] }))
  .addNode("tools", new ToolNode([getWeather]))
  .addEdge(START, "model")
  .addConditionalEdges("model", toolsCondition)
  .addEdge("tools", "model")
  .compile({ checkpointer: new MemorySaver() });

export async function* answer(question: string, ask: () => Promise<string>) {
  const config = { configurable: { thread_id: crypto.randomUUID() }, streamMode: "messages" as const };
  let input: Parameters<typeof graph.stream>[0] = { messages: [{ role: "user", content: question }] };
  for (;;) {
    for await (const [message, { langgraph_node }] of await graph.stream(input, config)) {
      if (langgraph_node === "model" && message.text) yield message.text;
    }
    if ((await graph.getState(config)).next.length === 0) return;
    input = new Command({ resume: await ask() });
  }
}
