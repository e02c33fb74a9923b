"""A tool, and a model in each dialect that can be resumed. They cut connections at random, and record all that arrives."""

import asyncio
import hashlib
import json
import os
import random
import time
from urllib.parse import parse_qs, urlparse

import wire

PORTS = {"tool": 9101, "once": 9102, "openai": 9103, "gemini": 9104, "lei": 9105, "plain": 9106}


class Answer:
    def __init__(self, dialect, op, count):
        self.id, self.op, self.began, self.cancels, self.cuts, self.events, self.sums = (
            "r" + os.urandom(8).hex(),
            op,
            time.time(),
            0,
            0,
            [],
            [],
        )
        digest = hashlib.sha256()
        self.sums.append(digest.hexdigest()[:16])
        for i in range(count):
            text, step = (
                os.urandom(random.choice([4, 40, 900])).hex(),
                "created" if i == 0 else "completed" if i == count - 1 else "delta",
            )
            data = {
                "gemini": {
                    "event_type": f"interaction.{step}",
                    "event_id": f"{self.id}-{i}",
                    **({} if step == "delta" else {"interaction": {"id": self.id}}),
                },
                "openai": {
                    "type": f"response.{step}",
                    "sequence_number": i,
                    **({} if step == "delta" else {"response": {"id": self.id}}),
                },
            }.get(dialect, {})
            line = f"data: {json.dumps({**data, 'text': text})}\n".encode()
            digest.update(line)
            self.sums.append(digest.hexdigest()[:16])
            self.events.append(
                (f"id: {self.id}-{i}\n".encode() if dialect == "lei" else b"") + line + b"\n"
            )


class Servers:
    def __init__(self):
        self.arrivals, self.answers, self.by_key, self.resumes = [], {}, {}, 0

    async def start(self):
        for kind, port in PORTS.items():
            await asyncio.start_server(
                lambda r, w, kind=kind: self.serve(kind, r, w), "127.0.0.1", port, limit=1 << 20
            )

    async def serve(self, kind, reader, writer):
        try:
            (method, target, _), head = await wire.read_head(reader)
            body = await wire.read_body(reader, head, False)
            key, path, query = (
                head.get("idempotency-key"),
                urlparse(target).path,
                parse_qs(urlparse(target).query),
            )
            if path.endswith("/cancel"):
                self.answers[path.split("/")[-2]].cancels += 1
                writer.write(b"HTTP/1.1 200 OK\r\nContent-Length: 2\r\nConnection: close\r\n\r\n{}")
            elif method == "GET":
                self.resumes += 1
                after = (
                    head.get("last-event-id")
                    or (query.get("last_event_id") or query["starting_after"])[0]
                )
                answer = self.answers[after.split("-")[0] if kind == "lei" else path.split("/")[-1]]
                await self.stream(kind, answer, int(after.split("-")[-1]) + 1, writer)
            else:
                ask = json.loads(body)
                self.arrivals.append(
                    {
                        "at": time.time(),
                        "kind": kind,
                        "key": key,
                        "id": ask["id"],
                        "sum": hashlib.sha256(target.encode() + body).hexdigest(),
                        "secret": head.get("x-secret"),
                    }
                )
                if kind in ("tool", "once"):
                    arrival = self.arrivals[-1]
                    await asyncio.sleep(ask["ms"] / 1000)
                    arrival["answered"] = time.time()
                    if random.random() < 0.06:
                        arrival["dropped"] = True
                        return writer.transport.abort()
                    writer.write(
                        f"HTTP/1.1 200 OK\r\nContent-Length: {len(key)}\r\nConnection: close\r\n\r\n{key}".encode()
                    )
                else:
                    answer = Answer(
                        kind, ask["id"], ask["events"]
                    )  # A repeat gets another answer, so that a splice shows.
                    self.answers[answer.id] = answer
                    await self.stream(kind, answer, 0, writer)
            await writer.drain()
        except wire.LOST:
            pass
        finally:
            writer.close()

    async def stream(self, kind, answer, first, writer):
        writer.write(
            b"HTTP/1.1 200 OK\r\nContent-Type: text/event-stream\r\nTransfer-Encoding: chunked\r\nConnection: close\r\n\r\n"
        )
        for i in range(first, len(answer.events)):
            await asyncio.sleep(max(0, answer.began + i * 0.04 - time.time()))
            chunk = b"%x\r\n%s\r\n" % (len(answer.events[i]), answer.events[i])
            if kind != "plain" and i > first + 1 and random.random() < 0.02:
                answer.cuts += 1
                writer.write(chunk[: random.randrange(len(chunk) - 6)])
                return
            writer.write(chunk)
            await writer.drain()
        writer.write(b"0\r\n\r\n")
