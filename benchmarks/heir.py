#!/usr/bin/env python3
"""Measures users' worst stall when one busy executor inherits all the agents of another.

    taskset -c 0-13 benchmarks/heir.py target/release/driftwood [FLAG OF driftwood-lab run]...

Two executors each run 45 agents on the official SDKs, in three languages (`workloads/full-heir.json`).
The heir has the last eight cores to itself, and its own agents keep about half of them busy. The other
executor is then frozen. The lab checks every event, prompt and effect.
"""

import argparse
import json
import os
import signal
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from typing import Any

from namespaces import until

ROOT = Path(__file__).resolve().parent.parent
VICTIM, HEIR = "executor-0", "executor-1"
BUSY_WINDOW_S = 5
FOLLOW_S = 5
WAITS_SHOWN = 4
# Every user opens a conversation in the first moment, and those turns are let in a few at a time.
OPENING_MS = 5000


class Cluster:
    def __init__(self, binary: Path, folder: Path) -> None:
        self.binary, self.folder = binary, folder

    def run(self, *arguments: str) -> str:
        env = os.environ | {"DRIFTWOOD_DIR": str(self.folder)}
        return subprocess.check_output([self.binary, *arguments], env=env, text=True)

    def listing(self) -> Any:
        return json.loads((self.folder / "cluster.json").read_text())

    def signal(self, name: str, number: int) -> None:
        os.killpg(next(it["pid"] for it in self.listing()["nodes"] if it["name"] == name), number)

    def start(self, heirs_cores: list[int], other_cores: list[int]) -> None:
        """An executor counts its cores as it starts, so the heir is started again on its own."""
        os.sched_setaffinity(0, other_cores)
        self.run("up", "--detach", "--executors", "2", "--racks", "2", "--anchors", "1")
        self.signal(HEIR, signal.SIGKILL)
        until(lambda: json.loads(self.run("status", "--json"))["executors_up"] == 1, 10)
        os.sched_setaffinity(0, heirs_cores)
        self.run("up", "--detach", "--only", HEIR)
        os.sched_setaffinity(0, other_cores)


def idle_s(cores: list[int]) -> float:
    rows = (line.split() for line in Path("/proc/stat").read_text().splitlines())
    names = {f"cpu{it}" for it in cores}
    return sum(int(row[4]) + int(row[5]) for row in rows if row[0] in names) / os.sysconf("SC_CLK_TCK")


def show_failover(cluster: Cluster) -> None:
    failover = [it["failover"] for it in json.loads(cluster.run("events", "--json")) if it["failover"]][-1]
    apps = {it["name"]: it["app"] for it in json.loads(cluster.run("ps", "--json"))}
    steps = (f"{step} {failover[f'{step}_ms']}" for step in ("detected", "sealed", "committed"))
    print(f"{failover['programs']} victims; ms: {', '.join(steps)}")
    for app in sorted(set(apps.values())):
        its = [it for it in failover["recovered"] if apps[it["name"]] == app]
        times = {step: [it["recovery"][f"{step}_us"] / 1e3 for it in its] for step in ("load", "replay")}
        times["live"] = [it["running_ms"] for it in its]
        spans = (f"{step} {statistics.median(ms):.0f}/{max(ms):.0f}" for step, ms in times.items() if ms)
        print(f"  {len(its)} of {app}, median/worst ms: {', '.join(spans)}")


def play(cluster: Cluster, args: argparse.Namespace, flags: list[str], cores: list[int]) -> bool:
    log, listing = cluster.folder / "lab.log", cluster.listing()
    command = [f"{cluster.binary}-lab", "run", f"{ROOT}/workloads/full-heir.json", "--api", listing["api"]]
    with log.open("w") as stderr:
        lab = subprocess.Popen(
            [*command, "--json", "--coarse-timer", *flags],
            env=os.environ | {"DRIFTWOOD_TOKEN": listing["token"]},
            stdout=subprocess.PIPE,
            stderr=stderr,
        )
    try:
        until(lambda: "the clock is running" in log.read_text() or lab.poll() is not None, 600)
        if lab.poll() is not None:
            sys.exit(log.read_text())
        time.sleep(max(0, args.calm - BUSY_WINDOW_S))
        idle_before = idle_s(cores)
        time.sleep(BUSY_WINDOW_S)
        busy = 1 - (idle_s(cores) - idle_before) / BUSY_WINDOW_S / len(cores)
        owners = {it["name"]: it["executor"] for it in json.loads(cluster.run("ps", "--json"))}
        lost_at = time.time()
        cluster.signal(VICTIM, signal.SIGSTOP)
        time.sleep(FOLLOW_S)
        cluster.signal(VICTIM, signal.SIGKILL)
        show_failover(cluster)
        lab.send_signal(signal.SIGUSR1)
        report = json.loads(lab.communicate()[0])
    finally:
        lab.kill()
    lost_ms = (lost_at - report["began_unix_s"]) * 1e3
    long_waits = [it for it in report["long_waits"] if it[1] > OPENING_MS]
    waits = [(due_ms + ms > lost_ms, ms) for _, due_ms, ms, _ in long_waits]
    before, after = (max((ms for is_after, ms in waits if is_after == it), default=0) for it in (False, True))
    for harness, due_ms, ms, kind in sorted(long_waits, key=lambda it: -it[2])[:WAITS_SHOWN]:
        print(f"  {ms} ms from {(due_ms - lost_ms) / 1e3:+.1f} s, for {kind}, first on {owners[f'lab-{harness}']}")
    verdict = "ok" if report["passed"] else f"THE LAB'S CHECKS FAILED: {report['violations'][:1]}"
    print(f"worst stall {after:.0f} ms, and {before:.0f} before the loss; the heir was {busy:.0%} busy; {verdict}")
    return bool(report["passed"])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("binary", type=lambda it: Path(it).resolve(), help="the lab must be beside it")
    parser.add_argument("--heir-cores", type=int, default=8)
    parser.add_argument("--calm", type=float, default=40, help="seconds before the loss")
    parser.add_argument("--dir", type=Path, help="the cluster's; a second run there compiles nothing")
    args, flags = parser.parse_known_args()
    cores = sorted(os.sched_getaffinity(0))
    others, heirs = cores[: -args.heir_cores], cores[-args.heir_cores :]
    if not others:
        sys.exit("error: the heir would have every core; allow more, or lower --heir-cores")
    with tempfile.TemporaryDirectory(prefix="heir-") as temporary:
        cluster = Cluster(args.binary, (args.dir or Path(temporary)).resolve())
        try:
            cluster.start(heirs, others)
            has_passed = play(cluster, args, flags, heirs)
        finally:
            cluster.run("down")
    sys.exit(not has_passed)


if __name__ == "__main__":
    main()
