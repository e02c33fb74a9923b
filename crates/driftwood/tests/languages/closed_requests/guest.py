"""See mod.rs."""

import asyncio
import contextlib
import os


async def send(port, line):
    reader, writer = await asyncio.open_connection("127.0.0.1", int(port))
    writer.write(f"{line} HTTP/1.1\r\nHost: a\r\nContent-Length: 0\r\n\r\n".encode())
    await writer.drain()
    return reader, writer


async def call(port, line, timeout=None):
    reader, writer = await send(port, line)
    with contextlib.closing(writer):
        await asyncio.wait_for(reader.readuntil(b"\r\n\r\n"), timeout)


async def compute():
    while os.environ["MODE"] == "busy":
        sum(range(20_000))
        await asyncio.sleep(0)


async def main():
    computing = asyncio.create_task(compute())
    *servers, switch, down = os.environ["PORTS"].split()
    for port in servers:
        for number in range(12):
            if number % 3 == 0:
                await call(port, "GET /")
                await asyncio.sleep(0.08 + 0.003 * number)
            _, writer = await send(port, f"POST /{number}")
            writer.close()
        await call(port, "GET /")
    with contextlib.suppress(asyncio.TimeoutError):
        await call(down, "POST /late", 0.5)
    await call(switch, "GET /")
    await call(down, "GET /after")
    computing.cancel()
    print("done")


asyncio.run(main())
