import { openai } from "@ai-sdk/openai";
import { Client } from "@modelcontextprotocol/sdk/client/index.js";
import { StreamableHTTPClientTransport } from "@modelcontextprotocol/sdk/client/streamableHttp.js";
import { dynamicTool, jsonSchema, stepCountIs, streamText } from "ai";

export async function* answer(prompt: string) {
  const client = new Client({ name: "assistant", version: "1.0.0" });
  await client.connect(new StreamableHTTPClientTransport(new URL(process.env.MCP_URL!)));
  const tools = (await client.listTools()).tools.map(({ name, description, inputSchema }) => {
    const execute = (input: any) => client.callTool({ name, arguments: input });
    return [name, dynamicTool({ description, inputSchema: jsonSchema(inputSchema), execute })];
  });
  yield* streamText({ model: openai("gpt-4o-mini"), prompt, tools: Object.fromEntries(tools), stopWhen: stepCountIs(5) }).textStream;
  await client.close();
}
