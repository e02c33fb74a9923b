"""The user's side of every agent, as tests/languages/turn.rs expects it."""

import asyncio
import json

import websockets.asyncio.server


def serve(answer):
    async def talk(socket):
        async def ask(text):
            await socket.send(json.dumps({"kind": "interrupt", "text": text}))
            return await socket.recv()

        async for question in socket:
            async for text in answer(question, ask):
                await socket.send(json.dumps({"kind": "text", "text": text}))
            await socket.send(json.dumps({"kind": "done"}))

    async def main():
        async with websockets.asyncio.server.serve(talk, "127.0.0.1", 8080) as server:
            await server.serve_forever()

    asyncio.run(main())
