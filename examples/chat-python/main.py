"""An agent with one conversation, which it keeps in an ordinary list.

Nothing here recovers from a crash, retries a request or resumes a stream. On Driftwood, the list, the
user's WebSocket and the model's half-finished answer outlive the machine all the same.
"""

import asyncio
import json
import os
from pathlib import Path

from openai import AsyncOpenAI
from websockets.asyncio.server import broadcast, serve

import tools

MAX_TOOL_ROUNDS = 8
MODEL = os.environ.get("MODEL", "gpt-4o-mini")
PAGE = Path(__file__).with_name("index.html").read_text()

client = AsyncOpenAI(api_key=os.environ.get("OPENAI_API_KEY", "unused"))
conversation = [{"role": "system", "content": "You are a helpful assistant. Answer in plain text."}]
questions = asyncio.Queue(16)
transcript, sockets = [], set()


def say(kind, text=""):
    """Shows an event to everyone who has the page open, now or later."""
    transcript.append(json.dumps({"kind": kind, "text": text}))
    broadcast(sockets, transcript[-1])


async def stream_completion():
    async with client.chat.completions.stream(model=MODEL, messages=conversation, tools=tools.DEFINITIONS) as stream:
        async for event in stream:
            if event.type == "content.delta":
                say("text", event.delta)
        return (await stream.get_final_completion()).choices[0].message


async def answer():
    """Runs the tools that the model asks for, until it asks for none."""
    for _ in range(MAX_TOOL_ROUNDS):
        message = await stream_completion()
        conversation.append(message)
        if not message.tool_calls:
            return
        for call in message.tool_calls:
            result = tools.run(call.function.name, call.function.arguments)
            say("tool", f"{call.function.name} {call.function.arguments} → {result}")
            conversation.append({"role": "tool", "tool_call_id": call.id, "content": result})
    raise RuntimeError("the model keeps calling tools")


async def talk(socket):
    # A user who was connected to the old code has seen the transcript.
    if "Driftwood-Resumed" not in socket.request.headers:
        for past in transcript:
            broadcast([socket], past)
    sockets.add(socket)
    try:
        async for message in socket:
            await questions.put(json.loads(message)["text"])
    finally:
        sockets.remove(socket)


def serve_page(connection, request):
    if "Upgrade" in request.headers:
        return None
    response = connection.respond(200, PAGE)
    del response.headers["Content-Type"]
    response.headers["Content-Type"] = "text/html; charset=utf-8"
    return response


def driftwood_save():
    """With this and the next, `driftwood upgrade` hands the conversation to new code."""
    if not questions.empty() or transcript and json.loads(transcript[-1])["kind"] != "done":
        return None
    return json.dumps([conversation[1:], transcript], default=lambda message: message.to_dict())


def driftwood_restore(state):
    messages, events = json.loads(state)
    conversation.extend(messages)
    transcript.extend(events)


async def main():
    async with serve(talk, "127.0.0.1", 8080, process_request=serve_page, ping_interval=None):
        print("ready")
        while True:
            question = await questions.get()
            say("user", question)
            conversation.append({"role": "user", "content": question})
            try:
                await answer()
            except Exception as error:
                say("error", repr(error))
            say("done")


asyncio.run(main())
