"""An agent on the OpenAI Agents SDK that speaks as the templates do. Its tool calls a server, and appends the answer to a file."""

import asyncio
import json
import os
from urllib.request import ProxyHandler, build_opener

from agents import Agent, OpenAIChatCompletionsModel, Runner, function_tool, set_tracing_disabled
from openai import AsyncOpenAI
from websockets.asyncio.server import ServerConnection, serve

MESSAGES_SENT = 7

conversation: list[dict[str, str]] = []


@function_tool
async def look_up(word: str) -> str:
    """Looks a word up."""
    with build_opener(ProxyHandler({})).open(os.environ["TOOL_URL"], word.encode()) as response:
        found: str = response.read().decode()
    with open("/workspace/found", "a", encoding="utf-8") as file:
        file.write(found)
    return found


set_tracing_disabled(True)
agent = Agent(name="Assistant", tools=[look_up], model=OpenAIChatCompletionsModel("gpt-4o-mini", AsyncOpenAI()))


async def talk(socket: ServerConnection) -> None:
    if conversation and "Driftwood-Resumed" not in socket.request.headers:
        await socket.send(json.dumps({"kind": "history", "messages": conversation}))
    async for question in socket:
        conversation.append({"role": "user", "content": str(question)})
        run = Runner.run_streamed(agent, input=conversation[-MESSAGES_SENT:])
        async for event in run.stream_events():
            if event.type == "raw_response_event" and event.data.type == "response.output_text.delta":
                await socket.send(json.dumps({"kind": "text", "text": event.data.delta}))
        conversation.append({"role": "assistant", "content": run.final_output})
        await socket.send(json.dumps({"kind": "done"}))


def driftwood_save() -> str:
    return json.dumps(conversation)


def driftwood_restore(state: bytes) -> None:
    conversation.extend(json.loads(state))


async def main() -> None:
    async with serve(talk, "127.0.0.1", 8080, ping_interval=None) as server:
        await server.serve_forever()


asyncio.run(main())
