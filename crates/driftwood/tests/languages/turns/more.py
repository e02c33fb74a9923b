"""What the tests of turns add to the template."""

import asyncio
import os
from urllib.request import Request, urlopen

from websockets.asyncio.server import ServerConnection

ALARM = b'{"at": "2027-01-15T09:00:00Z", "path": "/tool"}'


def call_tool() -> None:
    urlopen("http://model/tool", b"{}").close()


async def route(connection: ServerConnection, path: str) -> None:
    if path == "/tool":
        call_tool()
    elif path == "/later":
        asyncio.get_running_loop().call_later(60, call_tool)
        urlopen(Request("http://self.driftwood/alarms/a", ALARM, method="PUT")).close()
    elif path == "/panic":
        asyncio.get_running_loop().call_later(1, os._exit, 3)
    elif path == "/events":
        connection.transport.write(b"HTTP/1.1 200 OK\r\nContent-Type: text/event-stream\r\n\r\n")
        while True:
            connection.transport.write(b": keepalive\n\n")
            await asyncio.sleep(5)
