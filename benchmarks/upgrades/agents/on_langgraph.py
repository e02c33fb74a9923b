"""An agent whose conversation is in LangGraph's own saver."""

import asyncio
import json

from langchain.agents import create_agent
from langchain_openai import ChatOpenAI
from langgraph.checkpoint.memory import InMemorySaver
from websockets.asyncio.server import ServerConnection, serve

CONFIG = {"configurable": {"thread_id": "1"}}

saver = InMemorySaver()
agent = create_agent(ChatOpenAI(model="gpt-4o-mini"), checkpointer=saver)


async def say(socket: ServerConnection, kind: str, text: str = "") -> None:
    await socket.send(json.dumps({"kind": kind, "text": text}))


async def approve(socket: ServerConnection) -> None:
    await say(socket, "interrupt")
    await socket.recv()


async def talk(socket: ServerConnection) -> None:
    async for question in socket:
        if str(question).startswith("Refund"):
            await approve(socket)
        step = {"messages": [{"role": "user", "content": question}]}
        async for chunk, _ in agent.astream(step, CONFIG, stream_mode="messages"):
            await say(socket, "text", chunk.text)
        await say(socket, "done")


async def main() -> None:
    async with serve(talk, "127.0.0.1", 8080, ping_interval=None) as server:
        await server.serve_forever()


asyncio.run(main())
