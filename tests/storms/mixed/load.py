"""Users and operators. Each keeps what it sent and got in the record, and reports at once only what the record cannot show."""

import asyncio
import hashlib
import itertools
import json
import os
import random
import time
from urllib.parse import quote

import wire

serial = itertools.count()


def sleep(low, high):
    return asyncio.sleep(random.uniform(low, high))


COOKIE = "c00kie-that-no-trace-may-show"


def short(data):
    return hashlib.sha256(data).hexdigest()[:16]


class Program:
    """One life of a name."""

    def __init__(self, run, name, view=None, urls=None, **facts):
        self.run, self.name, self.key, self.query = run, name, f"{name}#{next(serial)}", ""
        self.urls = urls or [url.replace("ws://", "http://") for url in view["urls"].values()]
        self.facts = run.record["programs"][self.key] = {
            "name": name,
            "born_at": time.time(),
            **facts,
        }

    def at(self, path, url=None):
        return (
            (url or random.choice(self.urls))
            + path
            + ("&" if "?" in path else "?") * bool(self.query)
            + self.query
        )

    def any_op(self):
        return any_op()

    def note(self, via, op):
        op.setdefault("id", f"o{next(serial)}")
        entry = {
            "program": self.key,
            "via": via,
            "sent": time.time(),
            "op": {k: v for k, v in op.items() if k != "pad"},
            "sum": short(op.get("pad", "").encode()),
            "size": len(op.get("pad", "")),
        }
        self.run.record["ops"].append(entry)
        return entry

    async def op(self, op, via=None, url=None, lenient=False):
        """One request. Returns the guest's record of it, or None."""
        via = via or random.choice(["http", "resuming http"])
        entry, body = self.note(via, op), json.dumps(op).encode()
        entry["lenient"] = lenient
        try:
            if via == "http":
                entry["url"] = self.at("op", url)
                entry["status"], head, text = await wire.http(
                    "POST",
                    entry["url"],
                    body,
                    {"Driftwood-Claims": "forged", "Cookie": "session=" + COOKIE},
                )
                entry["refused"] = entry["status"] == 503 and "retry-after" in head
                if head.get("x-seen") or head.get("x-claims") == "forged":
                    self.run.broken("52", f"{self.name} saw {head}")
            else:
                c = wire.Resuming(lambda: [self.at("op", url) for url in self.urls], body)
                dropper = self.run.spawn(self.drops(c, 0.05, random.choice([1.5, 1.5, 20])))
                try:
                    async with asyncio.timeout(150):
                        head = await c.head
                        if "error" in head:
                            raise wire.Over(head["error"])
                        entry["status"], text = (
                            head["status"],
                            await wire.read_body(
                                c.reader, {k.lower(): v for k, v in head["headers"]}
                            ),
                        )
                finally:
                    dropper.cancel()
                    entry["away"], entry["trace"], entry["withdrawals"] = (
                        c.longest_away,
                        c.trace,
                        c.withdrawals,
                    )
                    self.run.spawn(c.bye(dies=random.random() < 0.2))
            if entry["status"] == 200:
                *bursts, entry["record"] = [json.loads(line) for line in text.splitlines()]
                entry.pop("trace", None)
                self.check_burst(op, bursts)
            else:
                entry["error"] = f"{entry['status']} {text[:300].decode(errors='replace')}"
        except (*wire.LOST, ValueError) as error:
            entry["error"] = repr(error)[:400]
        entry["done"] = time.time()
        return entry.get("record")

    async def surely(self, op):
        for _ in range(5):
            if record := await self.op(dict(op), "resuming http"):
                return record
            await asyncio.sleep(2)

    def check_burst(self, op, got):
        want = (
            [
                {
                    "burst": op["id"],
                    "i": i,
                    "pad": short(f"{op['id']}{i}".encode()) * (op["size"] // 16),
                }
                for i in range(op["count"])
            ]
            if op["kind"] == "burst"
            else []
        )
        if got != want:
            self.run.broken(
                "5a",
                f"{self.name} {op['id']}: burst {[g.get('i') for g in got]} in place of {len(want)} messages",
            )

    async def drops(self, c, low, high):
        while True:
            await sleep(low, high * 3)
            c.drop(random.choice([0, 0, 0, 0.3, 2, 6]))

    async def dump(self, keep=True):
        tries, deadline = 8, time.time() + 120
        while tries and time.time() < deadline:
            tries -= 1
            try:
                status, head, text = await wire.http("GET", self.at("dump"), timeout=60)
                tries += status == 503 and "retry-after" in head
                if status == 200:
                    dump = json.loads(text)
                    if keep:
                        self.facts["dump"], self.facts["dumped_at"] = dump, time.time()
                    return dump
                why = f"{status} {text[:200]}"
            except wire.LOST as error:
                why = repr(error)
            await asyncio.sleep(1.5)
        self.run.broken("22", f"{self.name} does not answer: {why}")

    async def remove(self):
        await self.dump()
        self.facts["removed_at"] = time.time()
        if (
            await self.run.cmd("stop", self.name) is not None
            and (text := await self.run.cmd("logs", self.name)) is not None
        ):
            self.facts["last_logs"] = text[-3000:]
        await self.run.cmd("rm", self.name)


def pad():
    return os.urandom(random.choice([5, 5, 500, 500, 20_000, 200_000])).hex()


def tool(**more):
    return {
        "kind": "tool",
        "arg": random.choice(["tool", "once"]),
        "ms": random.choice([0, 50, 600, 2000]),
        "pad": pad(),
        **more,
    }


def alarm(low=0, high=25):
    return {"kind": "alarm", "ms": int(random.uniform(low, high) * 1000)}


def any_op():
    return random.choice(
        [
            lambda: {"kind": "note", "pad": pad()},
            lambda: {"kind": "note", "pad": pad()},
            tool,
            alarm,
            lambda: {
                "kind": "burst",
                "count": random.randrange(1, 30),
                "size": random.choice([16, 1600, 48_000]),
                "ms": random.choice([0, 30]),
            },
            lambda: {
                "kind": "model",
                "arg": random.choice(["openai", "gemini", "lei", "plain"]),
                "size": random.randrange(8, 70),
                "count": random.choice([0, 0, 0, 4]),
            },
        ]
    )()


async def refused(run, url, what, promise):
    try:
        status, _, text = await wire.http("POST", url, b'{"kind":"intruder","id":"intruder"}')
        run.count(f"{what}: {status}")
        if status == 200:
            run.broken(promise, f"{what} opened {url[:60]}: {text}")
    except wire.LOST:
        pass


async def visitor(run, p, pause=(0.5, 5)):
    while run.is_on:
        await p.op(p.any_op())
        await run.rest(random.uniform(*pause))


async def talker(run, p, resumes):
    """WebSockets, one after another. A resuming one loses sockets, and ends with a goodbye, a goodbye that dies, or by staying away."""
    while run.is_on:
        name, c, dropper, writer = f"c{next(serial)}", None, None, None
        ending = (
            random.choice(["close", "close", "bye", "bye dies", "away"]) if resumes else "close"
        )
        entry = {
            "program": p.key,
            "name": name,
            "resumes": resumes,
            "ending": ending,
            "from": time.time(),
            "ids": [],
        }
        run.record["sockets"].append(entry)
        try:
            async with asyncio.timeout(400):
                if resumes:
                    c = wire.Resuming(lambda: [p.at(f"ws?c={name}", url) for url in p.urls])  # noqa: B023
                    dropper, reader, write = run.spawn(p.drops(c, 0.2, 3)), c.reader, c.write
                    if (head := await c.head)["status"] != 101:
                        raise wire.Over(str(head))
                else:
                    entry["url"] = p.at(f"ws?c={name}")
                    reader, writer = await wire.handshake(entry["url"])
                    write = writer.write

                async def receive():
                    code, data = await wire.read_message(reader, write)  # noqa: B023
                    if code == 8:
                        entry["code"] = int.from_bytes(data[:2], "big")  # noqa: B023
                        raise EOFError(f"close {entry['code']} {data[2:]}")  # noqa: B023
                    return json.loads(data)

                def send(op):
                    sent = p.note("resuming ws" if resumes else "ws", op)
                    entry["ids"].append(op["id"])  # noqa: B023
                    write(wire.frame(1, json.dumps(op).encode()))  # noqa: B023
                    return op, sent

                entry["opened"] = await receive()
                for _ in range(random.randrange(2, 14)):
                    for op, sent in [send(p.any_op()) for _ in range(random.choice([1, 1, 1, 3]))]:
                        bursts, sent["due"] = [], time.time()
                        while "burst" in (message := await receive()):
                            bursts.append(message)
                        sent["record"], sent["done"] = message, time.time()
                        p.check_burst(op, bursts)
                    await asyncio.sleep(random.choice([0, 0.1, 0.5, 1, 1, 5]))
                    if not run.is_on:
                        break
                if dropper:
                    dropper.cancel()
                if ending == "close":
                    write(wire.frame(8, b"\x03\xe8"))
                    if (got := await wire.read_message(reader, write)) != (8, b"\x03\xe8"):
                        entry["code"] = int.from_bytes(got[1][:2], "big")
                        raise EOFError(f"{got} in place of the close")
                elif ending == "away":
                    while (not c.writer or c.lost_at) and not c.is_over:
                        await asyncio.sleep(0.1)
                    if c.is_over:
                        await reader.readexactly(1)
                    entry["left"] = time.time()
                    c.drop(run.WINDOW + 15)
                    try:
                        await asyncio.wait_for(reader.read(), run.WINDOW + 30)
                        entry["return"] = "clean end"
                    except wire.LOST as error:
                        entry["return"] = repr(error)
                else:
                    await asyncio.sleep(0.3)
                    send({"kind": "note", "pad": pad()})
                    write(wire.frame(8, b"\x03\xe8"))
                    await c.bye(dies=ending == "bye dies")
        except (*wire.LOST, ValueError) as error:
            entry["error"], entry["refused"] = (
                repr(error)[:400],
                getattr(error, "is_for_want_of_room", False),
            )
        entry["to"] = time.time()
        if c:
            dropper.cancel()
            entry["away"], entry["trace"] = c.longest_away, c.trace
            run.spawn(c.bye())
        elif writer:
            writer.close()
        await sleep(0.2, 2)


async def copy(run, p):
    """`cp` in, a look by the program, and `cp` out."""
    name, data = f"f{random.randrange(3)}", os.urandom(random.choice([10, 70_000, 1_500_000]))
    path = f"{run.scratch}/{next(serial)}"
    open(path, "wb").write(data)
    p.facts.setdefault("files", {}).pop(name, None)
    if await run.cmd("cp", path, f"{p.name}:/workspace/{name}") is not None:
        p.facts["files"][name] = short(data)
        await sleep(0, 9)
        if (record := await p.op({"kind": "file", "arg": name})) and record["res"]["sum"] != short(
            data
        ):
            run.broken("Db", f"{p.name} does not have the {name} that cp wrote: {record}")
        if await run.cmd("cp", f"{p.name}:/workspace/{name}", path + ".out") is not None:
            if open(path + ".out", "rb").read() != data:
                run.broken("67", f"cp out of {p.name} gave other bytes")
            os.unlink(path + ".out")
    os.unlink(path)


async def copier(run, p):
    """Copies many small files in, one after another, and then looks whether all are there."""
    for _batch in itertools.takewhile(lambda _: run.is_on, itertools.count()):
        path, want = f"{run.scratch}/{next(serial)}", {}
        for i in range(12):
            open(path, "wb").write(data := os.urandom(random.choice([10, 10, 10, 300_000])))
            if await run.cmd("cp", path, f"{p.name}:/workspace/many{i}") is not None:
                want[f"many{i}"] = short(data)
            await sleep(0, 0.3)
        os.unlink(path)
        await run.rest(random.choice([0, 0, 6]))
        for name in want:
            if (record := await p.op({"kind": "file", "arg": name})) and record["res"][
                "sum"
            ] != want[name]:
                run.broken("Db", f"{p.name} does not have the {name} that cp wrote: {record}")


async def sleeper(run, p):
    """Is left alone for long enough to be put away, often with an alarm or a timer to come."""
    while run.is_on:
        if p.facts.pop("rotating", False) and (
            view := await run.cmd("rotate-url", p.name, "--json")
        ):
            old, p.urls = (
                p.urls,
                [url.replace("ws://", "http://") for url in json.loads(view)["urls"].values()],
            )
            await asyncio.gather(*[refused(run, url + "op", "old URL", "92") for url in old])
        deed = random.choice("op op alarm alarm unalarm timer copy".split())
        if deed == "copy":
            await copy(run, p)
        elif deed == "unalarm":
            if record := await p.op(alarm(8, 20)):
                await p.op({"kind": "unalarm", "arg": record["id"]})
        else:
            await p.op(
                {
                    "op": any_op(),
                    "alarm": alarm(3, 170),
                    "timer": {"kind": "timer", "ms": random.randrange(3000, 30000), "later": True},
                }[deed]
            )
        await run.rest(random.uniform(2, 22))


async def sheep(run, name):
    """One of a herd of long sleepers, whose alarms are all for the same moments."""
    await run.rest(random.uniform(0, 40))
    while run.is_on and not (
        view := await run.cmd("start", "kid", "--name", name, "--json", may_fail=True)
    ):
        await run.rest(3)
    if run.is_on:
        run.herd.append(p := Program(run, name, json.loads(view)))
    while run.is_on:
        await p.op({"kind": "alarm", "ms": int((60 - time.time() % 30) * 1000)})
        await run.rest(random.uniform(40, 120))


async def parent(run, p):
    while run.is_on:
        kid = f"k{next(serial)}"
        if (
            not (record := await p.surely({"kind": "adopt", "arg": kid}))
            or record["res"].get("status") != 204
        ):
            continue
        for _ in range(random.randrange(2, 12)):
            inner = {
                **random.choice(
                    [
                        {"kind": "note", "pad": "x" * 3000},
                        tool(pad="", arg="tool"),
                        {"kind": "timer", "ms": 1500},
                    ]
                ),
                "id": f"o{next(serial)}",
            }
            await p.op({"kind": "child", "arg": kid, "inner": inner})
            await run.rest(random.choice([0.1, 1, 1, 9]))
        if view := await run.api("GET", f"programs/{p.name}.{kid}"):
            await Program(run, view["name"], view, parent=p.key, kid=kid, removed_at=0).dump()
        else:
            run.broken("40", f"{p.name}.{kid} was started, and is not there")
        if (
            (record := await p.surely({"kind": "disown", "arg": kid}))
            and record["res"].get("status") == 204
            and await run.api("GET", f"programs/{p.name}.{kid}")
        ):
            run.broken("40", f"{p.name}.{kid} is there after DELETE")


async def racer(run, name):
    """First requests race for one name, life after life. The tickets of earlier lives, and of other names, must open nothing."""
    stale = []
    while run.is_on:
        if not (ticket := await run.cmd("ticket", name, "--ttl", "1h", "--json")):
            continue
        ticket = json.loads(ticket)
        p = Program(
            run,
            name,
            urls=[url.replace("ws://", "http://").split("?")[0] for url in ticket["urls"].values()],
        )
        p.query = "ticket=" + ticket["ticket"]

        def old():
            return [
                refused(run, f"{url}op?ticket={t}", "stale ticket", "Cc")
                for t in stale[-2:]
                for url in p.urls  # noqa: B023
            ]

        await asyncio.gather(*old())
        await asyncio.gather(*[p.op({"kind": "note"}, url=url) for url in p.urls * 2], *old())
        await refused(run, p.at("op").replace("/op?", "x/op?"), "another name's ticket", "Cb")
        await p.surely({"kind": "note"})
        await run.rest(random.choice([0, 1, 10]))
        if (
            random.random() < 0.4
            and (record := await p.surely({"kind": "ticket"}))
            and record["res"].get("status") == 200
        ):
            ticket = json.loads(record["res"]["body"])
            p.query = "ticket=" + ticket["ticket"]
        await asyncio.gather(*[p.op(any_op(), url=url) for url in p.urls], *old())
        stale.append(ticket["ticket"])
        if random.random() < 0.4 and (view := await run.cmd("rotate-url", name, "--json")):
            await asyncio.gather(*old())
            p.urls, p.query = (
                [url.replace("ws://", "http://") for url in json.loads(view)["urls"].values()],
                "",
            )
        await p.remove()


async def forker(run):
    while run.is_on:
        await run.rest(random.uniform(1, 8))
        of, name, began = random.choice(run.steady), f"fork{next(serial)}", time.time()
        of.facts.setdefault("copied", []).append(span := [began, 1e18])
        view = await run.cmd("fork", of.name, "--name", name, "--json")
        span[1] = time.time()
        if not view:
            continue
        p = Program(
            run,
            name,
            json.loads(view),
            fork_of=of.key,
            fork_began=began,
            fork_done=time.time(),
            root=of.key,
        )
        while random.random() < 0.4:  # A fork of the fork, whose parent is removed at once.
            await p.surely({"kind": "note"})
            await run.rest(random.choice([0, 0, 7]))
            began = time.time()
            if view := await run.cmd("fork", name, "--name", name + "f", "--json"):
                p.facts["removed_at"], done = time.time(), time.time()
                await run.cmd("stop", name)
                await run.cmd("rm", name)
                name += "f"
                p = Program(
                    run,
                    name,
                    json.loads(view),
                    fork_of=p.key,
                    fork_began=began,
                    fork_done=done,
                    root=of.key,
                )
        await p.surely({"kind": "note"})
        if (record := await p.surely({"kind": "alarms"})) and record["res"].get(
            "body", ""
        ).strip() != "[]":
            p.facts["alarms"] = record["res"]
        await p.op(tool(later=True, ms=0, held=True))
        await run.rest(random.uniform(1, 15))
        if random.random() < 0.6:
            p.facts["released_at"] = time.time()
            await run.cmd("release", name)
            await sleep(2, 6)
        await p.remove()


async def rescuer(run):
    """A program fails, and a fork rescues it with all its harmless turns."""
    while run.is_on:
        name = f"frail{next(serial)}"
        if not (
            view := await run.cmd(
                "start", "main", "--name", name, "--label", "kind=frail", "--json"
            )
        ):
            continue
        p = Program(run, name, json.loads(view), removed_at=0, no_dump=True)
        await p.surely({"kind": "adopt", "arg": "k"})

        def call():
            return p.surely(  # noqa: B023
                {"kind": "child", "arg": "k", "inner": {"kind": "note", "id": f"o{next(serial)}"}}
            )

        before = await call()
        for _ in range(random.randrange(1, 6)):
            await p.surely({"kind": "note", "pad": pad()})
            await run.rest(random.choice([0, 0.5, 8]))
        began = time.time()
        for _ in range(40):
            await p.op({"kind": "trap"}, "http", lenient=True)
            await asyncio.sleep(1)
            if (await run.api("GET", f"programs/{name}"))["state"] == "failed":
                break
        await run.rest(random.choice([0, 8]))
        view = await run.cmd("fork", name, "--name", name + "r", "--json")
        await run.cmd("stop", name, may_fail=True)
        await run.cmd("rm", name)
        if view:
            p = Program(
                run,
                name + "r",
                json.loads(view),
                fork_of=p.key,
                fork_began=began,
                fork_done=time.time(),
                released_at=0,
            )
            await run.rest(random.choice([0, 8]))
            kids = [
                json.loads(x["res"]["body"])
                for x in (before, await call())
                if x and x["res"].get("status") == 200
            ]
            if len(kids) == 2 and (
                kids[0]["born"] != kids[1]["born"] or kids[1]["n"] <= kids[0]["n"]
            ):
                run.broken("46", f"the rescue of {name} has another child: {kids}")
            await p.surely({"kind": "disown", "arg": "k"})
            await p.remove()


async def leaver(run):
    """A program exits while its user is away. The user must get all that it wrote, and a clean end."""
    while run.is_on:
        name = f"leaver{next(serial)}"
        if not (view := await run.cmd("start", "kid", "--name", name, "--json")):
            continue
        p, began = Program(run, name, json.loads(view), removed_at=0, no_dump=True), time.time()
        c = wire.Resuming(lambda: [p.at("ws?c=last", url) for url in p.urls])  # noqa: B023
        got, op = (
            [],
            {
                "kind": "burst",
                "id": name,
                "count": 20,
                "size": random.choice([16, 48_000]),
                "ms": 50,
            },
        )
        try:
            async with asyncio.timeout(150):
                await wire.read_message(c.reader, c.write)
                c.write(
                    wire.frame(1, json.dumps(op).encode())
                    + wire.frame(1, b'{"kind":"exit","id":"exit","ms":200}')
                )
                got.append(json.loads((await wire.read_message(c.reader, c.write))[1]))
                c.drop(random.choice([0.5, 4, 9]))
                while len(got) < 22:
                    got.append(json.loads((await wire.read_message(c.reader, c.write))[1]))
                p.check_burst(op, got[:20])
                await c.reader.read()
                run.count("last words")
        except wire.LOST as error:
            run.record["suspects"].append(
                {
                    "promise": "48",
                    "from": began,
                    "to": time.time(),
                    "away": c.longest_away,
                    "what": f"{name}: {len(got)} of 22 last messages, then {error!r} {c.trace}",
                }
            )
        await c.bye()
        await run.cmd("stop", name, may_fail=True)
        await run.cmd("rm", name)
        await run.rest(3)


async def brief(run):
    """[lifetime] idle must not remove a program early, nor one with an alarm."""
    while run.is_on:
        name = f"brief{next(serial)}"
        if not (view := await run.cmd("start", "brief", "--name", name, "--json")):
            continue
        p = Program(run, name, json.loads(view), removed_at=0, no_dump=True)
        safe = time.time() + 5
        for _ in range(4):
            op, began = random.choice([alarm(5, 25), {"kind": "note"}]), time.time()
            if not await p.op(op, lenient=True) or not run.is_on:
                if (
                    began < safe - 0.3
                    and run.is_on
                    and not await run.api("GET", f"programs/{name}")
                ):
                    run.broken(
                        "55",
                        f"{name} was removed while a user waited who had come {safe - began:.1f} s before its time was up",
                    )
                break
            safe = began + op.get("ms", 0) / 1000 + run.IDLE
            await run.rest(safe - time.time() - random.uniform(0.5, 4))
            if not await run.api("GET", f"programs/{name}") and time.time() < safe:
                run.broken("55", f"{name} was removed {safe - time.time():.1f} s early, after {op}")
            run.count("lifetimes looked at")


async def crowder(run):
    """Starts race for a quota of three, and a bulk command then removes just those with its label."""
    while run.is_on:
        label = f"batch=b{next(serial)}"
        done = await asyncio.gather(
            *[
                run.cmd(
                    "start",
                    "few",
                    "--name",
                    f"few{next(serial)}",
                    "--label",
                    label,
                    "--json",
                    may_fail=True,
                )
                for _ in range(6)
            ]
        )
        there = {view["name"] for view in await run.api("GET", "programs?app=few&urls=false")}
        run.count("races for a quota")
        if len(there) > 3:
            run.broken("72", f"{there} under a quota of 3")
        if lost := {json.loads(view)["name"] for view in done if view} - there:
            run.broken("22", f"{lost} were started, and are not there")
        if (
            await run.cmd("stop", "-l", label) is not None
            and await run.cmd("rm", "-l", label) is not None
            and (left := await run.api("GET", f"programs?label={quote(label)}&urls=false"))
        ):
            run.record["suspects"].append(
                {
                    "promise": "77",
                    "from": time.time() - 5,
                    "to": time.time(),
                    "away": 0,
                    "what": f"{left} after rm -l",
                }
            )
        await run.cmd("stop", "--app", "few", may_fail=True)
        await run.cmd("rm", "--app", "few", may_fail=True)
        await run.rest(6)


async def upgrader(run):
    while run.is_on:
        await run.rest(random.uniform(0, 1) if run.args.snipe else random.uniform(2, 8))
        refuse = random.random() < 0.15
        version = await run.deploy("main", refuse=refuse, new_code=refuse or random.random() < 0.8)

        async def upgrade(p):
            done = await run.cmd(
                "upgrade", p.name, "--wait", 4 if run.args.snipe else 12, may_fail=True
            )
            p.facts.setdefault("upgrades", []).append(
                {"at": time.time(), "ver": version, "done": done is not None, "refuse": refuse}  # noqa: B023
            )

        if version:
            await asyncio.gather(*[upgrade(p) for p in random.sample(run.steady, 4)])
        if refuse:
            await run.deploy("main")
        if random.random() < 0.3 and await run.deploy(app := random.choice(["kid", "named"])):
            await run.cmd("upgrade", "--app", app, "--wait", 5, may_fail=True)


async def operator(run):
    while run.is_on:
        await run.rest(random.uniform(0.3, 2))
        p, deed = (
            random.choice(run.steady),
            random.choice(
                "migrate migrate migrate migrate logs logs key secret secret rotate replay ps ps".split()
            ),
        )
        if deed == "migrate":
            others = [
                q["name"]
                for q in run.record["programs"].values()
                if "removed_at" not in q and not q.get("steady")
            ]
            await run.cmd(
                "migrate",
                random.choice([p.name, random.choice(others + [p.name])]),
                *random.choice([[], ["--to", f"executor-{random.randrange(4)}"]]),
                may_fail=True,
            )
        elif deed == "logs":
            p.facts.setdefault("logs", []).append(
                (await run.cmd("logs", p.name) or "").splitlines()[-400:]
            )
        elif deed == "key":
            await run.cmd("key", random.choice(["rotate", "retire"]), may_fail=True)
        elif deed == "secret":
            await run.set_secret(random.choice([None, *run.steady[::3]]))
        elif deed == "rotate" and p in run.steady[len(run.steady) // 2 : -1]:
            p.facts["rotating"] = True
        elif deed == "replay":
            await run.cmd("replay", p.name)
        elif views := await run.api("GET", "programs?app=main&urls=false"):
            run.count(
                "long sleepers seen",
                sum(v["state"] == "sleeping" and not v["executor"] for v in views),
            )
            for q in run.steady:
                if (
                    state := next((v["state"] for v in views if v["name"] == q.name), "missing")
                ) in ("missing", "failed", "diverged", "exited") and not q.facts.get("lost"):
                    q.facts["lost"] = state
                    run.broken(
                        "13d",
                        f"{q.name} is {state}: {await run.api('GET', 'programs/' + quote(q.name))}"[
                            :900
                        ],
                    )
