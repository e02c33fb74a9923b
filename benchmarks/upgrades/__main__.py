"""Gives new code to agents that were started with no handlers and no `[upgrade]`, through an executor's kill.

    cd benchmarks && python3 -m upgrades ../target/release/driftwood python --agents 1000

A third each are on the language's template and on two frameworks. Each has a user on an open socket,
and one in twenty awaits an approval. The `[upgrade]` is what a dry run prints, and one decision for each
object that it lists. Every answer is checked against the whole conversation, and says which code gave it.

Then come two bad releases, each with its rollback: one kills every agent, and one empties every conversation.

It needs the package `websockets`, and keeps what it builds in target/upgrades.
"""

import argparse
import asyncio
import collections
import contextlib
import json
import os
import re
import signal
import sys
import tempfile
import time
from collections.abc import Awaitable, Callable, Iterable
from pathlib import Path
from typing import Any

from websockets import ConnectionClosed

from . import projects
from .machine import Meter
from .peers import User, serve_model

ONE_WAITS_IN = 20
# An executor is killed once this share has the new code.
KILL_AT = 0.2
STEP_WITHIN_S = 1500


class Run:
    def __init__(self, args: argparse.Namespace, folder: Path) -> None:
        self.args, self.folder = args, folder
        self.apps = list(args.apps or projects.APPS[args.language])
        self.users = [User(f"{self.apps[it % len(self.apps)]}-{it}") for it in range(args.agents)]
        # The templates ask for no approvals.
        others = [it for it in self.users if not it.name.startswith("template")]
        self.waiting = others[: args.agents // ONE_WAITS_IN]
        self.first_revisions: dict[str, int] = {}
        self.projects: dict[str, Path] = {}
        self.sections: dict[str, str] = {}
        self.model = ""

    async def cli(self, *words: object, may_fail: bool = False) -> str:
        line = [str(it) for it in (self.args.binary, "--dir", self.folder, *words)]
        pipe = asyncio.subprocess.PIPE
        process = await asyncio.create_subprocess_exec(*line, stdout=pipe, stderr=pipe)
        output, complaint = await process.communicate()
        if process.returncode and not may_fail:
            raise RuntimeError(f"`driftwood {words[0]}` failed: {output.decode()}{complaint.decode()}")
        return output.decode()

    async def each(self, what: str, users: Iterable[User], step: Callable[[User], Awaitable[None]]) -> None:
        places, began = asyncio.Semaphore(self.args.at_once), time.monotonic()

        async def take(user: User) -> None:
            async with places:
                await step(user)

        await asyncio.wait_for(asyncio.gather(*map(take, users)), STEP_WITHIN_S)
        print(f"{what}: {time.monotonic() - began:.0f} s", flush=True)

    async def start(self, user: User) -> None:
        app = user.name.rpartition("-")[0]
        program = json.loads(await self.cli("start", app, "--name", user.name, "--json"))
        self.first_revisions[user.name] = program["revision"]
        user.url = next(iter(program["urls"].values()))
        await user.connect()
        for turn in range(self.args.turns):
            await user.ask(f"Question {turn}?")
            await user.check_answer("")
        if user in self.waiting:
            await user.ask("Refund me.")
            await user.await_interrupt()

    async def programs(self) -> list[dict[str, Any]]:
        return list(json.loads(await self.cli("ps", "--json")))

    async def upgraded(self) -> set[str]:
        listed = await self.programs()
        return {it["name"] for it in listed if it["revision"] != self.first_revisions[it["name"]]}

    async def section_of(self, app: str) -> str:
        """Also checks that the dry run lists those that wait, and only those."""
        began = time.monotonic()
        report = json.loads(await self.cli("upgrade", "--app", app, "--dry-run", "--json", may_fail=True))
        print(f"dry run of {len(report['programs'])} of {app}: {time.monotonic() - began:.0f} s")
        print(report["section"], file=sys.stderr)
        # All that the dry run leaves to the author, these agents make or start for themselves.
        print(f"decisions for {app}: {[*report['undecided'], *report['undecided_functions']]}")
        keep, drop, restart = (json.loads(it.partition(" = ")[2]) for it in report["section"].splitlines()[1:])
        drop += report["undecided"]
        restart += report["undecided_functions"]
        found = {it["name"] for it in report["programs"] if it["waiting"].keys() - restart}
        if found != {it.name for it in self.waiting if it.name.startswith(app)}:
            raise RuntimeError(f"the dry run of {app} has these waiting: {found}")
        return f"[upgrade]\nkeep = {json.dumps(keep)}\ndrop = {json.dumps(drop)}\nrestart = {json.dumps(restart)}\n"

    async def kill_an_executor(self) -> str:
        owners = collections.Counter(it["executor"] for it in await self.programs())
        name, count = owners.most_common(1)[0]
        nodes = json.loads((self.folder / "cluster.json").read_text())["nodes"]
        os.kill(next(it["pid"] for it in nodes if it["name"] == name), signal.SIGKILL)
        print(f"killed {name}, which had {count}", flush=True)
        return str(name)

    async def roll(self) -> str:
        """Returns the executor that it has killed."""
        due = {it.name for it in self.users} - {it.name for it in self.waiting}
        began, killed, meter = time.monotonic(), None, Meter(self.folder)
        rolls = asyncio.gather(*(self.cli("upgrade", "--app", it) for it in self.apps))
        while not (done := await self.upgraded()) >= due:
            if not killed and len(done) >= KILL_AT * len(due):
                killed = await self.kill_an_executor()
                print(f"that was at {time.monotonic() - began:.0f} s, with {len(done)} upgraded", flush=True)
            if rolls.done():
                rolls.result()
            await asyncio.sleep(1)
        print(f"{len(done)} had the new code after {meter.read()}", flush=True)
        if done != due or not killed:
            raise RuntimeError(f"no executor was killed in time, or these did not wait: {done - due}")
        await rolls
        print(f"the commands returned after {time.monotonic() - began:.0f} s", flush=True)
        return killed

    async def approve(self) -> None:
        async def step(user: User) -> None:
            await user.socket.send("yes")
            await user.check_answer("")

        await self.each(f"{len(self.waiting)} finished their turns on the old code", self.waiting, step)
        began = time.monotonic()
        while len(await self.upgraded()) < len(self.users):
            await asyncio.sleep(0.5)
        print(f"they had the new code {time.monotonic() - began:.0f} s later", flush=True)

    async def deploy(self, app: str, code: str, section: str = "", flag: str = "SOUND") -> None:
        await self.cli("deploy", projects.manifest(self.projects[app], app, code, self.model, section, flag))

    async def release(self, flag: str, edit: Callable[[str], str]) -> None:
        for app in self.apps:
            await self.deploy(app, "new", edit(self.sections[app]), flag)
        meter = Meter(self.folder)
        await asyncio.gather(*(self.cli("upgrade", "--app", it) for it in self.apps))
        print(f"the {flag.lower()} release: {meter.read()}", flush=True)

    async def roll_back(self, *flags: str) -> None:
        meter = Meter(self.folder)
        outputs = await asyncio.gather(*(self.cli("rollback", it, "--json", *flags) for it in self.apps))
        counts = [sum(json.loads(it)[key] for it in outputs) for key in ("up_to_date", "rewound")]
        print(f"{' '.join(['rollback', *flags])} of {counts[0]}: {meter.read()}", flush=True)
        if counts != [len(self.users)] * 2:
            raise RuntimeError(f"not all were rewound and are back: {outputs}")

        async def come_back(user: User) -> None:
            await user.connect()
            await ask_again(user)

        await self.each("every conversation went on, at its URL", self.users, come_back)

    async def undo_a_fatal_release(self) -> None:
        async def kill(user: User) -> None:
            await ask_again(user)
            await user.socket.send("This turn never ends.")
            with contextlib.suppress(ConnectionClosed):
                async for _ in user.socket:
                    pass

        await self.release("FATAL", lambda it: it)
        await self.each("each had one more turn, and died in the next", self.users, kill)
        while any(it["state"] != "failed" for it in await self.programs()):
            await asyncio.sleep(0.5)
        await self.roll_back()

    async def undo_a_forgetful_release(self) -> None:
        async def find_it_empty(user: User) -> None:
            before, user.conversation = user.conversation, []
            await ask_again(user)
            user.conversation = before

        await self.release("FORGETFUL", dropping_all)
        await self.each("each had lost its conversation", self.users, find_it_empty)
        await self.roll_back("--rewind")

    async def measure(self) -> None:
        args, work = self.args, projects.REPOSITORY / "target/upgrades"
        builds = [asyncio.to_thread(projects.build, args.binary, work, args.language, it) for it in self.apps]
        self.projects = dict(zip(self.apps, await asyncio.gather(*builds), strict=True))
        if not self.users:
            return
        model = await asyncio.start_server(serve_model, "127.0.0.1", 0, backlog=1024)
        self.model = f"http://127.0.0.1:{model.sockets[0].getsockname()[1]}"

        await self.cli("up", "--detach", "--executors", args.executors, "--anchors", 1)
        await asyncio.gather(*(self.deploy(it, "old") for it in self.apps))
        await self.each(f"{args.agents} started, and had {args.turns} turns", self.users, self.start)
        await asyncio.gather(*map(self.prepare, self.apps))
        killed = await asyncio.wait_for(self.roll(), STEP_WITHIN_S)
        await asyncio.wait_for(self.approve(), STEP_WITHIN_S)
        await self.each("every conversation went on, on its first socket", self.users, ask_again)

        await self.cli("up", "--detach", "--only", killed)
        for release in args.bad_releases:
            await (self.undo_a_fatal_release if release == "fatal" else self.undo_a_forgetful_release)()

    async def prepare(self, app: str) -> None:
        await self.deploy(app, "new")
        section = await self.section_of(app)
        await self.deploy(app, "new", section)
        self.sections[app] = section.replace("drop = [", 'drop = ["turns_here", ')


async def ask_again(user: User) -> None:
    await user.ask("Do you remember?")
    await user.check_answer("new")


def dropping_all(section: str) -> str:
    """An author's mistake: what was in `keep` is in `drop`."""
    keep, drop, restart = (re.findall(r'"(.*?)"', it) for it in section.split(" = ")[1:])
    drop += {it.partition(".")[0] for it in keep}
    return f"[upgrade]\ndrop = {json.dumps(drop)}\nrestart = {json.dumps(restart)}"


async def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("binary", type=lambda it: Path(it).resolve())
    parser.add_argument("language", choices=projects.APPS)
    parser.add_argument("--agents", type=int, default=1000, help="with 0, it only builds them")
    parser.add_argument("--turns", type=int, default=3, help="that each has had before")
    parser.add_argument("--executors", type=int, default=4)
    parser.add_argument("--at-once", type=int, default=8, help="starts and turns")
    parser.add_argument("--apps", nargs="+", help="only these of the three")
    bad_releases = ["fatal", "forgetful"]
    parser.add_argument("--bad-releases", nargs="*", choices=bad_releases, default=bad_releases)
    with tempfile.TemporaryDirectory(prefix="upgrades-") as folder:
        run = Run(parser.parse_args(), Path(folder) / "cluster")
        try:
            await run.measure()
        except (RuntimeError, TimeoutError, asyncio.TimeoutError):
            print(await run.cli("status", may_fail=True), await run.cli("events", may_fail=True))
            raise
        finally:
            await run.cli("down", may_fail=True)


asyncio.run(main())
