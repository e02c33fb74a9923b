"""An agent with one conversation. Each WebSocket message is a question, and the answer streams back.

This is an ordinary script, with no recovery code. When its machine dies, its variables, its
sockets and the model's half-finished answer carry on somewhere else.
"""

import asyncio
import contextlib
import json
import os

from openai import AsyncOpenAI, OpenAIError
from websockets.asyncio.server import serve
from websockets.exceptions import ConnectionClosed

MODEL = os.environ.get("MODEL", "gpt-4o-mini")

# The real key is added outside the program: see driftwood.toml.
client = AsyncOpenAI(api_key=os.environ.get("OPENAI_API_KEY", "unused"))
conversation = []
one_at_a_time = asyncio.Lock()


async def answer(question, say):
    conversation.append({"role": "user", "content": question})
    stream = await client.chat.completions.create(model=MODEL, messages=conversation, stream=True)
    pieces = []
    async for chunk in stream:
        if chunk.choices and (text := chunk.choices[0].delta.content):
            pieces.append(text)
            await say("text", text)
    conversation.append({"role": "assistant", "content": "".join(pieces)})


async def talk(socket):
    async def say(kind, text=""):
        # If the user leaves or reloads, the answer still goes into the conversation.
        with contextlib.suppress(ConnectionClosed):
            await socket.send(json.dumps({"kind": kind, "text": text}))

    async for question in socket:
        async with one_at_a_time:
            try:
                await answer(question, say)
            except OpenAIError as error:
                await say("error", str(error))
            await say("done")


def driftwood_save():
    """With this and the next, `driftwood upgrade` hands the conversation to new code, and users stay connected."""
    return None if one_at_a_time.locked() else json.dumps(conversation)


def driftwood_restore(state):
    conversation.extend(json.loads(state))


async def main():
    # Whatever listens, on any port, gets the connections made to the program's URLs. Without
    # pings, a program that has nothing to do can be put to sleep.
    async with serve(talk, "127.0.0.1", 8080, ping_interval=None) as server:
        await server.serve_forever()


asyncio.run(main())
