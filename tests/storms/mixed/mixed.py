"""Runs the mixed storm, and checks its record. See README.md."""

import argparse
import asyncio
import collections
import itertools
import json
import os
import random
import shutil
import subprocess
import sys
import time
import traceback

import back
import check
import faults
import lib
import load
import psutil
import servers
import wire

HERE = os.path.dirname(os.path.abspath(__file__))
APPS = ("main", "past", "kid", "named", "brief", "few", "metered", "go", "python", "typescript")


class Run:
    WINDOW, IDLE = 25, 10

    def __init__(self, args, cluster, scratch):
        (
            self.args,
            self.c,
            self.scratch,
            self.is_on,
            self.tasks,
            self.steady,
            self.version,
            self.upping,
        ) = args, cluster, scratch, True, set(), [], 0, asyncio.Lock()
        self.record = {
            "programs": {},
            "ops": [],
            "sockets": [],
            "faults": [],
            "commands": [],
            "secrets": [],
            "suspects": [],
            "breaches": [],
            "counts": collections.Counter(),
            "window": self.WINDOW,
            "embedded": args.embedded,
            "anchors": {str(node["ports"][0]): node["name"] for node in cluster.nodes("anchor")},
        }
        self.record |= {
            "revisions": {},
            "rollouts": [],
            "quotas": [],
            "lags": [],
            "overload": args.overload,
        }
        self.herd, self.returners, self.versions, self.deploying = [], [], {}, asyncio.Lock()
        self.executor_words = psutil.Process(cluster.node("executor-1")["pid"]).cmdline()

    def say(self, text):
        print(time.strftime("%H:%M:%S", time.gmtime()), text, flush=True)

    def count(self, what, n=1):
        self.record["counts"][what] += n

    def broken(self, promise, what):
        self.say(f"BROKEN {promise}: {what}")
        self.record["breaches"].append([promise, what])

    def spawn(self, work):
        def done(task):
            self.tasks.discard(task)
            if not task.cancelled() and task.exception():
                self.count("errors of this script")
                traceback.print_exception(task.exception())

        self.tasks.add(task := asyncio.create_task(work))
        task.add_done_callback(done)
        return task

    async def rest(self, seconds):
        until = time.time() + seconds
        while self.is_on and time.time() < until:
            await asyncio.sleep(min(0.5, until - time.time()))

    async def cmd(self, *words, may_fail=False, env=None, patience=150):
        """A command's output, or None if it failed."""
        if env is None:
            env = {}
        self.record["commands"].append(
            entry := {"words": list(map(str, words)), "from": time.time(), "may_fail": may_fail}
        )
        path = f"{self.scratch}/out{next(load.serial)}"
        with (
            open(path, "w+") as out,
            open(path + "e", "w+") as err,
        ):  # Files, since detached nodes would keep pipes open.
            process = await asyncio.create_subprocess_exec(
                lib.BIN,
                *entry["words"],
                env={**self.c.env, **env},
                stdin=subprocess.DEVNULL,
                stdout=out,
                stderr=err,
            )
            try:
                await asyncio.wait_for(process.wait(), patience)
            except (asyncio.TimeoutError, asyncio.CancelledError):
                process.kill()
            entry["to"], text = time.time(), open(path).read()
            if process.returncode != 0:
                entry["error"] = (
                    open(path + "e").read()[-700:].strip() or f"no answer in {patience} s"
                )
                entry["output"] = text[-1500:]
                await asyncio.sleep(0.5)
        os.unlink(path), os.unlink(path + "e")
        return None if "error" in entry else text

    async def api(self, method, path, tries=60, timeout=5):
        """The answer, or None for a 404."""
        info = self.c.info()
        for _ in range(tries):
            try:
                status, _, text = await wire.http(
                    method,
                    f"{random.choice(info['apis'])}/v1/{path}",
                    headers={"Authorization": "Bearer " + info["token"]},
                    timeout=timeout,
                )
                if status in (200, 404):
                    return json.loads(text) if status == 200 else None
            except wire.LOST:
                pass
            await asyncio.sleep(1)
        return (
            {"state": "unknown", "problems": ["no answer"], "problem_details": []}
            if tries < 60
            else await self.api(method, path, timeout=timeout)
        )

    async def status(self):
        return await self.api("GET", "status", 3)

    async def green(self, seconds, stores_only=False):
        deadline = time.time() + seconds
        while time.time() < deadline:
            self.problems = [
                p
                for p in (await self.status())["problems"]
                if not stores_only
                or any(w in p for w in ("journal", "metadata", "store-", "no answer", "leads"))
            ]
            if not self.problems:
                return True
            await asyncio.sleep(1)

    def manifest(self, app, version, env=""):
        files, journal = (
            app in ("main", "past", "go", "python", "typescript"),
            "strict" if self.args.strict else random.choice(["strict", "pipelined", "pipelined"]),
        )
        url = {kind: f"http://127.0.0.1:{port}" for kind, port in servers.PORTS.items()}
        text = f'name = "{app}"\nmodule = "guest.wasm"\nmemory = "{random.randrange(300, 400)}MiB"\njournal = "{journal}"\n'
        text += (
            f'[ingress]\nresume = "{self.WINDOW}s"\n'
            + 'create = "on-first-request"\ntickets = true\n' * (app == "named")
            + f'[lifetime]\nidle = "{self.IDLE}s"\n' * (app == "brief")
        )
        text += '[history]\nkeep = "7d"\nsize = "4GiB"\n' * (
            app in ("past", "kid", "go", "python", "typescript")
            or app == "main"
            and self.args.seed % 3 == 0
        )
        text += (
            '[workspace]\nsize = "64MiB"\n' * files
            + f'[env]\nVER = "{version}"\n'
            + 'FILES = "1"\n' * files
            + env
        )
        text += "".join(
            f'{"TOOL" if kind in ("tool", "once") else "MODEL"}_{kind} = "{url[kind]}"\n'
            for kind in url
        )
        more = {
            "tool": 'headers = { X-Secret = "${secret.S}" }',
            "once": 'retry = "never"',
            "openai": 'resume = "openai-responses"',
            "gemini": 'resume = "gemini-interactions"',
            "lei": 'resume = "last-event-id"',
        }
        return (
            text
            + "".join(f'[[egress]]\nto = "{url[kind]}"\n{more.get(kind, "")}\n' for kind in url)
            + '[[egress]]\nto = "http://kid.app.driftwood"\n' * (app in ("main", "past"))
        )

    async def deploy(self, app, refuse=False, new_code=True):
        self.version += new_code
        version = self.versions[app] = self.version if new_code else self.versions[app]
        open(f"{self.scratch}/{app}.toml", "w").write(
            self.manifest(app, version, 'REFUSE = "1"\n' * refuse)
        )
        if done := await self.cmd("deploy", f"{self.scratch}/{app}.toml", "--json"):
            self.record["revisions"][f"{app} {json.loads(done)['revision']}"] = version
            return version

    async def watch_lag(self):
        """Records when this script was late itself, and how busy its cores were."""
        cores, busy = os.sched_getaffinity(0), self.record.setdefault("busy", [])
        for i in itertools.count():
            began = time.time()
            await asyncio.sleep(0.1)
            if time.time() - began > 0.6:
                self.record["lags"].append([began, time.time()])
            if i % 30 == 0:
                busy.append(
                    [
                        began,
                        sum(
                            x
                            for core, x in enumerate(psutil.cpu_percent(percpu=True))
                            if core in cores
                        )
                        / len(cores),
                        float(open("/proc/pressure/io").read().split()[1][6:])
                        if os.path.exists("/proc/pressure/io")
                        else 0,
                    ]
                )

    async def set_secret(self, p):
        """The cluster's, or that of one program."""
        self.record["secrets"].append(
            entry := {
                "value": f"s{next(load.serial)}",
                "of": p and p.key,
                "from": time.time(),
                "to": 1e18,
            }
        )
        if (
            await self.cmd(
                "secret", "set", "S", entry["value"], *(["--program", p.name] if p else [])
            )
            is not None
        ):
            entry["to"] = time.time()

    async def backup(self):
        await self.rest(self.args.duration * random.uniform(0.4, 0.7))
        for _ in range(6):
            span = [time.time(), 1e18]
            done = await self.cmd(
                "backup",
                "create",
                f"file://{self.scratch}/backup",
                "--key-file",
                f"{self.scratch}/backup.key",
            )
            span[1] = time.time()
            if done is not None:
                self.record["backup"] = span
                return self.say(f"backup made in {span[1] - span[0]:.1f} s")
            await asyncio.sleep(5)

    async def restore(self):
        """Restores the backup to a cluster on embedded stores, once the original is down."""
        old, self.c = (
            self.c,
            lib.Cluster(
                name=f"mixed-{self.args.seed}-restored",
                env=self.c.env | {"DRIFTWOOD_DIR": f"{lib.WORK}/c-mixed-{self.args.seed}-restored"},
            ),
        )
        with self.c:
            restored = self.record["restored"] = {
                "from": time.time(),
                "held": {},
                "released": {},
                "turns": {},
            }
            if (
                await self.cmd(
                    "backup",
                    "restore",
                    f"file://{self.scratch}/backup",
                    "--key-file",
                    f"{self.scratch}/backup.key",
                )
                is None
            ):
                return
            views = {view["name"]: view for view in await self.api("GET", "programs")}
            # The backup may have caught a quota of no turns.
            for app in {view["app"] for view in views.values()}:
                await self.cmd("quota", "set", app, "--turns", "unlimited")
            for phase in ("held", "released"):
                await asyncio.sleep(8)
                for p in self.steady:
                    if p.name in views:
                        p.urls = [
                            url.replace("ws://", "http://")
                            for url in views[p.name]["urls"].values()
                        ]
                        restored[phase][p.key] = await p.dump(keep=False)
                if phase == "held":
                    for p in self.returners:
                        restored["turns"][p.key] = await self.api(
                            "GET", p.path + "/turns?limit=20000", timeout=40
                        )
                    restored["released_at"] = time.time()
                    await self.cmd("release", "--all")
                    for p in self.steady[:8]:
                        await wire.http(
                            "POST",
                            p.at("op"),
                            json.dumps(load.tool(id=f"restored-{p.name}", ms=0)).encode(),
                        )
        self.c = old

    async def sweep(self):
        """Removes every program. Then only modules and their machine code may be left."""
        for app in APPS:
            await self.cmd("stop", "--app", app, may_fail=True)
            await self.cmd("rm", "--app", app, may_fail=True)
        await self.cmd("key", "rotate")  # Objects are counted only if there are several keys.
        for _ in range(20):
            await asyncio.sleep(5)
            keys = json.loads(await self.cmd("key", "list", "--json"))["keys"]
            files = [
                f"{path}/{name}"
                for node in self.c.nodes("executor")
                for path, _, names in os.walk(node["dir"] + "/cache")
                for name in names
            ]
            layers = [file for file in files if "/programs%2F" in file]
            if (objects := sum(key["objects"] or 0 for key in keys)) <= 4 + 24 * sum(
                app in self.args.releases for app in ("python", "typescript")
            ) and not layers:
                return self.count("keys retired", keys[0]["id"] - 1)
        self.broken(
            "11b",
            f"100 s after all programs were removed: {objects} objects, files {layers[:5]}, programs {await self.api('GET', 'programs?urls=false')}",
        )

    async def main(self):
        self.servers, storm, n = servers.Servers(), faults.Faults(self), self.args.programs
        await self.servers.start()
        await storm.prepare()
        self.record["secrets"].append({"value": "s", "of": None, "from": 0, "to": time.time()})
        await self.cmd(
            "secret",
            "set",
            "S",
            "s",
            *[w for app in APPS for w in ("--app", app)],
            "--host",
            "127.0.0.1",
        )
        for app in ("kid", "named", "brief", "few", "metered", "past", "main"):
            assert await self.deploy(app), self.record["commands"][-1]
        await self.cmd("quota", "set", "few", "--programs", 3)
        for i in range(n):
            while not (
                view := await self.cmd(
                    "start",
                    "main",
                    "--name",
                    f"p{i}",
                    "--json",
                    *["--env", "FILES="] * (i % 3 == 2),
                    *["--env", "LARGE=1"] * (i % 8 == 4),
                    may_fail=True,
                )
            ):
                await asyncio.sleep(1)
            self.steady.append(
                load.Program(self, f"p{i}", json.loads(view), steady=True, app="main")
            )
        for p in self.steady[::3]:
            await self.set_secret(p)
        work = [load.sleeper(self, p) for p in self.steady[n // 2 :]] + [
            load.parent(self, p) for p in self.steady[: n // 2 : 3]
        ]
        for i, p in enumerate(self.steady[: n // 2]):
            work += [load.talker(self, p, True)] + (
                [load.talker(self, p, False)] if i % 2 else [load.visitor(self, p)]
            )
        await self.steady[1].op({"kind": "cron"})
        work += [
            load.racer(self, "named/a"),
            load.racer(self, "named/b é"),
            load.forker(self),
            load.forker(self),
            load.rescuer(self),
            load.leaver(self),
            load.brief(self),
            load.brief(self),
            load.copier(self, self.steady[2]),
            load.copier(self, self.steady[-1]),
            load.crowder(self),
            load.upgrader(self),
            load.operator(self),
            load.operator(self),
            self.backup(),
        ]
        if self.args.only_new:
            for w in work:
                w.close()
            work = [load.operator(self), load.operator(self), self.backup()]
        work += await back.prepare(self)
        self.spawn(self.watch_lag())
        tasks = [
            self.spawn(w)
            for w in work + [load.sheep(self, f"sheep{i}") for i in range(self.args.herd)]
        ]
        self.say(f"{n} programs are up")
        raging = self.spawn(asyncio.sleep(0) if self.args.no_faults else storm.storm())
        await asyncio.sleep(self.args.duration)
        self.is_on = False
        await raging
        _, late = await asyncio.wait(tasks, timeout=90)
        for task in late:
            self.broken("8a", f"{task.get_coro().__name__} still waits 90 s after the last fault")
            task.cancel()
        await self.cmd(
            "rm", "--state", "failed", "--app", "main", "-l", "kind=frail", may_fail=True
        )  # Those whose removal met an outage.
        if not await self.green(60):
            self.broken("10d", f"not green 60 s after the users have left: {self.problems}")
        if not self.args.no_faults and self.args.seed % 2 == 0:
            await asyncio.gather(*[storm.one("wipe", name, 0) for name in storm.names("executor")])
        self.record["ended"] = time.time()

        async def last(p):
            for name, want in p.facts.get("files", {}).items():
                if (record := await p.surely({"kind": "file", "arg": name})) and record["res"][
                    "sum"
                ] != want:
                    self.broken("Db", f"{p.name} has lost the {name} that cp wrote")
            await p.dump()

        await asyncio.gather(*[last(p) for p in self.steady + self.herd], back.finish(self))
        self.record["left"] = await self.api("GET", "programs?urls=false")
        self.record["audit"] = []
        while page := await self.api(
            "GET",
            f"audit?after={self.record['audit'][-1]['serial'] if self.record['audit'] else 0}",
        ):
            self.record["audit"] += page
        await self.sweep()
        await self.cmd("down")
        if "backup" in self.record and not self.args.no_restore:
            await self.restore()

    def save(self, path):
        self.record["arrivals"], self.record["resumes"] = (
            self.servers.arrivals,
            self.servers.resumes,
        )
        self.record["answers"] = [
            {"op": a.op, "sums": a.sums, "cancels": a.cancels, "cuts": a.cuts}
            for a in self.servers.answers.values()
        ]
        json.dump(self.record, open(path, "w"))


def main():
    parser = argparse.ArgumentParser()
    parser.add_argument("seed", type=int)
    parser.add_argument("--duration", type=int, default=240)
    parser.add_argument("--programs", type=int, default=24)
    parser.add_argument(
        "--skip", default="", help="roles and deeds to leave out, such as outage,flip"
    )
    parser.add_argument("--no-cache", default="executor-3", help="executors with --cache-gib 0")
    parser.add_argument(
        "--longest", type=float, default=9, help="seconds that every other round may last"
    )
    parser.add_argument(
        "--only",
        default="",
        help="roles to draw from, in place of all, such as anchor,executor,executor",
    )
    parser.add_argument(
        "--snipe", action="store_true", help="aim each fault at a command that is under way"
    )
    parser.add_argument(
        "--aim",
        default="upgrade,upgrade,rewind,rewind,rewind,fork,cp,migrate,stop,rm,rotate-url,start,key,release,quota",
        help="the commands for --snipe, besides rollback",
    )
    parser.add_argument(
        "--herd",
        type=int,
        default=0,
        help="more long sleepers, whose alarms are for the same moments",
    )
    parser.add_argument(
        "--small",
        default="executor-0",
        help="this, and any of journal-0, metadata-0 and store-0: nodes whose disks get filled",
    )
    parser.add_argument(
        "--embedded", action="store_true", help="embedded stores and one controller"
    )
    parser.add_argument(
        "--back", type=int, default=3, help="programs that are rewound again and again"
    )
    parser.add_argument(
        "--releases",
        default="go",
        help="apps that are rolled out and back: any of go,python,typescript",
    )
    parser.add_argument(
        "--no-quotas", dest="quotas", action="store_false", help="leave out the metered app"
    )
    parser.add_argument(
        "--overload", action="store_true", help="one core for each executor, and waves of computing"
    )
    parser.add_argument(
        "--strict",
        action="store_true",
        help="every app has a strict journal, not a third of the revisions",
    )
    parser.add_argument(
        "--power-cuts",
        action="store_true",
        help="each node has a disk that loses what was not synced",
    )
    parser.add_argument(
        "--only-new",
        action="store_true",
        help="of the load in load.py, only the operators and the backup",
    )
    parser.add_argument(
        "--defaults", action="store_true", help="do not hurry sleep, checkpoints and scrubbing"
    )
    parser.add_argument(
        "--no-restore",
        action="store_true",
        help="leave the backup unchecked, which saves minutes with Python or TypeScript",
    )
    parser.add_argument("--no-faults", action="store_true")
    args = parser.parse_args()
    scratch = f"{lib.WORK}/mixed-{args.seed}"
    if not os.environ.get("STORM_ISOLATED"):
        shutil.rmtree(scratch, ignore_errors=True)
        subprocess.run(["cp", "-r", "--no-preserve=mode", f"{HERE}/_guest", scratch], check=True)
        open(f"{scratch}/driftwood.toml", "w").write('name = "guest"\nmodule = "guest.wasm"\n')
        subprocess.run(
            [lib.BIN, "build", scratch],
            check=True,
            env={**os.environ, "XDG_CACHE_HOME": f"{lib.WORK}/cache"},
        )
        open(f"{scratch}/backup.key", "wb").write(os.urandom(32))
    lib.isolate()
    random.seed(args.seed)
    env = {
        "DRIFTWOOD_SLEEP_AFTER_MS": "1500",
        "DRIFTWOOD_STORE_ONLY_AFTER_MS": "2500",
        "DRIFTWOOD_CHECKPOINT_AFTER_MS": str(random.choice([4000, 15000, 180000])),
        "DRIFTWOOD_STORE_SCRUB_PAUSE_MS": "20000",
    }
    with (faults.ClusterOnDisks if args.power_cuts else lib.Cluster)(
        *["--replicated"] * (not args.embedded),
        "--executors",
        "4",
        "--anchors",
        "3",
        name=f"mixed-{args.seed}",
        env={} if args.defaults else env,
    ) as cluster:
        run = Run(args, cluster, scratch)
        try:
            asyncio.run(run.main())
        finally:
            run.save(f"{scratch}/record.json")
            for node in cluster.info()["nodes"]:
                if faults.Faults(run).alive(node["name"]):
                    cluster.resume(node["name"])
            cluster.dw("down", check=False)
            subprocess.run(
                ["umount", "-l", *[cluster.node(name)["dir"] for name in args.small.split(",")]]
            )
            for folder in ("backup", "python", "typescript"):
                shutil.rmtree(f"{scratch}/{folder}", ignore_errors=True)
    sys.exit(check.main(f"{scratch}/record.json", f"{cluster.dir}-logs"))


main()
