"""The operator who starts programs, and the users who call them."""

import asyncio
import json
import re
import time
from collections.abc import Awaitable, Callable, Sequence
from dataclasses import dataclass, field
from typing import Any, TypeVar

PATIENCE_S = 120
T = TypeVar("T")
R = TypeVar("R")


class Connection:
    """HTTP/1.1 with no more than this rig needs, since a library would be its bottleneck."""

    def __init__(self, host: str, port: int, headers: str = "") -> None:
        self.host, self.port, self.headers = host, port, headers
        self.streams: tuple[asyncio.StreamReader, asyncio.StreamWriter] | None = None

    async def call(self, path: str, body: str = "") -> tuple[int, bytes]:
        self.streams = self.streams or await asyncio.open_connection(self.host, self.port)
        reader, writer = self.streams
        method, length = ("POST", f"Content-Length: {len(body)}\r\n") if body else ("GET", "")
        head = f"{method} {path} HTTP/1.1\r\nHost: {self.host}:{self.port}\r\n{self.headers}"
        writer.write(f"{head}{length}\r\n{body}".encode())
        answer = await reader.readuntil(b"\r\n\r\n")
        size = int(re.findall(rb"(?i)content-length: (\d+)", answer)[0])
        return int(answer[9:12]), await reader.readexactly(size)

    def close(self) -> None:
        if self.streams:
            self.streams[1].close()
        self.streams = None


class Api:
    def __init__(self, host: str, token: str) -> None:
        self.host, self.token = host, token
        self.idle: list[Connection] = []

    async def try_once(self, path: str, body: object = None) -> tuple[int, bytes]:
        headers = f"Authorization: Bearer {self.token}\r\n"
        connection = self.idle.pop() if self.idle else Connection(self.host, 7000, headers)
        answer = await connection.call(f"/v1/{path}", json.dumps(body) if body else "")
        self.idle.append(connection)
        return answer

    async def fetch(self, path: str, body: object = None) -> bytes:
        """Tries again until it is answered with success."""
        deadline, answer = time.time() + PATIENCE_S, b""
        while time.time() < deadline:
            try:
                status, answer = await self.try_once(path, body)
            except (OSError, EOFError):
                continue
            if status == 200:
                return answer
            await asyncio.sleep(0.2)
        raise SystemExit(f"error: {path} {body} is refused: {answer.decode()}")

    async def ask(self, path: str, body: object = None) -> Any:
        return json.loads(await self.fetch(path, body))


@dataclass
class User:
    """The only user of one program. It checks every answer, and never tries again."""

    program: str
    path: str
    connection: Connection
    requests: int = 0
    turn: asyncio.Lock = field(default_factory=asyncio.Lock)

    async def ask(self) -> float:
        """How long the answer took."""
        began = time.time()
        # `wait_for` would swallow a cancellation that comes together with the answer.
        async with self.turn, asyncio.timeout(PATIENCE_S):
            status, body = await self.connection.call(self.path)
            self.requests += 1
            if (status, body) != (200, b"%09d" % self.requests):
                raise SystemExit(f"error: {self.program} answered {self.requests} with {body!r}")
        return time.time() - began

    async def visit(self) -> float:
        """The same, on a connection of its own."""
        waited = await self.ask()
        self.connection.close()
        return waited


async def each(work: Callable[[T], Awaitable[R]], items: Sequence[T], at_once: int) -> list[R]:
    """The results, in no order."""
    waiting, results = iter(items), []

    async def take_turns() -> None:
        for item in waiting:
            results.append(await work(item))

    await asyncio.gather(*(take_turns() for _ in range(at_once)))
    return results
