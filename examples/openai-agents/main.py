"""An agent on the OpenAI Agents SDK. Each WebSocket message is a question, and the answer streams back."""

import asyncio
import json

from agents import Agent, Runner, function_tool
from openai.types.responses import ResponseTextDeltaEvent
from websockets.asyncio.server import serve


@function_tool
def get_weather(city: str) -> str:
    """Returns the weather in a city."""
    return f"sunny in {city}"


agent = Agent(name="Assistant", instructions="Be brief.", tools=[get_weather])

# There is no session store: this list outlives any machine.
history = []


async def talk(socket):
    async for question in socket:
        result = Runner.run_streamed(agent, [*history, {"role": "user", "content": question}])
        async for event in result.stream_events():
            if event.type == "raw_response_event" and isinstance(event.data, ResponseTextDeltaEvent):
                await socket.send(json.dumps({"kind": "text", "text": event.data.delta}))
        history[:] = result.to_input_list()
        await socket.send(json.dumps({"kind": "done"}))


async def main():
    async with serve(talk, "127.0.0.1", 8080, ping_interval=None) as server:
        await server.serve_forever()


asyncio.run(main())
