#!/usr/bin/env python3
"""Plays a workload, and prints what checkpoints cost: pauses, bytes stored, and disk over time.

    checkpoints.py ARGUMENTS OF driftwood-lab run
"""

import json
import os
import re
import shutil
import subprocess
import sys
import tempfile
import time
from datetime import datetime
from pathlib import Path

TARGET = Path(__file__).resolve().parent.parent / "target"
SETTINGS = {"DRIFTWOOD_LAB_KEEP": "1", "DRIFTWOOD_LOG": "info,driftwood_executor=debug"}
ROLES = ["store", "journal", "executor", "metadata"]
SAMPLE_EVERY_S = 10


def disk_mb(cluster, role):
    du = subprocess.run(["du", "-scm", *cluster.glob(f"{role}-*")], capture_output=True, text=True)
    return int(du.stdout.splitlines()[-1].split()[0])


def play(arguments):
    """Returns the lab's report, the cluster's folder, and each role's disk use as time went by."""
    clusters = lambda: set((TARGET / "lab").glob("cluster-*"))
    earlier, samples = clusters(), []
    command = [TARGET / "release/driftwood-lab", "run", "--json", *arguments]
    with tempfile.TemporaryFile("w+") as report:
        lab = subprocess.Popen(command, stdout=report, env=os.environ | SETTINGS)
        time.sleep(SAMPLE_EVERY_S)
        (cluster,) = clusters() - earlier
        while lab.poll() is None:
            samples.append((time.time(), [disk_mb(cluster, role) for role in ROLES]))
            time.sleep(SAMPLE_EVERY_S)
        if lab.returncode != 0:
            sys.exit(f"the run failed; its logs are in {cluster}")
        report.seek(0)
        return json.load(report), cluster, samples


def logged(cluster, field):
    """When the executors logged each value of `field`, and the value."""
    lines = "".join(log.read_text() for log in cluster.glob("logs/executor-*.log"))
    found = re.findall(rf"^(\S+) .* {field}=(\d+)", lines, re.MULTILINE)
    return [(datetime.fromisoformat(at).timestamp(), int(value)) for at, value in found]


def main():
    report, cluster, samples = play(sys.argv[1:])
    began, seconds = report["began_unix_s"], report["duration_s"]
    pauses = sorted(us / 1000 for at, us in logged(cluster, "pause_us") if 0 <= at - began <= seconds)
    stored = [(at - began, kb / 1000) for at, kb in logged(cluster, "stored_kb")]
    shutil.rmtree(cluster)

    print(f"{report['events']} events, {report['cpu_us_per_event']:.0f} µs each")
    print("delay, ms:", report["delay_outside_faults"]["event"])
    p50, p99 = (pauses[len(pauses) * percent // 100] for percent in [50, 99])
    print(f"{len(pauses)} pauses: p50 {p50:.1f} ms, p99 {p99:.1f}, worst {pauses[-1]:.1f}")
    for label, since in [("while the clock ran", 0), ("with the first heaps", float("-inf"))]:
        mb = sum(mb for at, mb in stored if since <= at <= seconds)
        print(f"stored {label}: {mb / report['programs'] / seconds * 60:.1f} MB a harness-minute")
    print("the most disk in each fifth of the run, MB:", *ROLES)
    for fifth in range(5):
        rows = [row for at, row in samples if (at - began) * 5 // seconds == fifth]
        print(" ", *map(max, zip(*rows)))
    for failover in report["failovers"]:
        print(f"at {failover['at_s']:.0f} s, live after {failover['live_ms']} ms")


main()
