// An agent whose conversation is in LangGraph's own saver.

import { MemorySaver, MessagesAnnotation, START, StateGraph } from "@langchain/langgraph";
import { ChatOpenAI } from "@langchain/openai";
import { serve } from "driftwood";

const CONFIG = { configurable: { thread_id: "1" }, streamMode: "messages" } as const;

const model = new ChatOpenAI({ model: "gpt-4o-mini" });
const saver = new MemorySaver();
const graph = new StateGraph(MessagesAnnotation)
  .addNode("model", async ({ messages }: typeof MessagesAnnotation.State) => ({ messages: [await model.invoke(messages)] }))
  .addEdge(START, "model")
  .compile({ checkpointer: saver });

type Say = (kind: string, text?: string) => void;

async function approve(say: Say, receive: () => Promise<string>): Promise<void> {
  say("interrupt");
  await receive();
}

serve({
  async websocket(socket) {
    const say: Say = (kind, text = "") => socket.send(JSON.stringify({ kind, text }));
    const receive = () => new Promise<string>((resolve) => (socket.onmessage = ({ data }) => resolve(data)));
    for (let question = receive(); ; ) {
      const content = await question;
      if (content.startsWith("Refund")) await approve(say, receive);
      for await (const [message] of await graph.stream({ messages: [{ role: "user", content }] }, CONFIG)) say("text", message.text);
      question = receive();
      say("done");
    }
  },
});
