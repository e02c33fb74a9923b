#!/usr/bin/env python3
"""Runs a replicated cluster on this machine under faults, and judges every disk, memory and kind of znode in it.

All programs keep a history. One lab streams throughout. Others come and go, each with a new module and new programs. Nodes are killed, wiped
and paused, and executors with new names join and leave. The first node of each role is only ever paused, because
a restart would hide a leak. It exits with 1 if a promise is broken, or anything passes its bound or keeps growing.
`soak_bounds.py` has the bounds, and shortens two sets that would take hours to fill. 25 minutes are enough for a verdict.
"""

import argparse
import itertools
import json
import os
import random
import re
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

from soak_bounds import JAVA, SETTINGS, ZNODES, Bound, ZooKeeper, bound_of_node, verdict

ROOT = Path(__file__).resolve().parent.parent
SAMPLE_EVERY_S, FAULT_EVERY_S, VISIT_S = 5, 20, 45
# Counting a live heap takes a full collection.
HEAP_EVERY_S = 45
# The end of a run that has failed or been interrupted.
ABANDONED = 0


def family(pid):
    lists = []
    with suppress(OSError):
        lists = [path.read_text() for path in Path(f"/proc/{pid}/task").glob("*/children")]
    return [pid, *(it for child in " ".join(lists).split() for it in family(int(child)))]


def anonymous_mb(pid):
    with suppress(OSError):
        status = Path(f"/proc/{pid}/status").read_text()
        return sum(map(int, re.findall(r"Rss(?:Anon|Shmem):\s*(\d+)", status))) / 1000
    return 0


def send(node, what):
    for pid in family(node["pid"]):
        with suppress(ProcessLookupError):
            os.kill(pid, what)


def is_spared(node):
    return node["name"].endswith("-0") or node["role"] == "anchor"


def free_address():
    with socket.create_server(("127.0.0.1", 0)) as listener:
        return f"127.0.0.1:{listener.getsockname()[1]}"


class Soak:
    def __init__(self, args, directory):
        self.args, self.directory = args, directory
        self.end = time.time() + args.minutes * 60
        self.series, self.counts, self.failures = defaultdict(list), defaultdict(int), []
        self.bounds = {}

    def goes_on(self, after_s=0):
        time.sleep(max(0, min(after_s, self.end - time.time())))
        return time.time() < self.end

    def driftwood(self, *arguments):
        command = [self.args.binaries / "driftwood", "--dir", self.directory, *arguments]
        return subprocess.run(command, capture_output=True, text=True)

    def insist(self, *arguments):
        """A fault may have taken the controller away for a moment."""
        for _ in range(30):
            if (outcome := self.driftwood(*arguments)).returncode == 0:
                return
            time.sleep(1)
        raise RuntimeError(f"`driftwood {' '.join(arguments)}` failed: {outcome.stderr}")

    def cluster(self):
        return json.loads((self.directory / "cluster.json").read_text())

    def play(self, app, seconds, *flags):
        cluster = self.cluster()
        command = [self.args.binaries / "driftwood-lab", "run", self.args.workload, "--no-faults"]
        command += ["--api", ",".join(cluster["apis"]), "--app", app, "--duration", str(seconds), *flags]
        # History must expire within the first quarter, or the store could not level off.
        command += ["--history", f"{max(1, int(self.args.minutes / 8))}m"]
        environment = os.environ | {"DRIFTWOOD_TOKEN": cluster["token"]}
        log = self.directory / f"logs/{app}.txt"
        with log.open("w") as output:
            lab = subprocess.Popen(command, env=environment, stdout=output, stderr=output)
        while lab.poll() is None:
            time.sleep(1)
            if self.end == ABANDONED:
                lab.terminate()
        self.counts["labs"] += 1
        if lab.returncode == 1:
            self.failures.append(f"{app}: {log.read_text()[-500:]}")
            self.end = ABANDONED
        elif lab.returncode != 0:
            # A start may fail with its controller. That breaks no promise, but its programs must go.
            self.counts["labs that could not start"] += 1
            print(f"{app}: {log.read_text()[-300:]}", file=sys.stderr)
        return lab.returncode

    def stream(self):
        if self.play("steady", self.end - time.time()) > 1 and self.end != ABANDONED:
            raise RuntimeError("the steady lab did not run")

    def send_visitors(self):
        harness = ROOT / "target/lab/crates-lab-harness.wasm"
        for visit in itertools.count():
            if not self.goes_on(after_s=SAMPLE_EVERY_S if visit else FAULT_EVERY_S):
                return
            # A custom section called `x` makes it a module that the cluster has not seen.
            # They share one app, whose ten revisions are all there after ten visits.
            module, app = self.directory / "visitor.wasm", "visitor"
            module.write_bytes(harness.read_bytes() + b"\0\x0a\x01x" + visit.to_bytes(8, "little"))
            self.play(app, VISIT_S, "--module", module, "--seed", str(visit))
            for program in json.loads(self.driftwood("ps", "--json").stdout or "[]"):
                if program["app"] == app and not self.failures:
                    self.driftwood("stop", program["name"])
                    self.driftwood("rm", program["name"])

    def lend_executors(self):
        """Each is started as the first executor was, but for its name, disk and ports."""
        model = next(node for node in self.cluster()["nodes"] if node["name"] == "executor-0")
        read = lambda name: Path(f"/proc/{model['pid']}/{name}").read_text().rstrip("\0").split("\0")
        command, environment = read("cmdline"), dict(it.split("=", 1) for it in read("environ"))
        for name in map("lent-{}".format, itertools.count()):
            if not self.goes_on(after_s=FAULT_EVERY_S):
                return
            own = {"--name": name, "--dir": self.directory / name}
            own |= {"--listen": free_address(), "--metrics-listen": free_address()}
            arguments = [own.get(flag, word) for flag, word in zip(["", *command], command)]
            with (self.directory / "logs/lent.log").open("a") as log:
                executor = subprocess.Popen(arguments, env=environment, stdout=log, stderr=log)
            try:
                self.goes_on(after_s=2 * VISIT_S)
            finally:
                executor.terminate()
                executor.wait()
            self.insist("forget", name)
            shutil.rmtree(self.directory / name)
            self.counts["executors that came and went"] += 1

    def harm(self):
        draw = random.Random(self.args.seed)
        while self.goes_on(after_s=FAULT_EVERY_S):
            node = draw.choice(self.cluster()["nodes"])
            action = "pause" if is_spared(node) else draw.choice(["pause", "kill", "kill", "wipe"])
            print(f"{time.strftime('%T')} {action} {node['name']}", file=sys.stderr, flush=True)
            send(node, signal.SIGSTOP if action == "pause" else signal.SIGKILL)
            time.sleep(draw.uniform(0.5, 5))
            if action == "wipe":
                shutil.rmtree(node["dir"])
            if action == "pause":
                send(node, signal.SIGCONT)
            else:
                self.insist("up", "--detach", "--only", node["name"])
            self.counts["faults"] += 1

    def note(self, name, value, bound):
        self.series[name].append(value)
        self.bounds[name] = bound

    def sample(self):
        while self.goes_on(after_s=SAMPLE_EVERY_S):
            nodes = self.cluster()["nodes"]
            for node in nodes:
                own, *others = map(anonymous_mb, family(node["pid"]))
                du = subprocess.run(["du", "-sk", node["dir"]], capture_output=True, text=True).stdout
                figures = {"memory": own, "children's memory": sum(others), "disk": int(du.split()[0]) / 1000 if du else 0}
                for what, mb in figures.items():
                    self.note(f"{node['name']} {what}, MB", mb, bound_of_node(node["role"], what, not is_spared(node)))
            for node in filter(lambda it: it["role"] == "metadata", nodes):
                with suppress(OSError):
                    counts = ZooKeeper(node["ports"][0], self.directory / "certs/store-0").count_by_kind()
                    for kind, count in counts.items():
                        self.note(f"znodes in {kind}", count, ZNODES.get(kind, Bound()))
                    break

    def sample_heaps(self):
        while self.goes_on(after_s=HEAP_EVERY_S):
            for node in filter(lambda it: it["role"] in JAVA and is_spared(it), self.cluster()["nodes"]):
                with suppress(subprocess.SubprocessError, ValueError):
                    command = ["jcmd", str(node["pid"]), "GC.class_histogram"]
                    total = subprocess.run(command, capture_output=True, check=True, timeout=20).stdout.split()[-1]
                    self.note(f"{node['name']} live heap, MB", int(total) / 1e6, Bound())

    def run(self):
        def until_failure(job):
            try:
                job()
            except Exception as error:
                self.failures.append(f"{job.__name__}: {error!r}")
                self.end = ABANDONED

        jobs = [self.stream, self.send_visitors, self.lend_executors, self.harm, self.sample, self.sample_heaps]
        with ThreadPoolExecutor(len(jobs)) as pool:
            try:
                list(pool.map(until_failure, jobs))
            finally:
                self.end = ABANDONED


def judge(series, bounds, hours):
    """Prints the median of each quarter of the run, and returns what passed its bound or kept growing after the first."""
    wrong = []
    print(f"{'':38}{'quarter 1':>10}{2:8}{3:8}{4:8}  an hour    peak   bound")
    for name, values in sorted(series.items()):
        if len(values) < 4 or max(values) < 1:
            continue
        quarters, problem = verdict(name, values, bounds[name])
        wrong += [name] if problem else []
        cells, rise = "".join(f"{it:8.0f}" for it in quarters), (quarters[3] - quarters[1]) / (hours / 2)
        print(f"{name:40}{cells}{rise:+9.0f}{max(values):8.0f}{bounds[name].most:8.0f}  {problem}")
    return wrong


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--minutes", type=float, default=120)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--workload", type=Path, default=ROOT / "workloads/soak.json", help="what each lab plays")
    parser.add_argument("--binaries", type=lambda it: Path(it).absolute(), default=ROOT / "target/release")
    parser.add_argument("--samples", type=Path, metavar="FILE.json", help="write every sample here")
    args = parser.parse_args()
    os.environ.update(SETTINGS)
    (ROOT / "target/lab").mkdir(parents=True, exist_ok=True)
    soak = Soak(args, Path(tempfile.mkdtemp(prefix="soak-", dir=ROOT / "target/lab")))
    try:
        soak.insist("up", "--detach", "--replicated", "--executors", "4", "--racks", "4", "--anchors", "2")
        soak.run()
    finally:
        soak.driftwood("down")
    if args.samples:
        args.samples.write_text(json.dumps(soak.series))
    wrong = judge(soak.series, soak.bounds, args.minutes / 60)
    print(", ".join(f"{count} {what}" for what, count in soak.counts.items()))
    for name in ["znodes in /named/tombstones", "znodes in /driftwood/:receipts", "metadata-0 live heap, MB"]:
        if not any(soak.series[name]):
            soak.failures.append(f"not measured: {name}")
    if soak.failures:
        sys.exit("\n".join([*soak.failures, f"FAILED: the logs are in {soak.directory}"]))
    shutil.rmtree(soak.directory)
    if wrong:
        sys.exit(f"no promise broken, but {len(wrong)} figures are over their bounds or still growing")
    print("no promise broken, and everything has levelled off or is within its bound")


main()
