"""Keeps each word that it is given, in memory and in a file."""

import asyncio
import os
from pathlib import Path

FILE = Path("/tmp/words")
words: list[str] = []
tasks: list[asyncio.Task[None]] = []


async def tick() -> None:
    while True:
        await asyncio.sleep(0.1)


async def answer(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    word = (await reader.readuntil(b"\r\n\r\n")).decode().split(" ")[1][1:]
    if word == "fail":
        print("failing after", "".join(words), flush=True)
        os._exit(3)
    elif word == "wait":
        print("waiting", flush=True)
        await asyncio.wait([asyncio.create_task(reader.read())])
        writer.close()
        return
    elif word == "tick":
        tasks.append(asyncio.create_task(tick()))
    else:
        words.append(word)
        with FILE.open("a") as file:
            file.write(word)
    body = f"<{''.join(words)} {FILE.read_text()}>"
    writer.write(f"HTTP/1.1 200 OK\r\nContent-Length: {len(body)}\r\n\r\n{body}".encode())
    await writer.drain()
    writer.close()


async def main() -> None:
    server = await asyncio.start_server(answer, "127.0.0.1", 8080)
    await server.serve_forever()


asyncio.run(main())
