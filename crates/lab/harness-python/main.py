"""The agent that driftwood-lab puts under load, as in ../harness. ../src/wire.rs defines the messages."""

import asyncio
import contextlib
import json
import os
import secrets
import time
import zlib

import httpx
from websockets.asyncio.server import serve
from websockets.exceptions import ConnectionClosed

from chain import Chain
from heap import Broken, Heap

HEARTBEAT_PERIOD_S = 0.25


class User:
    def __init__(self, socket):
        self.socket, self.sent, self.received = socket, 0, 0


class Agent:
    def __init__(self):
        self.instance = secrets.token_hex()
        self.heap = Heap(int(os.environ["HEAP_KB"]) << 10)
        self.chain = Chain()
        self.chain.observe(self.instance.encode())
        self.http = httpx.AsyncClient(timeout=None)
        self.user = self.turn = None
        self.progress = {"turn": 0, "busy": False, "events": 0}
        # What must not be missed, but happened while no user was connected.
        self.unsent = []

    async def talk(self, socket):
        user = User(socket)
        try:
            while True:
                data = await socket.recv(decode=False)
                self.chain.observe(data)
                try:
                    await self.handle(user, json.loads(data))
                except (Broken, ValueError) as error:
                    await self.alarm(error)
        except ConnectionClosed as closed:
            if self.user is user:
                self.user = None
            if user.received > 0:
                await self.send_or_keep(lost={"clean": not isinstance(closed.__cause__, OSError)})

    async def handle(self, user, request):
        if request["n"] != user.received:
            raise Broken(f"the user's message {request['n']} came in place of {user.received}")
        user.received += 1
        match request["body"]:
            case {"join": _}:
                self.user = user
                unsent, self.unsent = self.unsent, []
                await self.send(hello={"instance": self.instance, **self.progress})
                for news in unsent:
                    await self.send(**news)
            case _ if self.user is not user:
                pass  # The user has moved to a newer connection, whose hello did not count this.
            case {"ask": ask}:
                self.progress = {"turn": ask["turn"], "busy": True, "events": 0}
                self.turn = asyncio.create_task(self.take_turn(ask))
            case {"note": note}:
                await self.send(ack=note)
            case {"audit": _}:
                self.heap.audit()
                await self.send(audited={})

    async def take_turn(self, ask):
        heartbeat = asyncio.create_task(self.heartbeat())
        outcome = {"turn": ask["turn"]}
        try:
            if result := await self.converse(**ask):
                outcome["result"] = result
        except httpx.HTTPError as error:
            outcome["error"] = repr(error)
        except (Broken, ValueError) as error:
            await self.alarm(error)
        heartbeat.cancel()
        if self.chain.has_rewound:
            await self.alarm("monotonic time went back")
        self.progress["busy"] = False
        await self.send(done=outcome)

    async def converse(self, turn: int, prompt_bytes: int) -> str | None:
        call = await self.ask_model(turn, prompt_bytes)
        return call and await self.call_tool(turn, call)

    async def call_tool(self, turn: int, call: dict[str, str]) -> str:
        async with self.post(f"{os.environ['TOOL_URL']}/tools/{call['name']}", turn, call) as answer:
            self.chain.observe(await answer.aread())
            return answer.text

    async def heartbeat(self):
        """Makes timers and entropy part of the history. An idle harness has none, and can sleep."""
        # The event loop runs a timer up to one tick of its clock early.
        shortest = HEARTBEAT_PERIOD_S - time.get_clock_info("monotonic").resolution
        while True:
            start = time.monotonic()
            await asyncio.sleep(HEARTBEAT_PERIOD_S)
            slept = time.monotonic() - start
            if slept < shortest:
                await self.alarm(f"a timer of {HEARTBEAT_PERIOD_S} s fired after {slept} s")
            self.chain.observe(b"%f" % slept + secrets.token_bytes())

    async def ask_model(self, turn, prompt_bytes):
        messages = [{"role": "user", "content": passage} for passage in self.heap.recall(prompt_bytes)]
        request = {"model": "lab", "stream": True, "user": secrets.token_hex(), "messages": messages}
        self.chain.observe(request["user"].encode())
        async with self.post(f"{os.environ['MODEL_URL']}/v1/chat/completions", turn, request) as answer:
            call = await self.relay(answer)
        self.heap.churn(int(os.environ["CHURN_KB"]) << 10)
        return call

    async def relay(self, answer):
        """Passes the model's server-sent events on to the user, one message for each."""
        call, is_finished, rest = None, False, b""
        async for piece in answer.aiter_raw():
            self.chain.observe(piece)
            *lines, rest = (rest + piece).split(b"\n")
            for line in lines:
                is_finished |= line == b"data: [DONE]"
                if is_finished or not line.startswith(b"data: "):
                    continue
                chunk = json.loads(line[6:].decode())
                news = chunk["choices"][0]["delta"]
                if "tool_calls" in news:
                    call = news["tool_calls"][0]["function"]
                elif text := news.get("content"):
                    index = self.progress["events"]
                    self.progress["events"] += 1
                    await self.send(delta={"answer": chunk["id"], "index": index, "text": text})
        if not is_finished:
            raise Broken("the model's answer was cut short, yet ended cleanly")
        return call

    @contextlib.asynccontextmanager
    async def post(self, url, turn, payload):
        body = json.dumps(payload).encode()
        origin = f"{os.environ['HARNESS']} {turn} {zlib.crc32(body)} {self.chain.stamp()}"
        headers = {"Content-Type": "application/json", "Lab-Origin": origin}
        async with self.http.stream("POST", url, content=body, headers=headers) as response:
            yield response.raise_for_status()

    async def alarm(self, reason):
        print(reason)
        await self.send_or_keep(alarm=str(reason))

    async def send_or_keep(self, **news):
        if not await self.send(**news):
            self.unsent.append(news)

    async def send(self, **body):
        """The message is written before anything else can run, so numbers and stamps stay in order."""
        if (user := self.user) is None:
            return False
        reply = json.dumps({"n": user.sent, "stamp": self.chain.stamp(), "body": body})
        user.sent += 1
        try:
            await user.socket.send(reply)
        except ConnectionClosed:
            return False
        return True


async def main(kind: type[Agent]) -> None:
    async with serve(kind().talk, "127.0.0.1", 8080, ping_interval=None, max_size=None) as server:
        await server.serve_forever()


if __name__ == "__main__":
    asyncio.run(main(Agent))
