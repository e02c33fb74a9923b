"""Clients: plain HTTP, a plain WebSocket, and the resuming protocol as docs/resuming-protocol.md gives it."""

import asyncio
import base64
import json
import os
import random
import struct
import time
from urllib.parse import urlparse

LOST = (OSError, EOFError, asyncio.TimeoutError, asyncio.LimitOverrunError)


class Refused(OSError):
    def __init__(self, status, body=b"", head=None):
        if head is None:
            head = {}
        super().__init__(f"HTTP {status} {body[:200]!r}")
        self.status, self.is_for_want_of_room = status, status == 503 and "retry-after" in head


async def read_head(reader):
    lines = (await reader.readuntil(b"\r\n\r\n")).decode("latin1").split("\r\n")
    return lines[0].split(" "), {
        k.lower(): v.strip() for k, _, v in (line.partition(":") for line in lines[1:] if line)
    }


async def read_body(reader, headers, to_end=True):
    if "chunked" in headers.get("transfer-encoding", ""):
        parts = []
        while size := int((await reader.readuntil(b"\r\n")).split(b";")[0], 16):
            parts.append((await reader.readexactly(size + 2))[:-2])
        await reader.readuntil(b"\r\n")
        return b"".join(parts)
    if "content-length" in headers:
        return await reader.readexactly(int(headers["content-length"]))
    return await reader.read() if to_end else b""


async def dial(url, method, headers):
    to = urlparse(url)
    reader, writer = await asyncio.open_connection(to.hostname, to.port, limit=1 << 20)
    lines = "".join(f"{k}: {v}\r\n" for k, v in headers.items())
    writer.write(
        f"{method} {to.path}{'?' + to.query if to.query else ''} HTTP/1.1\r\nHost: {to.netloc}\r\n{lines}\r\n".encode()
    )
    return reader, writer


async def http(method, url, body=b"", headers=None, timeout=150):
    if headers is None:
        headers = {}
    async with asyncio.timeout(timeout):
        reader, writer = await dial(
            url, method, {"Content-Length": len(body), "Connection": "close", **headers}
        )
        try:
            writer.write(body)
            first, head = await read_head(reader)
            return int(first[1]), head, b"" if first[1] == "204" else await read_body(reader, head)
        finally:
            writer.transport.abort()


def frame(code, data):
    n, mask = len(data), os.urandom(4)
    size = (
        bytes([128 | n])
        if n < 126
        else struct.pack(">BH", 254, n)
        if n < 65536
        else struct.pack(">BQ", 255, n)
    )
    masked = (
        int.from_bytes(data, "little") ^ int.from_bytes((mask * (n // 4 + 1))[:n], "little")
    ).to_bytes(n, "little")
    return bytes([128 | code]) + size + mask + masked


async def read_message(reader, write):
    """The next message that is no ping, as (opcode, bytes)."""
    code, parts = 0, []
    while True:
        a, n = await reader.readexactly(2)
        n = n if n < 126 else int.from_bytes(await reader.readexactly(2 if n == 126 else 8), "big")
        data = await reader.readexactly(n)
        if a & 15 == 9:
            write(frame(10, data))
        elif a & 15 == 8:
            return 8, data
        elif a & 15 != 10:
            code = code or a & 15
            parts.append(data)
            if a & 128:
                return code, b"".join(parts)


async def handshake(url, headers=None):
    if headers is None:
        headers = {}
    key = base64.b64encode(os.urandom(16)).decode()
    reader, writer = await dial(
        url,
        "GET",
        {
            "Upgrade": "websocket",
            "Connection": "Upgrade",
            "Sec-WebSocket-Key": key,
            "Sec-WebSocket-Version": 13,
            **headers,
        },
    )
    try:
        first, head = await read_head(reader)
        if first[1] != "101":
            raise Refused(int(first[1]), await read_body(reader, head, False), head)
    except BaseException:
        writer.transport.abort()
        raise
    return reader, writer


class Over(OSError):
    """A resuming connection has ended in an error."""


class Resuming:
    """One connection through any number of sockets. The program's bytes come out of `reader`."""

    def __init__(self, urls, body=None):
        self.urls, self.secret, self.attempt, self.is_new = urls, os.urandom(20).hex(), 0, True
        self.request = (
            {"websocket": True} if body is None else {"method": "POST", "body_bytes": len(body)}
        )
        self.out, self.acked, self.sent, self.received = bytearray(body or b""), 0, 0, 0
        self.reader, self.head = (
            asyncio.StreamReader(limit=1 << 26),
            asyncio.get_running_loop().create_future(),
        )
        self.writer, self.away, self.window, self.longest_away, self.lost_at = None, 0, 10, 0, None
        self.is_over, self.is_leaving, self.trace, self.first_open, self.withdrawals = (
            False,
            False,
            [],
            None,
            0,
        )
        self.task = asyncio.create_task(self.run())

    def note(self, what):
        self.trace = [*self.trace[-11:], f"{time.strftime('%M:%S')} {what}"]

    def say(self, **message):
        self.writer.write(frame(1, json.dumps(message).encode()))

    def write(self, data):
        self.out += data
        self.flush()

    def flush(self):
        while self.writer and (
            piece := self.out[
                self.sent - self.acked : min(self.sent - self.acked + 60000, 256 << 10)
            ]
        ):
            self.writer.write(frame(2, bytes(piece)))
            self.sent += len(piece)

    def drop(self, away=0):
        """Loses the socket, and stays away for so long."""
        if self.writer:
            self.away = away
            self.note(f"dropped for {away:.1f}")
            self.writer.transport.abort()

    async def bye(self, dies=False):
        """Says goodbye once all input has been handed to a socket. With `dies`, the socket is reset at once."""
        while not self.is_over and not (self.writer and self.sent == self.acked + len(self.out)):
            await asyncio.sleep(0.05)
        self.is_leaving = True
        if writer := self.writer:
            self.say(type="bye")
            if not dies:
                writer.write(frame(8, b"\x03\xe8"))
                await asyncio.wait([self.task], timeout=2)
            writer.transport.abort()
        self.task.cancel()

    def fail(self, why):
        self.is_over = True
        self.reader.set_exception(Over(why))
        if not self.head.done():
            self.head.set_result({"status": 0, "error": why})

    async def run(self):
        turn = random.randrange(99)
        while not self.is_over and not self.is_leaving:
            turn += 1
            urls = self.urls()
            url, writer = urls[turn % len(urls)], None
            try:
                reader, writer = await asyncio.wait_for(
                    handshake(url, {"Sec-WebSocket-Protocol": "driftwood.resume.1"}), 3
                )
                self.note(f"socket to {urlparse(url).port}")
                await self.talk(reader, writer)
            except LOST as error:
                self.note(f"lost {urlparse(url).port}: {error!r}"[:110])
            finally:
                self.writer = None
                if writer:
                    writer.transport.abort()
            self.lost_at = self.lost_at or time.time()
            away, self.away = self.away, 0
            if not away and not self.is_over and time.time() - self.lost_at > self.window + 20:
                self.longest_away = time.time() - self.lost_at
                self.fail("the client gave up")
            if not self.is_leaving:
                await asyncio.sleep(away or (0.25 if turn % len(urls) == 0 else 0))

    async def talk(self, reader, writer):
        self.writer, self.sent, self.attempt, confirmed, heard = (
            writer,
            self.acked,
            self.attempt + 1,
            self.received,
            time.time(),
        )
        if self.lost_at:
            self.longest_away = max(self.longest_away, time.time() - self.lost_at)
        if self.is_new and self.first_open:  # An `open` that is older than the window begins no connection.
            self.longest_away = max(self.longest_away, heard - self.first_open)
        self.first_open = self.first_open or heard
        self.say(
            type="open",
            secret=self.secret,
            attempt=self.attempt,
            is_new=self.is_new,
            age_ms=max(int(self.attempt > 1), int((heard - self.first_open) * 1000)),
            sent=self.sent,
            received=self.received,
            **self.request,
        )
        self.flush()

        async def watch():
            while time.time() - heard < 5:
                await asyncio.sleep(1)
                if time.time() - heard > 2:
                    self.say(type="ping")
            writer.transport.abort()

        watcher = asyncio.create_task(watch())
        try:
            while True:
                code, data = await read_message(reader, writer.write)
                heard = time.time()
                if code == 8:
                    raise EOFError(f"close {data!r}")
                if code == 2:
                    self.received += len(data)
                    self.reader.feed_data(data)
                    if self.received - confirmed >= 16 << 10 and not self.is_leaving:
                        self.say(type="confirm", received=(confirmed := self.received))
                    continue
                message = json.loads(data)
                if message["type"] == "accepted":
                    self.is_new, self.window, self.lost_at = (
                        False,
                        message["window_ms"] / 1000,
                        None,
                    )
                    self.note("accepted")
                elif message["type"] == "head" and not self.head.done():
                    self.head.set_result(message)
                elif message["type"] == "ack" and message["sent"] > self.acked:
                    del self.out[: message["sent"] - self.acked]
                    self.acked = message["sent"]
                    self.sent = max(self.sent, self.acked) if self.sent >= self.acked else self.sent
                    if (
                        self.sent < self.acked
                    ):  # The journal has more than this socket has carried, so begin again from there.
                        raise EOFError("ack beyond what this socket has sent")
                    self.flush()
                elif message["type"] == "move":
                    raise EOFError("move")
                elif (
                    message["type"] == "withdrawn"
                ):  # It begins again under the same id, so one that did arrive shows twice.
                    self.secret, self.attempt, self.first_open, self.lost_at, self.withdrawals = (
                        os.urandom(20).hex(),
                        0,
                        None,
                        None,
                        self.withdrawals + 1,
                    )
                    raise EOFError("withdrawn")
                elif message["type"] == "end":
                    self.is_over = True
                    self.reader.feed_eof()
                    if not self.head.done():
                        self.head.set_result({"status": 0, "error": "an end with no head"})
                    self.say(type="bye")
                    writer.write(frame(8, b"\x03\xe8"))
                    return await asyncio.sleep(0.2)
                elif message["type"] == "error":
                    return self.fail(json.dumps(message))
        finally:
            watcher.cancel()
