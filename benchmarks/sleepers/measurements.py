"""What the rig does to a cluster, one measurement after another."""

import asyncio
import json
import random
import subprocess
import time
from argparse import Namespace
from collections.abc import Callable
from typing import Any
from urllib.parse import urlparse

from namespaces import say, until

from .causes import CpuMeter, count_threads, timeline
from .clients import Api, Connection, User, each
from .loopback import ZONES, Loopback, LoopbackCluster

# A user who asks this often keeps its program awake.
ASK_EVERY_S = 1.0
SETTLE_WITHIN_S = 600
# How many of the lost executors' sleepers get a user at the moment of a loss.
SLEEPING_VICTIMS = 100


def spread(seconds: list[float]) -> str:
    ordered = sorted(seconds)
    p50, p99, worst = (ordered[int((len(ordered) - 1) * it + 0.5)] * 1e3 for it in (0.5, 0.99, 1))
    return f"p50 {p50:.0f}, p99 {p99:.0f}, worst {worst:.0f} ms (n={len(ordered)})"


class Run:
    def __init__(self, args: Namespace, cluster: LoopbackCluster, topology: Loopback) -> None:
        self.args, self.cluster, self.topology = args, cluster, topology
        self.summary: list[str] = []
        self.users: dict[str, User] = {}
        # Each program's path, which is the same on every anchor.
        self.paths: dict[str, str] = {}
        self.most_threads = 0
        self.last_problem = ""
        self.find_leader()

    def find_leader(self) -> None:
        self.leader: str = until(lambda: (self.cluster.ask("status") or {}).get("leader", ""), 60)
        self.api = Api(self.topology.address(self.leader), self.cluster.token)

    def report(self, line: str) -> None:
        say(line)
        self.summary.append(line)

    def user(self, program: str) -> User:
        if program not in self.users:
            # The first anchor has no users, since it is lost with each rack, and they with it.
            anchor = self.topology.address(random.choice(self.topology.names("a")[1:]))
            self.users[program] = User(program, self.paths[program], Connection(anchor, 8000))
        return self.users[program]

    async def wait_for(self, what: str, path: str, holds: Callable[[Any], bool]) -> None:
        deadline = time.time() + SETTLE_WITHIN_S
        while not holds(answer := await self.api.ask(path)):
            if time.time() > deadline:
                raise SystemExit(f"error: never {what}: {str(answer)[:2000]}")
            await asyncio.sleep(0.25)

    async def settle(self, awake: int = 0) -> None:
        """Waits until all other programs are where --rest says, and nothing is wrong."""
        asleep = len(self.paths) - awake
        await self.wait_for(
            "asleep", "status", lambda it: it["programs"].get("sleeping", 0) >= asleep
        )
        if self.args.rest == "store":
            await self.wait_for(
                "stored", "nodes", lambda it: sum(n["programs"] for n in it) <= awake
            )
        await self.wait_for("green", "status", self.is_green)

    def is_green(self, status: Any) -> bool:
        self.last_problem = next(iter(status["problems"]), self.last_problem)
        return not status["problems"]

    async def start(self, name: str, app: str = "counter", **env: str) -> None:
        body = {"app": app, "name": name, "env": env, "request": name}
        urls = (await self.api.ask("programs", body))["urls"]
        self.paths[name] = urlparse(next(iter(urls.values()))).path

    def usage(self) -> list[int]:
        groups = [[self.leader], self.topology.names("e"), self.topology.names("a")]
        return [*map(self.cluster.memory_bytes, groups), *self.cluster.metadata_usage()]

    async def fill(self) -> None:
        """Memory is measured from half full to full, which leaves out what any load would take."""
        count = self.args.programs
        half, usages, cpu = count // 2, [], CpuMeter(self.cluster)
        for numbers in range(half), range(half, count):
            with cpu:
                await self.start_all(numbers)
            await self.settle()
            # Nodes give freed memory back every few seconds.
            await asyncio.sleep(self.args.calm)
            usages.append(self.usage())
        self.report(f"starts: {count / cpu.seconds:.0f} a second; CPU ms {cpu.ms_for_each(count)}")
        grown = ((b - a) / (count - half) for a, b in zip(*usages, strict=True))
        leader, executors, anchors, znodes, metadata = grown
        self.report(
            f"bytes for a sleeper: leader {leader:.0f}, executors {executors:.0f}, anchors "
            f"{anchors:.0f}, a metadata node {metadata:.0f} in {znodes:.1f} znodes "
            f"({'with' if self.args.store == 'nodes' else 'without'} the store's)"
        )

    async def start_all(self, numbers: range) -> None:
        """Each program that is awake is a process, so it pauses while there are too many."""
        has_room = asyncio.Event()

        async def watch() -> None:
            for turn in range(1 << 30):
                states = (await self.api.ask("status"))["programs"]
                is_crowded = sum(states.values()) - states.get("sleeping", 0) > self.args.processes
                (has_room.clear if is_crowded else has_room.set)()
                self.most_threads = max(self.most_threads, count_threads())
                if turn % 100 == 99:
                    say(f"so far: {states}")
                await asyncio.sleep(0.2)

        async def start(number: int) -> None:
            await has_room.wait()
            await self.start(f"p{number}")

        watcher = asyncio.create_task(watch())
        await each(start, numbers, self.args.clients)
        watcher.cancel()

    async def grow(self) -> None:
        self.topology.counts |= {"e": self.args.executors, "a": self.args.anchors}
        for name in self.topology.names():
            if name not in self.cluster.nodes:
                self.cluster.start(name)
        await self.wait_for("grown", "status", lambda _: self.cluster.is_up())

    async def time_views(self) -> None:
        worst = []
        for label, path in [
            ("status", "status"),
            ("a page of ps", "programs?limit=1000&urls=false&after=p{}"),
            ("with URLs", "programs?limit=1000&after=p{}"),
            ("of the failed", "programs?limit=1000&state=failed"),
        ]:
            times = []
            for _ in range(20):
                began = time.time()
                await self.api.fetch(path.format(random.randrange(1, 9)))
                times.append(time.time() - began)
            worst.append(f"{label} {max(times) * 1e3:.0f}")
        began = time.time()
        lines = subprocess.check_output([self.cluster.binary, "ps"], env=self.cluster.env)
        assert lines.count(b"\n") == 1 + len(self.paths), "ps has not listed every program"
        self.report(f"worst ms of 20: {', '.join(worst)}; all of ps {time.time() - began:.2f} s")

    async def time_wakes(self) -> None:
        names = random.sample(list(self.paths), min(self.args.wakes, len(self.paths)))
        users, cpu = [self.user(it) for it in names], CpuMeter(self.cluster)
        with cpu:
            waits = await each(User.visit, users, self.args.clients)
        rate, cost = len(waits) / cpu.seconds, cpu.ms_for_each(len(waits))
        self.report(f"wakes: {rate:.0f} a second, {spread(waits)}; CPU ms {cost}")
        await self.settle()

    async def time_large_wakes(self) -> None:
        names, waits = [f"large{n}" for n in range(self.args.large)], []
        await each(lambda it: self.start(it, HEAP_MB="100"), names, 4)
        for _ in range(5):
            await self.settle()
            waits += [await self.user(it).visit() for it in names]
        self.report(f"a wake with 100 MB, from the {self.args.rest}: {spread(waits)}")

    def doomed(self, loss: str, turn: int) -> list[str]:
        topology = self.topology
        executors = topology.names("e")
        if loss == "rack":
            rack = topology.rack(f"e{turn}")
            return [self.leader, "a0", *(it for it in executors if topology.rack(it) == rack)]
        metadata = self.cluster.metadata_nodes()[0 if loss == "zone+metadata-leader" else -1]
        others = [self.leader, "a0", metadata, "j0", *topology.names("s")[:1]]
        return others + [it for it in executors if topology.zone(it) == turn % ZONES]

    async def time_losses(self) -> None:
        awake = [
            self.user(f"p{n}") for n in random.sample(range(self.args.programs), self.args.awake)
        ]
        waits: list[float] = []
        askers: list[asyncio.Task[None]] = []

        async def keep_asking(user: User) -> None:
            while True:
                await asyncio.sleep(random.uniform(0.5, 1.5) * ASK_EVERY_S)
                waits.append(await user.ask())

        async def arrive(user: User) -> None:
            await user.ask()
            askers.append(asyncio.create_task(keep_asking(user)))

        await each(arrive, awake, self.args.clients)
        for turn, loss in enumerate(self.args.losses):
            began, cpu = time.time(), CpuMeter(self.cluster)
            if self.args.crowd:
                await self.crowd(awake, [it for it in self.doomed(loss, turn) if it[0] == "e"])
            await self.settle(len(awake))
            if turn > 0:
                self.report(f"  green {time.time() - began:.0f} s later: {self.last_problem[:70]}")
            with cpu:
                await asyncio.sleep(self.args.calm)
            if turn == 0:
                self.report(f"cores in use before a loss: {cpu.cores()}")
            await asyncio.to_thread(self.find_leader)
            doomed = self.doomed(loss, turn)
            victims = await self.victims(awake, set(doomed))
            say(f"before the loss: {spread(waits[-5000:])}")
            waits.clear()
            lost_at = time.time()
            self.cluster.lose(doomed)
            say(f"lost {' '.join(doomed[:9])} at {time.time() % 60:.3f} s past the minute")
            stalls = await asyncio.gather(
                *(it.ask() if it.connection.streams else it.visit() for it in victims)
            )
            self.most_threads = max(self.most_threads, count_threads())
            await asyncio.sleep(5)
            self.report(
                f"leader and {loss} lost: victims {spread(stalls)}; anyone {max(waits) * 1e3:.0f} ms"
            )
            await asyncio.to_thread(self.find_leader)
            events = await self.api.ask("events")
            (self.cluster.work / f"events-{turn}.json").write_text(json.dumps(events))
            self.report(f"  {timeline(events, lost_at, {it.program for it in victims})}")
            for asker in filter(asyncio.Task.done, askers):
                asker.result()
            await asyncio.to_thread(self.cluster.restart_lost)

    async def crowd(self, awake: list[User], executors: list[str]) -> None:
        async def move(number: int) -> None:
            body = {"to": executors[number % len(executors)]}
            await self.api.ask(f"programs/{awake[number].program}/migrate", body)

        await asyncio.to_thread(self.find_leader)
        await each(move, range(len(awake)), 2 * len(executors))

    async def victims(self, awake: list[User], doomed: set[str]) -> list[User]:
        async def owned(names: list[str]) -> list[User]:
            programs = await each(lambda it: self.api.ask(f"programs/{it}"), names, 32)
            return [self.user(it["name"]) for it in programs if it["executor"] in doomed]

        names = {it.program for it in awake}
        others = {f"p{random.randrange(self.args.programs)}" for _ in range(2000)} - names
        return await owned(list(names)) + (await owned(list(others)))[:SLEEPING_VICTIMS]
