"""An agent on the official SDK, which answers its user with the messages of the lab's Go harness."""

import asyncio
import json
import os
from collections.abc import Callable
from typing import Any

import h11
from openai import AsyncOpenAI
from websockets.asyncio.server import ServerConnection, broadcast, serve

REMEMBERED_MESSAGES = 10

Say = Callable[[str], object]

client = AsyncOpenAI(api_key="unused")
conversation: list[Any] = []
open_turns: set[asyncio.Task[None]] = set()


def message(**body: object) -> str:
    return json.dumps({"body": body}, separators=(",", ":"))


async def take_turn(turn: int, say: Say) -> None:
    conversation.append({"role": "user", "content": f"Question {turn}"})
    answer, done = "", {"turn": turn}
    try:
        stream = await client.chat.completions.create(
            model="lab", messages=conversation, stream=True, extra_headers={"Lab-Origin": f"0 {turn}"}
        )
        async with stream:
            async for chunk in stream:
                if text := chunk.choices[0].delta.content:
                    answer += text
                    say(message(delta={"text": text}))
    except Exception as error:
        say(message(done={**done, "error": repr(error)}))
        return
    conversation.append({"role": "assistant", "content": answer})
    del conversation[:-REMEMBERED_MESSAGES]
    say(message(done=done))


async def talk(socket: ServerConnection) -> None:
    def say(text: str) -> None:
        broadcast([socket], text)

    async for text in socket:
        if ask := json.loads(text)["body"].get("ask"):
            turn = asyncio.create_task(take_turn(ask["turn"], say))
            open_turns.add(turn)
            turn.add_done_callback(open_turns.remove)
        else:
            say(message(hello={}))


async def answer_request(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    http, body = h11.Connection(h11.SERVER), b""

    def send(event: Any) -> None:
        if not writer.is_closing():
            writer.write(http.send(event) or b"")

    try:
        while not isinstance(event := http.next_event(), h11.EndOfMessage):
            if event is h11.NEED_DATA:
                http.receive_data(await reader.read(65536))
            elif isinstance(event, h11.Data):
                body += event.data
            elif isinstance(event, h11.ConnectionClosed):
                return
        send(h11.Response(status_code=200, headers=[("Connection", "close")]))
        await take_turn(json.loads(body)["turn"], lambda it: send(h11.Data(f"{it}\n".encode())))
        send(h11.EndOfMessage())
    except (OSError, h11.RemoteProtocolError):
        pass
    finally:
        writer.close()


async def main() -> None:
    if os.environ["TRANSPORT"] == "http":
        await (await asyncio.start_server(answer_request, "127.0.0.1", 8080)).serve_forever()
    else:
        await (await serve(talk, "127.0.0.1", 8080, ping_interval=None)).serve_forever()


asyncio.run(main())
