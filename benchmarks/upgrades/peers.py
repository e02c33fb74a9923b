"""The model and the users. An answer is a digest of all that the model was sent, so a user can check it."""

import asyncio
import hashlib
import json
from typing import Any

from websockets.asyncio.client import connect

ANSWER_WORDS = 60


def answer_to(conversation: list[str]) -> list[str]:
    digest = hashlib.sha256(json.dumps(conversation).encode()).hexdigest()
    return [f"{digest} after {len(conversation)}.", *[" And é so on."] * ANSWER_WORDS]


async def serve_model(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    head = (await reader.readuntil(b"\r\n\r\n")).lower()
    length = int(head.split(b"content-length:")[1].split(b"\r\n")[0])
    messages = json.loads(await reader.readexactly(length))["messages"]
    contents = [it["content"] for it in messages if it["role"] in ("user", "assistant")]
    texts = [it if isinstance(it, str) else "".join(part["text"] for part in it) for it in contents]
    first, *rest = answer_to(texts)
    deltas = [({"role": "assistant", "content": first}, None), ({"content": "".join(rest)}, None), ({}, "stop")]
    chunk = {"id": f"answer-{len(texts)}", "object": "chat.completion.chunk", "created": 0, "model": "m"}
    events = [chunk | {"choices": [{"index": 0, "delta": it, "finish_reason": end}]} for it, end in deltas]
    body = "".join(f"data: {it}\n\n" for it in [*map(json.dumps, events), "[DONE]"]).encode()
    writer.write(b"HTTP/1.1 200 OK\r\nContent-Type: text/event-stream\r\nConnection: close\r\n")
    writer.write(b"Content-Length: %d\r\n\r\n%s" % (len(body), body))
    await writer.drain()
    writer.close()


class User:
    """Never reconnects by itself."""

    def __init__(self, name: str) -> None:
        self.name, self.conversation = name, list[str]()
        self.url = ""
        self.socket: Any = None

    async def connect(self) -> None:
        self.socket = await connect(self.url, ping_interval=None, open_timeout=300, proxy=None)

    async def ask(self, question: str) -> None:
        self.conversation.append(f"{question} I am {self.name}.")
        await self.socket.send(self.conversation[-1])

    async def await_interrupt(self) -> None:
        if (event := json.loads(await self.socket.recv()))["kind"] != "interrupt":
            raise RuntimeError(f"{self.name} got {event} in place of an interrupt")

    async def check_answer(self, code: str) -> None:
        """`code` is what the agent ends its turn with."""
        text = ""
        while (event := json.loads(await self.socket.recv()))["kind"] in ("text", "history"):
            text += event["text"]
        expected = "".join(answer_to(self.conversation))
        if (text, event["kind"], event["text"]) != (expected, "done", code):
            raise RuntimeError(f"{self.name} got {text[:80]!r} and {event}, not {expected[:80]!r}")
        self.conversation.append(text)
