// An agent on each framework, as its quickstart has it. They share a module in order to share a build.

import * as driftwood from "driftwood";

export type Answer = (question: string, ask: () => Promise<string>) => AsyncIterable<string>;

const AGENTS: Record<string, () => Promise<{ answer: Answer; serve?: typeof driftwood.serve }>> = {
  express: () => import("./on-express.ts"),
  langgraph: () => import("./on-langgraph.ts"),
  mastra: () => import("./on-mastra.ts"),
  mcp: () => import("./on-mcp.ts"),
  "openai-agents": () => import("./on-openai-agents.ts"),
  "vercel-ai": () => import("./on-vercel-ai.ts"),
};

const { answer, serve = driftwood.serve } = await AGENTS[process.env.AGENT!]();

serve({
  async websocket(socket) {
    const send = (kind: string, text = "") => socket.send(JSON.stringify({ kind, text }));
    const receive = () => new Promise<string>((resolve) => (socket.onmessage = ({ data }) => resolve(data)));
    const ask = () => (send("interrupt"), receive());
    try {
      for await (const text of answer(await receive(), ask)) send("text", text);
      send("done");
    } catch (error) {
      send("error", (error as Error).stack);
    }
  },
});
