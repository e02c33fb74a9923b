"""An agent with one conversation. Each WebSocket message is a question, and the answer streams back.

This is an ordinary script, with no recovery code. When its machine dies, its variables, its
sockets and the model's half-finished answer carry on somewhere else.
"""

import asyncio
import json
import logging
import os
from pathlib import Path

from bodies import WithBody
from openai import AsyncOpenAI
from websockets.asyncio.server import ServerConnection, broadcast, serve
from websockets.exceptions import ConnectionClosedError

MODEL = os.environ.get("MODEL", "gpt-4o-mini")
PAGE = Path(__file__).with_name("index.html").read_text()

# The real key is added outside the program: see driftwood.toml.
client = AsyncOpenAI(api_key=os.environ.get("OPENAI_API_KEY", "unused"))
# A role is "user" or "assistant", or else "error" or "stopped" after an answer that is not whole.
conversation = []
sockets = set()
one_at_a_time = asyncio.Lock()
open_turns: set[asyncio.Task[None]] = set()
model_call: asyncio.Task[None] | None = None


def say(kind, text="", except_to=None):
    broadcast(sockets - {except_to}, json.dumps({"kind": kind, "text": text}))


def record(role: str, content: str = "", except_to: ServerConnection | None = None) -> None:
    """Keeps what it says for those who come later."""
    conversation.append({"role": role, "content": content})
    say(role, content, except_to)


async def ask_model() -> None:
    messages = [it for it in conversation if it["role"] in ("user", "assistant")]
    reply, ending = {"role": "assistant", "content": ""}, None
    async with await client.chat.completions.create(model=MODEL, messages=messages, stream=True) as stream:
        async for chunk in stream:
            for choice in chunk.choices:
                ending = choice.finish_reason or ending
                if text := choice.delta.content:
                    if not reply["content"]:
                        conversation.append(reply)
                    reply["content"] += text
                    say("text", text)
    if ending in ("length", "content_filter"):
        raise RuntimeError(f"the model's answer was cut short: {ending}")


async def answer(question: str, asker: ServerConnection | None) -> None:
    global model_call
    async with one_at_a_time:
        record("user", question, except_to=asker)
        model_call = asyncio.create_task(ask_model())
        try:
            await model_call
        except asyncio.CancelledError:
            record("stopped")
        except Exception as error:
            logging.error("the answer failed: %r", error)
            record("error", str(error) or repr(error))
        model_call = None
        say("done")


async def talk(socket):
    # A user who was connected before an upgrade has seen it all.
    if conversation and "Driftwood-Resumed" not in socket.request.headers:
        history = {"kind": "history", "text": "", "messages": conversation, "answering": model_call is not None}
        broadcast([socket], json.dumps(history))
    sockets.add(socket)
    try:
        async for question in socket:
            if question:
                # On the side, so that a request to stop is read meanwhile.
                turn = asyncio.create_task(answer(question, socket))
                open_turns.add(turn)
                turn.add_done_callback(open_turns.remove)
            elif model_call:
                model_call.cancel()
    except ConnectionClosedError:
        pass  # The user left without saying so.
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


async def main():
    # Whatever listens, on any port, gets the connections made to the program's URLs. Without
    # pings, a program that has nothing to do can be put to sleep.
    async with serve(
        talk, "127.0.0.1", 8080, create_connection=WithBody, process_request=serve_page, ping_interval=None
    ) as server:
        await server.serve_forever()


asyncio.run(main())
