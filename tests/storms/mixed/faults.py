"""The faults. A round has one or two, and one node at most of each store, so that every quorum stays up unless it says `outage`."""

import asyncio
import fcntl
import glob
import os
import random
import shutil
import signal
import struct
import subprocess
import time
from urllib.parse import quote

import lib
import psutil

DISK_MB = 900


class ClusterOnDisks(lib.Cluster):
    """Each node that keeps files has a file system of its own, whose power can be cut. executor-0 has the small disk instead."""

    DISKS = [f"{role}-{i}" for role in ("journal", "metadata", "store") for i in range(3)] + [
        f"executor-{i}" for i in (1, 2, 3)
    ]

    def mount(self, name):
        subprocess.run(
            [
                "mount",
                "-o",
                "loop,discard,noinit_itable",
                f"{self.dir}-disks/{name}",
                f"{self.dir}/{name}",
            ],
            check=True,
        )

    def __enter__(self):
        for path in (self.dir, f"{self.dir}-disks"):
            shutil.rmtree(path, ignore_errors=True)
            os.makedirs(path, 0o700)
        for name in self.DISKS:
            os.mkdir(f"{self.dir}/{name}")
            subprocess.run(
                ["mkfs.ext4", "-q", "-E", "lazy_journal_init=1", f"{self.dir}-disks/{name}", "32G"],
                check=True,
                capture_output=True,
            )
            self.mount(name)
            os.rmdir(f"{self.dir}/{name}/lost+found"), os.chmod(f"{self.dir}/{name}", 0o700)
        try:
            self.dw("up", "--detach", *self.flags)
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        self.dw("down", check=False)
        subprocess.run(["umount", "-l", *[f"{self.dir}/{name}" for name in self.DISKS]])
        super().__exit__()
        shutil.rmtree(f"{self.dir}-disks")

    def cut_power(self, name):
        if name in self.DISKS:
            fcntl.ioctl(
                fd := os.open(f"{self.dir}/{name}", os.O_RDONLY), 0x8004587D, struct.pack("I", 2)
            )  # FS_IOC_SHUTDOWN, with no flush.
            os.close(fd)
            assert lib.until(
                lambda: (
                    subprocess.run(["umount", f"{self.dir}/{name}"], capture_output=True).returncode
                    == 0
                ),
                20,
            ), name
            self.mount(name)


class Faults:
    def __init__(self, run):
        self.run, self.c, self.rng, self.spots = run, run.c, random.Random(run.args.seed), 0
        self.small = run.args.small.split(",")

    def names(self, role):
        return [node["name"] for node in self.c.nodes(role)]

    def alive(self, name):
        try:
            return psutil.Process(self.c.node(name)["pid"]).status() != "zombie"
        except psutil.NoSuchProcess:
            return False

    def signal(self, name, how=signal.SIGKILL):
        try:
            self.c.kill(name, how)
        except psutil.NoSuchProcess:
            pass

    async def gone(self, name, seconds):
        deadline = time.time() + seconds
        while self.alive(name) and time.time() < deadline:
            await asyncio.sleep(0.1)
        return not self.alive(name)

    async def revive(self, name):
        await self.gone(name, 5)
        env = {"DRIFTWOOD_CACHE_GIB": "0"} if name in self.run.args.no_cache.split(",") else {}
        async with self.run.upping:
            await self.run.cmd("up", "--detach", "--only", name, env=env)
        self.confine()

    def confine(self):
        """With --overload, each executor and its workers have one core."""
        cores = sorted(os.sched_getaffinity(0))[::-1]
        for i, node in enumerate(self.c.nodes("executor") * self.run.args.overload):
            try:
                for process in [top := psutil.Process(node["pid"]), *top.children(recursive=True)]:
                    for thread in process.threads():
                        os.sched_setaffinity(thread.id, {cores[i % len(cores)]})
            except (psutil.Error, OSError):
                pass

    async def lose_power(self, name):
        await self.gone(name, 5)
        await asyncio.to_thread(self.c.cut_power, name)
        if os.path.exists(
            path := f"{self.c.dir}/run/{name}.fingerprint"
        ):  # What a machine keeps under /run is gone too.
            os.unlink(path)

    async def reboot(self, name, s):
        self.signal(name)
        await self.lose_power(name)
        await asyncio.sleep(s)
        await self.revive(name)

    async def prepare(self):
        """The nodes in --small get a disk that can be filled, and those in --no-cache no cache."""
        self.confine()
        for name in sorted({*self.small, *filter(None, self.run.args.no_cache.split(","))}):
            self.signal(name)
            await self.gone(name, 5)
            if name in self.small:
                path, aside = self.c.node(name)["dir"], f"{self.run.scratch}/aside"
                subprocess.run(["cp", "-a", path, aside], check=True)
                subprocess.run(
                    [
                        "mount",
                        "-t",
                        "tmpfs",
                        "-o",
                        f"size={DISK_MB * (1 if 'executor' in name else 2)}m,mode=700",
                        "tmpfs",
                        path,
                    ],
                    check=True,
                )
                subprocess.run(["cp", "-a", aside + "/.", path], check=True)
                shutil.rmtree(aside)
            await self.revive(name)
            await self.run.green(30)

    async def kill(self, name, s):
        self.signal(name)
        await asyncio.sleep(s)
        await self.revive(name)

    async def pause(self, name, s):
        self.signal(name, signal.SIGSTOP)
        await asyncio.sleep(s)
        self.signal(name, signal.SIGCONT)

    async def wipe(self, name, s):
        self.signal(name)
        await self.gone(name, 5)
        for path in [entry.path for entry in os.scandir(self.c.node(name)["dir"])]:
            shutil.rmtree(path) if os.path.isdir(path) else os.unlink(path)
        await asyncio.sleep(s)
        await self.revive(name)

    async def term(self, name, s):
        os.kill(self.c.node(name)["pid"], signal.SIGTERM)
        if not await self.gone(name, 70):
            self.run.broken("28", f"{name} has not ended 70 s after SIGTERM")
        await self.kill(name, s / 2)

    async def drain(self, name, s):
        await self.run.cmd("drain", name, *(["--deadline", 3] if "anchor" in name else ["--force"]))
        await self.kill(name, s / 3)
        await self.run.cmd("undrain", name)

    async def replace(self, name, s):
        async with self.run.upping:
            await self.run.cmd("up", "--detach", "--replace", name)

    async def cut(self, name, s):
        """Drops all packets to and from the port on which the node hears other nodes."""
        port = self.c.node(name)["ports"][1 if name.startswith(("anchor", "controller")) else 0]
        rules = f"table inet cut{port} {{ chain c {{ type filter hook input priority 0; th dport {port} drop; th sport {port} drop; }}; }}"
        subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)
        await asyncio.sleep(s)
        subprocess.run(["nft", "delete", "table", "inet", f"cut{port}"], check=True)

    async def fill(self, name, s):
        path = self.c.node(name)["dir"] + "/ballast"
        subprocess.run(
            ["dd", "if=/dev/zero", f"of={path}", "bs=1M", f"count={2 * DISK_MB}"],
            capture_output=True,
        )
        await asyncio.sleep(s + 8)
        if os.path.exists(path):
            os.unlink(path)
        if "executor" not in name and not self.alive(
            name
        ):  # Such a node may exit, and is then started again.
            await self.revive(name)

    async def flip(self, name, s):
        """Flips bits in an executor's cache, or in what a store node holds."""
        root = self.c.node(name)["dir"]
        for path in glob.glob(
            f"{root}/ledgers/current/*.log" if "store" in name else f"{root}/cache/**",
            recursive=True,
        ):
            try:
                if (
                    os.path.isfile(path)
                    and (size := os.path.getsize(path)) > 2000
                    and ("store" in name or random.random() < 0.3)
                ):
                    with open(path, "r+b") as file:
                        for at in [
                            random.randrange(1024, size)
                            for _ in range(1 + size // 300_000 if "store" in name else 1)
                        ]:
                            byte = os.pread(file.fileno(), 1, at)
                            os.pwrite(file.fileno(), bytes([byte[0] ^ 16]), at)
            except (OSError, IndexError):
                pass

    async def workers(self, name, s):
        for _ in range(4):
            leaves = [p for p in psutil.Process(self.c.node(name)["pid"]).children(recursive=True)]
            for process in random.sample(leaves, min(3, len(leaves))):
                try:
                    process.kill()
                except psutil.NoSuchProcess:
                    pass
            await asyncio.sleep(s / 4)

    async def spot(self, _, s):
        """An ephemeral executor joins, is given programs, and gets SIGTERM or dies."""
        self.spots += 1
        name, words = f"spot-{self.spots}", list(self.run.executor_words)
        for flag, value in {
            "--name": name,
            "--dir": f"{self.c.dir}/{name}",
            "--rack": "rack-9",
            "--listen": f"127.0.0.1:{9200 + self.spots}",
            "--metrics-listen": f"127.0.0.1:{9500 + self.spots}",
        }.items():
            words[words.index(flag) + 1] = value
        process = subprocess.Popen(
            [*words, "--ephemeral", "--leave-within-s", "8"],
            env={**self.c.env, "DRIFTWOOD_NODE_KEY": self.c.info()["node_key"]},
            stderr=open(f"{self.c.dir}/logs/{name}.log", "w"),
            start_new_session=True,
        )
        try:
            await asyncio.sleep(3)
            await asyncio.wait(
                [
                    self.run.spawn(self.run.cmd("migrate", p.name, "--to", name, may_fail=True))
                    for p in random.sample(self.run.steady, 6)
                ],
                timeout=10,
            )
            await asyncio.sleep(s)
            process.send_signal(self.rng.choice([signal.SIGTERM, signal.SIGKILL]))
            began = time.time()
            while process.poll() is None and time.time() < began + 15:
                await asyncio.sleep(0.1)
            if process.poll() is None:
                self.run.broken("75", f"{name} runs 15 s after SIGTERM, with --leave-within-s 8")
        finally:
            process.kill()
            process.wait()
            shutil.rmtree(f"{self.c.dir}/{name}", ignore_errors=True)

    async def outage(self, role, s):
        victims = (
            self.names(role)
            if role != "all"
            else [
                n
                for r in ("metadata", "journal", "store", "controller", "executor")
                for n in self.names(r)
            ]
        )
        anchors = [
            {"deed": "kill", "node": name, "from": time.time(), "to": 1e18}
            for name in self.names("anchor")
            if role == "all" and self.run.args.power_cuts and s > 5
        ]
        self.run.record["faults"] += anchors
        victims += [entry["node"] for entry in anchors]
        if role in ("journal", "metadata", "store") and self.rng.random() < 0.6:
            return await asyncio.gather(*[self.pause(name, s) for name in victims])
        for name in victims:
            self.signal(name)
        await asyncio.gather(
            asyncio.sleep(s / 2),
            *[self.lose_power(name) for name in victims if self.run.args.power_cuts],
        )
        async with self.run.upping:
            await self.run.cmd("up", "--detach")
        self.confine()
        for entry in anchors:
            entry["to"] = time.time()

    async def one(self, deed, name, s):
        entry = {"deed": deed, "node": name, "from": time.time(), "to": 1e18}
        self.run.record["faults"].append(entry)
        self.run.say(f"fault: {deed} {name} {s:.1f} s (load {os.getloadavg()[0]:.0f})")
        await getattr(self, deed)(name, s)
        entry["to"] = time.time()

    async def pick(self, role):
        rng, some = self.rng, lambda role: self.rng.choice(self.names(role))
        if role == "executor":
            deed = rng.choice(
                "kill kill pause term term wipe drain cut fill flip workers spot spot".split()
                + ["reboot"] * 5 * self.run.args.power_cuts
            )
            return deed, "executor-0" if deed == "fill" else some(role)
        if role == "anchor":
            return rng.choice("kill kill pause pause term drain replace cut cut".split()), some(
                role
            )
        if role == "controller":
            deed, other = rng.choice("kill kill pause term wipe cut".split()), some(role)
            return deed, (await self.run.status()).get("leader") or other
        if role == "outage":
            return "outage", rng.choice(
                [
                    r
                    for r in "journal metadata store store controller controller executor all".split()
                    + ["all"] * 5 * self.run.args.power_cuts
                    if r == "all" or self.names(r)
                ]
            )
        deed = rng.choice(
            "kill pause wipe cut".split()
            + ["reboot"] * 3 * self.run.args.power_cuts
            + ["flip", "flip"] * (role == "store")
            + ["fill"] * 5 * (f"{role}-0" in self.small)
        )
        if deed == "fill":
            return deed, f"{role}-0"
        return deed, "store-0" if role == "store" and deed in ("flip", "wipe") else some(
            role
        )  # Only one store node ever loses data.

    async def snipe(self):
        """Waits for a command of some kind, and hits its program's executor, the leader or both while that is under way."""
        kind, commands = self.rng.choice(self.run.args.aim.split(",")), self.run.record["commands"]
        leader, seen, deadline = (
            (await self.run.status()).get("leader"),
            len(commands),
            time.time() + 4,
        )
        while (
            not (aims := [c for c in commands[seen:] if c["words"][0] in (kind, "rollback")])
            and time.time() < deadline
        ):
            await asyncio.sleep(0.005)
        if not aims:
            return
        kind = aims[0]["words"][0]
        lasted = sorted(
            c["to"] - c["from"] for c in commands if c["words"][0] == kind and "to" in c
        ) or [0.2]
        name = next(
            (word.split(":")[0] for word in aims[0]["words"] if ":/workspace" in word),
            aims[0]["words"][1],
        )
        if app := next(
            (word for word in aims[0]["words"][1:3] if word in ("go", "python", "typescript")), None
        ):
            name = f"{app}{random.randrange(4)}"
        owner = (await self.run.api("GET", "programs/" + quote(name, safe=""), 1) or {}).get(
            "executor"
        )
        await asyncio.sleep(
            aims[0]["from"] + random.uniform(0, lasted[len(lasted) // 2] * 1.1) - time.time()
        )
        owner = (
            owner if owner in self.names("executor") else self.rng.choice(self.names("executor"))
        )
        victims = self.rng.choice(
            [
                [owner],
                [owner],
                [leader],
                [owner, leader],
                [owner, self.rng.choice(self.names("anchor"))],
            ]
        )
        if self.rng.random() < 0.15 and not self.run.args.embedded:
            self.run.count(f"outages aimed at {kind}")
            await self.one(
                "outage",
                self.rng.choice(["store", "journal", "metadata", "executor", "all"]),
                self.rng.uniform(2, 8),
            )
            return await self.run.green(20, stores_only=True)
        self.run.count(f"faults aimed at {kind}")
        if (
            deed := self.rng.choice(
                [
                    d
                    for d in (
                        "kill",
                        "reboot" if self.run.args.power_cuts else "kill",
                        "pause",
                        "cut",
                    )
                    if d not in self.run.args.skip.split(",")
                ]
            )
        ) == "cut":
            await self.one(deed, leader or "controller-0", self.rng.uniform(1.2, 4))
            return await asyncio.sleep(1.5)
        await asyncio.gather(
            *[self.one(deed, victim, self.rng.uniform(0.4, 1.5)) for victim in victims if victim]
        )

    async def storm(self):
        while self.run.is_on and self.run.args.snipe:
            await self.snipe()
            await self.mend({})
        every = "executor,executor,executor,executor,anchor,anchor,controller,controller,journal,metadata,store,outage"
        roles = [
            r
            for r in (self.run.args.only or every).split(",") * 3
            if (r == "outage" or self.names(r)) and r not in self.run.args.skip.split(",")
        ]
        while self.run.is_on:
            chosen, faults = self.rng.sample(roles, self.rng.choice([1, 2, 2, 3])), {}
            chosen = (
                ["outage"]
                if "outage" in chosen[:1]
                else [
                    r
                    for i, r in enumerate(chosen)
                    if r != "outage" and chosen[:i].count(r) < 1 + (r == "executor")
                ]
            )
            if {"journal", "metadata", "store", "outage"} & set(
                chosen
            ) and not await self.run.green(20, stores_only=True):
                chosen = ["executor"]
            longest = self.rng.choice([9, self.run.args.longest])
            for role in chosen:
                deed, name = await self.pick(role)
                if deed not in self.run.args.skip.split(","):
                    faults[name] = (
                        deed,
                        self.rng.uniform(max(1, longest - 25), longest),
                        self.rng.uniform(0, 1.5 + (longest - 9) / 2),
                    )

            async def later(name, deed, s, after):
                await asyncio.sleep(after)
                await self.one(deed, name, s)

            await asyncio.gather(*[later(name, *fault) for name, fault in faults.items()])
            await asyncio.sleep(self.rng.uniform(1, 4))
            await self.mend(faults)

    async def mend(self, faults):
        for node in [node for node in self.c.info()["nodes"] if not self.alive(node["name"])]:
            if node["role"] == "anchor" and faults.get(node["name"], ("", 0))[1] > 25:
                await self.one(
                    "kill", node["name"], 0
                )  # It was declared dead, and exits once it hears of that.
            else:
                self.run.broken("24", f"{node['name']} has ended by itself")
                await self.revive(node["name"])
