"""Answers each WebSocket message with a stream from Anthropic's SDK."""

import asyncio
import json
import os

from anthropic import AsyncAnthropic
from websockets.asyncio.server import serve

# The anchor replaces the key.
client = AsyncAnthropic(api_key="unused")


async def talk(socket):
    async for question in socket:
        messages = [{"role": "user", "content": question}]
        async with client.messages.stream(model=os.environ["MODEL"], max_tokens=1024, messages=messages) as stream:
            async for text in stream.text_stream:
                await socket.send(json.dumps({"kind": "text", "text": text}))
        await socket.send(json.dumps({"kind": "done"}))


async def main():
    async with serve(talk, "127.0.0.1", 8080, ping_interval=None) as server:
        await server.serve_forever()


asyncio.run(main())
