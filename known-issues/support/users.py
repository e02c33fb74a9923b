"""Checked load for hosts.py: programs of the guest `chain`, a user for each, and a tool server.

Each user sends ten WebSocket messages a second. Every answer must be the next one, and continue the
hash chain of those before. A user whose connection ends notes that, connects again, and checks that
the program remembers the last link that it showed.
"""

import asyncio
import collections
import http.server
import os
import threading
import time

import websockets

from .guests import guest
from .hosts import OUTSIDE
from .verdict import broken, say, unsure
from .waiting import PATIENCE_S, until

UNANSWERED_MAX = 30


class User:
    def __init__(self, users, program, anchor):
        self.users, self.program, self.anchor = users, program, anchor
        self.urls = users.hosts.inspect(program)["urls"]
        # The number of each unanswered message, and when it was sent.
        self.waiting = collections.deque()
        self.length, self.link = 0, "0"
        self.answers, self.longest = 0, 0

    def stall(self):
        """For how long it has been waiting now."""
        try:
            return time.time() - self.waiting[0][1]
        except IndexError:
            return 0

    async def run(self):
        while True:
            try:
                async with websockets.connect(
                    self.urls[self.anchor],
                    ping_interval=None,
                    open_timeout=10,
                    close_timeout=0.1,
                    proxy=None,
                ) as socket:
                    await socket.send(f"{self.length} recall")
                    if (link := await socket.recv()) != self.link:
                        self.users.breach(
                            f"fork: link {self.length} of {self.program} was {self.link}, and is now {link}"
                        )
                    self.waiting.clear()
                    await self.talk(socket)
            except (OSError, asyncio.TimeoutError, websockets.WebSocketException):
                await asyncio.sleep(0.5)

    async def talk(self, socket):
        tasks = [asyncio.create_task(task(socket)) for task in (self.send, self.ping)]
        is_first = True
        try:
            while True:
                number, length, before, link, tool = (await socket.recv()).split()
                expected, sent_at = self.waiting.popleft()
                if (
                    int(number) != expected
                    or not is_first
                    and (int(length), before) != (self.length + 1, self.link)
                ):
                    self.users.breach(
                        f"{self.program} answered {number} with {length} {before}, after {self.length} {self.link}, for {expected}"
                    )
                if tool not in ("-", "error", link):
                    self.users.breach(f"{self.program} got {tool} from the tool, for {link}")
                self.users.tool_errors += tool == "error"
                self.length = int(length)
                self.link = link
                is_first = False
                self.answers, self.longest = (
                    self.answers + 1,
                    max(self.longest, time.time() - sent_at),
                )
        except websockets.ConnectionClosed as closed:
            self.longest = max(self.longest, self.stall())
            say(
                f"{self.program}'s connection to {self.anchor} ended after a wait of {self.stall():.1f} s: {closed}"
            )
            self.users.resets.append((self.program, self.anchor))
            if closed.rcvd and closed.rcvd.code == 1000:
                self.users.breach(f"{self.program}'s connection was closed cleanly")
            self.waiting = collections.deque([(None, time.time())])
        finally:
            for task in tasks:
                task.cancel()

    async def send(self, socket):
        for number in range(10**6):
            while len(self.waiting) >= UNANSWERED_MAX:
                await asyncio.sleep(0.1)
            self.waiting.append((number, time.time()))
            try:
                await socket.send(
                    f"{number} {'tool' if self.users.tools and number % 10 == 5 else 'step'} {os.urandom(self.users.padding).hex()}"
                )
            except websockets.ConnectionClosed:
                return
            await asyncio.sleep(0.1)

    async def ping(self, socket):
        try:
            while True:
                await (await socket.ping())
                await asyncio.sleep(1)
        except websockets.ConnectionClosed:
            pass


class Users:
    """Starts programs p0, p1, ..., with `flags`. Their users take `anchors` in turn."""

    def __init__(self, hosts, programs=6, anchors="a", tools=True, padding=500, flags=()):
        self.hosts = hosts
        self.count = programs
        self.anchors = hosts.pick(anchors)
        self.tools = tools
        self.padding = padding
        self.flags = flags
        self.all, self.breaches, self.resets, self.tool_errors = [], [], [], 0

    def __enter__(self):
        users, effects = self, {}

        class Tool(http.server.BaseHTTPRequestHandler):
            def log_message(*_):
                pass

            def do_POST(self):
                body = self.rfile.read(int(self.headers["Content-Length"]))
                if effects.setdefault(self.headers["Idempotency-Key"], body) != body:
                    users.breach(f"effect {self.headers['Idempotency-Key']} changed")
                self.wfile.write(
                    b"HTTP/1.1 200 OK\r\nConnection: close\r\nContent-Length: 16\r\n\r\n"
                    + body.split()[1]
                )

        self.server = http.server.ThreadingHTTPServer((OUTSIDE, 8080), Tool)
        self.loop = asyncio.new_event_loop()
        for serve in self.server.serve_forever, self.loop.run_forever:
            threading.Thread(target=serve, daemon=True).start()
        tool = f"http://{OUTSIDE}:8080"
        manifest = f'[env]\nTOOL = "{tool}/"\n[[egress]]\nto = "{tool}"'
        self.hosts.deploy("chain", guest("chain"), manifest)
        for n in range(self.count):
            self.hosts.json("start", "chain", "--name", f"p{n}", *self.flags)
            self.add(f"p{n}", self.anchors[n % len(self.anchors)])
        if not self.settle(90):
            unsure(f"the load did not get going: {self.hosts.problems()}")
        self.forget()
        return self

    def __exit__(self, *_):
        self.loop.call_soon_threadsafe(
            lambda: [task.cancel() for task in asyncio.all_tasks(self.loop)]
        )
        self.server.shutdown()
        self.server.server_close()
        time.sleep(0.3)

    def add(self, program, anchor):
        self.all.append(User(self, program, anchor))
        asyncio.run_coroutine_threadsafe(self.all[-1].run(), self.loop)
        return self.all[-1]

    def breach(self, text):
        say("BREACH:", text)
        self.breaches.append(text)

    def stalls(self):
        return {user.program: round(max(user.longest, user.stall()), 1) for user in self.all}

    def worst(self):
        return max(self.stalls().values())

    def are_served(self):
        return all(user.answers and user.stall() < 1 for user in self.all)

    def settle(self, seconds):
        return until(lambda: self.are_served() and self.hosts.is_green(), seconds, 0.5)

    def expect_service(self, when):
        """Fails the test unless every user gets answers to messages that it has yet to send, with
        nobody reset and nothing wrong so far. A slow machine only takes longer."""
        goals = {user: user.answers + UNANSWERED_MAX + 10 for user in self.all}

        def waiting():
            return [user.program for user, goal in goals.items() if user.answers < goal]

        until(lambda: not waiting() or self.resets or self.breaches, PATIENCE_S)
        if self.resets or self.breaches:
            broken(f"{when}, these were reset: {self.resets}; and these wrong: {self.breaches}")
        if waiting():
            broken(f"{when}, {waiting()} served nobody for {PATIENCE_S} s: {self.hosts.problems()}")
        say(f"{when}, all are served; the longest stall so far is {self.worst()} s")

    def forget(self):
        """Begins counting stalls and resets afresh."""
        self.resets, self.tool_errors = [], 0
        for user in self.all:
            user.longest = 0
