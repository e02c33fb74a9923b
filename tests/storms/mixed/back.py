"""Operators who read turns, rewind, release and roll back, and who set quotas of turns. `check_back.py` judges what they keep."""

import asyncio
import datetime
import json
import os
import random
import re
import shutil
import time
from urllib.parse import quote

import load
from load import Program, serial, sleep

HERE = os.path.dirname(os.path.abspath(__file__))


def ms(text):
    return round(datetime.datetime.fromisoformat(text).timestamp() * 1000)


class Returner(Program):
    """A program that may be taken back, and so has a tree of records in place of one history."""

    def __init__(self, run, view, **facts):
        super().__init__(
            run,
            view["name"],
            view,
            app=view["app"],
            goes_back=True,
            tree={},
            snaps=[],
            returns=[],
            downs=[],
            listings=[],
            traces=[],
            copies=[],
            **facts,
        )
        self.path, self.alarms, self.kid = "programs/" + quote(self.name, safe=""), [], False
        run.returners.append(self)

    def any_op(self):
        """Nothing here waits for a timer, since timers rightly run again."""
        deed = random.choice(
            "note note note tool tool alarm alarm unalarm".split()
            + ["burn"] * self.run.args.overload
            + ["model", "child", "child"] * self.kid
        )
        if deed == "alarm":
            self.alarms.append(f"o{next(serial)}")
            return {**load.alarm(1, 20), "id": self.alarms[-1]}
        if deed == "unalarm" and self.alarms:
            return {"kind": "unalarm", "arg": self.alarms.pop()}
        return {
            "tool": load.tool(ms=random.choice([0, 0, 50, 600])),
            "burn": {"kind": "burn", "ms": 100},
            "model": {
                "kind": "model",
                "arg": random.choice(["openai", "gemini"]),
                "size": 12,
                "count": 0,
            },
            "child": {
                "kind": "child",
                "arg": "k",
                "inner": {"kind": "note", "id": f"o{next(serial)}"},
            },
        }.get(deed, {"kind": "note", "pad": load.pad()})

    async def snap(self, of=None):
        """Reads the whole chain of this program, or of a copy."""
        began, dump = time.time(), await (of or self).dump(keep=False)
        if not dump:
            return
        for record in dump["log"] or []:
            if self.facts["tree"].setdefault(record["chain"], record) != record:
                self.run.broken("3b", f"{self.name}: {record} has changed")
        snap = {
            "from": began,
            "to": time.time(),
            "chains": [x["chain"] for x in dump["log"] or []],
            "bad": dump["bad"],
            "ver": dump["ver"],
        }
        self.facts["snaps"] += [] if of else [snap]
        return snap

    async def turns(self):
        for _ in range(20):
            began, listing = (
                time.time(),
                await self.run.api("GET", self.path + "/turns?limit=20000", timeout=40),
            )
            if listing is None:
                return []
            turns = [
                {**t, "at": ms(t["at"]), "calls": [c["key"] for c in t["calls"]]}
                for t in listing["turns"]
            ]
            self.facts["listings"].append(
                {
                    "from": began,
                    "to": time.time(),
                    "missing": listing["missing"],
                    "turns": [[t["turn"], t["at"], t["cause"]] for t in turns],
                }
            )
            self.facts["turns"] = turns
            if not listing["missing"] or turns and self.run.is_on:
                break
            await asyncio.sleep(1)
        return turns

    async def view(self):
        return await self.run.api("GET", self.path)

    async def copy_in(self):
        """Writes a file. The next turn is noted, since a rewind to just before that must keep the file."""
        open(path := f"{self.run.scratch}/{next(serial)}", "wb").write(
            data := os.urandom(random.choice([10, 300_000]))
        )
        self.facts["copies"].append(
            entry := {"sum": load.short(data), "from": time.time(), "to": 1e18}
        )
        if await self.run.cmd("cp", path, f"{self.name}:/workspace/f") is not None:
            entry["to"] = time.time()
        os.unlink(path)
        await self.surely({"kind": "file", "arg": "f"})

    async def kill(self, kind):
        """Makes it fail or hang. Returns its last turn."""
        self.facts["downs"].append(down := {"from": time.time(), "to": 1e18, "kind": kind})
        for _ in range(100):
            if kind == "hang":  # A resuming request waits for room, and is delivered.
                self.run.spawn(self.op({"kind": kind}, "resuming http", lenient=True))
                await asyncio.sleep(2)
                break
            await self.op({"kind": kind}, "http", lenient=True)
            await asyncio.sleep(0.7)
            if (await self.view())["state"] == "failed":
                break
        down["seen"] = time.time()
        return (await self.turns())[-1]

    async def settle(self, event):
        """After going back: lets it go on, and reads it and the fork that keeps what it has left behind."""
        if not event["ok"]:
            await self.view()
            await asyncio.sleep(5)
        event["to"] = time.time()
        while (view := await self.view())["held"] or view["paused"]:
            self.run.count("held after going back")
            event["held"] = time.time()
            if await self.run.cmd("release", self.name) is None and view["state"] == "failed":
                break
        if view["state"] == "failed":
            return
        for down in self.facts["downs"]:
            down["to"] = min(down["to"], time.time())
        if self.facts["copies"]:
            event["file"] = await self.surely({"kind": "file", "arg": "f"})
        await self.snap()
        for view in await self.run.api("GET", "programs?search=" + quote(self.name + "-left-")):
            if view["name"].startswith(self.name + "-left-"):
                await self.read_left(view, event)
        return True

    async def read_left(self, view, event):
        run, name, copy = self.run, view["name"], None
        if (
            listing := await run.api("GET", f"programs/{name}/turns", timeout=40)
        ) is not None and event["ok"]:
            event["left_turns"] = {
                "state": view["state"],
                "listed": [t["turn"] for t in listing["turns"]],
                "missing": listing["missing"],
            }
        if view["state"] == "failed":  # It never runs. A fork of it lacks at most its last turn.
            name, mark = f"copy{next(serial)}", len(run.record["commands"])
            view, event["left_failed"] = (
                json.loads(
                    await run.cmd(
                        "fork",
                        (copy := view["name"]),
                        "--name",
                        name,
                        "--paused",
                        "--json",
                        may_fail=True,
                    )
                    or "null"
                ),
                True,
            )
            if not view and (
                choice := re.findall(
                    r"--before (\d+) .* is unfinished", run.record["commands"][mark]["error"]
                )
            ):
                view = json.loads(
                    await run.cmd(
                        "fork",
                        copy,
                        "--name",
                        name,
                        "--paused",
                        "--before",
                        choice[-1],
                        "--json",
                        may_fail=True,
                    )
                    or "null"
                )
            run.count("copies of forks that were left failed: " + ("made" if view else "refused"))
        if view:
            of = Program(run, name, view, removed_at=0, no_dump=True)
            event["left"] = await self.snap(of)
        for name in [name] * bool(view) + [copy] * bool(copy):  # noqa: B020
            for _ in range(10):
                await run.cmd("stop", name, may_fail=True)
                if await run.cmd("rm", name, may_fail=True) is not None or not await run.api(
                    "GET", "programs/" + quote(name, safe="")
                ):
                    break


async def start(run, app, name, *more):
    while not (view := await run.cmd("start", app, "--name", name, "--json", *more, may_fail=True)):
        await asyncio.sleep(1)
    return json.loads(view)


async def rewinder(run, p):
    """Rewinds and forks to any listed turn, while the program's users go on. Now and then it has failed or hangs first."""
    while run.is_on:
        await run.rest(random.uniform(0.5, 3) if run.args.snipe else random.uniform(2, 10))
        deed = random.choice(
            "rewind rewind rewind rewind rewind fork".split()
            + [
                "trap",
                "trap",
                "upgrade",
                "upgrade",
                "cp",
                "cp",
                "cp",
                random.choice(["hang", "trap"]),
            ]
            * ("parent" not in p.facts)
        )
        if deed == "cp":
            await p.copy_in()
            continue
        if deed == "upgrade":
            async with run.deploying:
                await run.deploy("past")
            await run.cmd("upgrade", p.name, "--wait", 6, may_fail=True)
            continue
        if not await p.snap() or not (turns := await p.turns()):
            return
        first = p.facts.get("first_turn", 0)  # Its child was started before that.
        turns = [t for t in turns if t["turn"] > first]
        if not turns:
            continue
        turn = random.choice(random.choice([turns[-3:], turns[-12:], turns[-12:], turns]))
        if (
            deed == "fork" or deed == "rewind" and turn.get("left_behind")
        ):  # Only a fork leads to a turn that was left behind.
            event = {"kind": "fork", "from": time.time(), "turn": turn}
            if view := await run.cmd(
                "fork",
                p.name,
                "--name",
                name := f"before{next(serial)}",
                "--before",
                turn["turn"],
                "--json",
            ):
                event["copy"] = await p.snap(
                    Program(run, name, json.loads(view), removed_at=0, no_dump=True)
                )
                p.facts.setdefault("forks", []).append(event)
                await run.cmd("stop", name)
                await run.cmd("rm", name)
            continue
        is_plain = deed != "rewind" and random.random() < 0.7
        if deed != "rewind":
            turn = await p.kill(deed)
        for _ in range(30):
            p.facts["returns"].append(
                event := {
                    "kind": "plain rewind" if is_plain else "rewind",
                    "from": time.time(),
                    "to": 1e18,
                    "turn": turn,
                    "hung": deed == "hang",
                }
            )
            done = await run.cmd(
                "rewind",
                p.name,
                "--json",
                *([] if is_plain else ["--before", turn["turn"]]),
                may_fail=is_plain,
            )
            event["ok"], event["view"] = bool(done), json.loads(done or "null")
            if is_plain and done:
                event["turn"] = next(
                    (t for t in await p.turns() if t["turn"] == event["view"]["turns"]["first"]),
                    turn,
                )
            if not done and deed == "hang":
                if "rewound" not in json.dumps(
                    [x for x in (await p.view())["past"] if x["ended_at_ms"] > event["from"] * 1000]
                ):
                    p.facts["returns"].pop()
                    is_plain = False
                    continue
            if await p.settle(event):
                break
            p.facts["returns"].pop()  # It is still failed.
            is_plain = False
        else:
            return run.broken("99", f"{p.name} cannot be rewound")


async def tracer(run):
    """Replays turns of any age."""
    while run.is_on:
        await run.rest(random.uniform(0.5, 3))
        p = random.choice(run.returners)
        if not (turns := [t for t in await p.turns() if t["ms"] is not None]):
            continue
        turn, began = random.choice(random.choice([turns[-5:], turns])), time.time()
        if not (text := await run.cmd("trace", p.name, "--turn", turn["turn"], "--json")):
            continue
        (t,) = json.loads(text)
        if load.COOKIE in text:
            run.broken("97", f"turn {t['turn']} of {p.name} shows a cookie")

        def said(incoming):
            return [
                m["body"]
                for m in t["messages"]  # noqa: B023
                if m["incoming"] == incoming and isinstance(m["body"], str)
            ]

        def parsed(bodies):
            for body in bodies:
                try:
                    if "id" in (value := json.loads(body)):
                        yield value
                except (ValueError, TypeError):
                    pass

        p.facts["traces"].append(
            {
                "from": began,
                "to": time.time(),
                "turn": t["turn"],
                "at": ms(t["at"]),
                "incomplete": t.get("incomplete"),
                "logs": t["logs"],
                "out": list(parsed(said(False))),
                "in": {
                    op["id"]: load.short(op.get("pad", "").encode()) for op in parsed(said(True))
                },
                "calls": [
                    {
                        "key": c["key"],
                        "status": c["status"],
                        "ids": [x["id"] for x in parsed([c["request"]])],
                        "response": str(c["response"])[:80],
                        "url": c["url"],
                    }
                    for c in t["calls"]
                ],
            }
        )


class Releases:
    """One app, in Go with handlers or in Python or TypeScript with `[upgrade]`, that gets release after release."""

    def __init__(self, run, app):
        self.run, self.app, self.good, self.programs = run, app, None, []

    async def deploy(self, kills=False, canary=None):
        run, more = self.run, ["--canary", canary] if canary else []
        run.version += 1
        version, path = run.version, f"{run.scratch}/{self.app}.toml"
        if self.app == "go":
            open(path, "w").write(run.manifest("go", version, 'KILLS = "1"\n' * kills))
        else:
            path, main = (
                f"{run.scratch}/{self.app}",
                "main.py" if self.app == "python" else "main.ts",
            )
            shutil.copytree(
                f"{HERE}/_{self.app}", path, dirs_exist_ok=True, copy_function=shutil.copyfile
            )
            text = (
                open(f"{path}/{main}")
                .read()
                .replace("_VER_", str(version))
                .replace("_LOG_", f"log{version}")
                .replace("_KILLS_", str(kills) if self.app == "python" else json.dumps(kills))
            )
            open(f"{path}/{main}", "w").write(text)
            keep = f"log{version}" + f"=log{self.good}" * bool(self.good)
            restart = '"main", "talk", "read_head"' if self.app == "python" else '"websocket"'
            open(f"{path}/driftwood.toml", "w").write(
                run.manifest(self.app, version).replace(
                    "[env]", f'[upgrade]\nkeep = ["{keep}", "st"]\nrestart = [{restart}]\n[env]'
                )
            )
            assert await run.cmd("build", path, patience=400), run.record["commands"][-1]
        done = await self.insist("deploy", path, "--json", *more)
        run.record["revisions"][f"{self.app} {done['revision']}"] = version
        return version

    async def insist(self, *words):
        """Each of these commands is safe to repeat, and is now and then repeated though it has succeeded."""
        for _ in range(12):
            if (done := await self.run.cmd(*words, patience=400)) and (
                words[0] == "promote" or random.random() < 0.8
            ):
                return json.loads(done)
            if (
                not done
                and words[0] == "promote"
                and (await self.run.api("GET", f"apps/{self.app}/rollout"))["kind"] == "upgrade"
            ):
                return {}
            await asyncio.sleep(0 if done else 2)
        raise RuntimeError(f"{words} fails for good")

    async def settled(self, what):
        """Waits until the rollout has nothing left to do. Its users rest often enough."""
        began = time.time()
        while True:
            view = await self.run.api("GET", f"apps/{self.app}/rollout")
            if (
                view["stopped"]
                or view["is_settled"]
                and not view["waiting"] + view["under_way"] + view["not_tried"]
                or time.time() > began + 120
            ):
                break
            await asyncio.sleep(0.5)
        self.run.record["rollouts"].append(
            {
                "app": self.app,
                "what": what,
                "from": began,
                "to": time.time(),
                "view": view,
                "stragglers": await self.run.api("GET", f"apps/{self.app}/stragglers"),
            }
        )
        return not view["stopped"]

    async def look(self, promise, *versions):
        snaps = await asyncio.gather(*[p.snap() for p in self.programs])
        for p, snap in zip(self.programs, snaps, strict=False):
            if snap and int(snap["ver"]) not in versions:
                self.run.broken(
                    promise,
                    f"{p.name} runs {snap['ver']} in place of {versions}: {self.run.record['rollouts'][-1]}",
                )
        return all(snap and int(snap["ver"]) in versions for snap in snaps) and [
            p
            for p, snap in zip(self.programs, snaps, strict=False)
            if int(snap["ver"]) == versions[0]
        ]

    async def prepare(self, count):
        self.good = await self.deploy()
        self.programs = [
            Returner(self.run, await start(self.run, self.app, f"{self.app}{i}"))
            for i in range(count)
        ]

    async def work(self):
        run = self.run
        while run.is_on:
            await run.rest(random.uniform(1, 6))
            kills, canary = random.random() < 0.4, random.choice([None, None, "50%"])
            version = await self.deploy(kills, canary)
            if not canary:
                await self.insist("upgrade", "--app", self.app, "--json")
            await self.settled("canary" if canary else "rollout")
            if (upgraded := await self.look("108", version, *[self.good] * bool(canary))) is False:
                return
            if canary and abs(len(upgraded) - len(self.programs) / 2) > 1.5:
                run.broken(
                    "110", f"a canary of half has {len(upgraded)} of {len(self.programs)} programs"
                )
            await run.rest(random.uniform(0, 6))
            if not kills and random.random() < 0.4:
                if canary:
                    await self.insist("promote", self.app, "--json")
                    await self.settled("promotion")
                    await self.look("110", version)
                self.good = version
                continue
            rewinds = random.random() < 0.5
            await self.look("108", version, self.good)
            dead = {
                p: await p.kill("poison")
                for p in random.sample(upgraded, min(len(upgraded), random.choice([1, 2])))
                if kills
            }
            events = {
                p: {
                    "kind": "rollback --rewind" if rewinds else "revival",
                    "from": time.time(),
                    "to": 1e18,
                    "ok": True,
                    "ver": str(version),
                    "turn": dead.get(p),
                }
                for p in upgraded
                if rewinds or p in dead
            }
            for p, event in events.items():
                p.facts["returns"].append(event)
            await self.insist(
                "rollback",
                self.app,
                "--json",
                *(["--rewind"] if rewinds else ["--keep-state"] * (self.app == "go")),
            )
            await self.settled("rollback --rewind" if rewinds else "rollback")
            for p, is_back in zip(
                events,
                await asyncio.gather(*[p.settle(event) for p, event in events.items()]),
                strict=False,
            ):
                if not is_back:
                    return run.broken(
                        "113", f"{p.name} is still dead: {run.record['rollouts'][-1]}"
                    )
            if await self.look("111", self.good) is False:
                return


async def rationer(run, app, pause):
    """Lowers an app's quota of turns for some seconds."""
    while run.is_on:
        await run.rest(random.uniform(*pause))
        run.record["quotas"].append(
            entry := {
                "app": app,
                "turns": random.choice([0, 0, 1, 1, 3]),
                "asked": time.time(),
                "from": 1e18,
                "until": 1e18,
                "to": 1e18,
            }
        )
        if await run.cmd("quota", "set", app, "--turns", entry["turns"]) is not None:
            entry["from"] = time.time()
            await run.rest(random.uniform(2, 9))
        entry["until"] = time.time()
        while await run.cmd("quota", "set", app, "--turns", "unlimited") is None:
            pass
        entry["to"] = time.time()


async def metered(run, p, via):
    """The only user of its program, who takes up no accepted WebSocket. So each request is a turn that needs room."""
    p.any_op = lambda: load.tool(arg="tool", pad="", ms=random.choice([300, 1000]))
    if via == "ws":
        return await load.talker(run, p, False)
    while run.is_on:
        await p.op(p.any_op(), via)
        await sleep(0.3, 2)


async def flooder(run, p):
    """Computes in waves, which all flooders share."""
    while run.is_on:
        if time.time() % 50 < 22:
            await p.op({"kind": "burn", "ms": random.choice([100, 400])})
        await sleep(0.02, 0.2)


async def prepare(run):
    """Starts the programs, and returns the work."""
    args, work = run.args, []
    if args.back:
        for i in range(args.back):
            p = Returner(run, await start(run, "past", f"r{i}"))
            await p.surely({"kind": "adopt", "arg": "k"})
            if i % 4 in (1, 2):
                await p.surely({"kind": "cron"})
            p.kid, p.facts["first_turn"] = True, (await p.turns())[-1]["turn"]
            kid = Returner(run, await run.api("GET", f"programs/r{i}.k"), parent=p.key, kid="k")
            work += [rewinder(run, p)] + [rewinder(run, kid) for _ in range(i % 2 == 0)]
            work += (
                [load.visitor(run, p, (3, 15))]
                if i % 4 == 3
                else [
                    load.visitor(run, p, (0.5, 5) if i else (0.02, 0.5)),
                    load.talker(run, p, i % 4 != 1),
                ]
            )
            if i % 4 == 0:
                await run.set_secret(p)
        work += [rationer(run, "past", (20, 50))]
    releases = [Releases(run, app) for app in filter(None, args.releases.split(","))]
    await asyncio.gather(*[r.prepare(4) for r in releases])
    for r in releases:
        work += [r.work(), rationer(run, r.app, (30, 80))]
        work += [
            w
            for i, p in enumerate(r.programs)
            for w in (
                [load.visitor(run, p)]
                if i == 3
                else [load.talker(run, p, i != 1)] + [load.visitor(run, p) for _ in range(i == 0)]
            )
        ]
    if run.returners:
        work += [tracer(run)]
    if args.quotas:
        for i, via in enumerate(["http", "http", "resuming http", "resuming http", "ws", "ws"]):
            run.herd.append(
                p := Program(run, f"m{i}", await start(run, "metered", f"m{i}"), app="metered")
            )
            work += [metered(run, p, via)]
        work += [rationer(run, "metered", (1, 4)), rationer(run, "main", (20, 60))]
    for i in range(36 * args.overload):
        run.herd.append(p := Program(run, f"hot{i}", await start(run, "kid", f"hot{i}"), app="kid"))
        p.any_op = lambda: {"kind": "burn", "ms": 100}
        work += [load.talker(run, p, i % 2) if i < 6 else flooder(run, p)]
    return work


async def finish(run):
    """The last reading of each program, once its alarms are due."""

    async def last(p):
        await p.snap()
        await asyncio.sleep(3)
        await p.snap()
        await p.turns()
        p.facts["ended"] = time.time()

    if run.returners:
        await asyncio.sleep(
            max(
                0,
                max(e["sent"] for e in run.record["ops"] if e["op"]["kind"] == "alarm")
                + 24
                - time.time(),
            )
        )
    await asyncio.gather(*[last(p) for p in run.returners])
