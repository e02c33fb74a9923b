"""An agent on OpenAI's Agents SDK, behind FastAPI, which replaces its list with every turn."""

from typing import Any

import uvicorn
from agents import Agent, Runner, set_default_openai_api, set_tracing_disabled
from fastapi import FastAPI, WebSocket

set_default_openai_api("chat_completions")
set_tracing_disabled(True)

app = FastAPI()
agent = Agent(name="Assistant", instructions="Be brief.", model="gpt-4o-mini")
history: list[Any] = []


async def say(socket: WebSocket, kind: str, text: str = "") -> None:
    await socket.send_json({"kind": kind, "text": text})


async def approve(socket: WebSocket) -> None:
    await say(socket, "interrupt")
    await socket.receive_text()


@app.websocket("/")
async def talk(socket: WebSocket) -> None:
    global history
    await socket.accept()
    async for question in socket.iter_text():
        if question.startswith("Refund"):
            await approve(socket)
        result = Runner.run_streamed(agent, [*history, {"role": "user", "content": question}])
        async for event in result.stream_events():
            if event.type == "raw_response_event" and event.data.type == "response.output_text.delta":
                await say(socket, "text", event.data.delta)
        history = result.to_input_list()
        await say(socket, "done")


uvicorn.run(app, host="0.0.0.0", port=8000, ws_ping_interval=None)
