"""An agent with one conversation. Each WebSocket message is a question, and the answer streams back.

This is an ordinary script, with no recovery code. When its machine dies, its variables, its
sockets and the model's half-finished answer carry on somewhere else.
"""

import asyncio
import json
import os
from pathlib import Path

from bodies import WithBody
from openai import AsyncOpenAI, OpenAIError
from websockets.asyncio.server import broadcast, serve

MODEL = os.environ.get("MODEL", "gpt-4o-mini")
PAGE = Path(__file__).with_name("index.html").read_text()

# The real key is added outside the program: see driftwood.toml.
client = AsyncOpenAI(api_key=os.environ.get("OPENAI_API_KEY", "unused"))
conversation = []
sockets = set()
one_at_a_time = asyncio.Lock()


def say(kind, text="", except_to=None):
    broadcast(sockets - {except_to}, json.dumps({"kind": kind, "text": text}))


async def answer(question, asker):
    conversation.append({"role": "user", "content": question})
    say("user", question, except_to=asker)
    stream = await client.chat.completions.create(model=MODEL, messages=conversation, stream=True)
    reply = {"role": "assistant", "content": ""}
    conversation.append(reply)
    async for chunk in stream:
        if chunk.choices and (text := chunk.choices[0].delta.content):
            reply["content"] += text
            say("text", text)


async def talk(socket):
    # A user who was connected before an upgrade has seen it all.
    if conversation and "Driftwood-Resumed" not in socket.request.headers:
        broadcast([socket], json.dumps({"kind": "history", "text": "", "messages": conversation}))
    sockets.add(socket)
    try:
        async for question in socket:
            async with one_at_a_time:
                try:
                    await answer(question, socket)
                except OpenAIError as error:
                    say("error", str(error))
                say("done")
    finally:
        sockets.remove(socket)


def serve_page(connection, request):
    """Other routes go here. They have `request.method`, `request.path` and `connection.body`."""
    if "Upgrade" in request.headers:
        return None
    response = connection.respond(200, PAGE)
    del response.headers["Content-Type"]
    response.headers["Content-Type"] = "text/html; charset=utf-8"
    return response


def driftwood_save():
    """With this and the next, `driftwood upgrade` hands the conversation to new code, and users stay connected."""
    return None if one_at_a_time.locked() else json.dumps(conversation)


def driftwood_restore(state):
    conversation.extend(json.loads(state))


async def main():
    # Whatever listens, on any port, gets the connections made to the program's URLs. Without
    # pings, a program that has nothing to do can be put to sleep.
    async with serve(
        talk, "127.0.0.1", 8080, create_connection=WithBody, process_request=serve_page, ping_interval=None
    ) as server:
        await server.serve_forever()


asyncio.run(main())
