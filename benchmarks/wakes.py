#!/usr/bin/env python3
"""Measures how long a sleeping program takes to answer, from its executor's disk or the store.

    sudo benchmarks/wakes.py . disk
    sudo benchmarks/wakes.py . store --heap-mb 1000 --programs 2 --mbit 10000

It needs what stall.py does. The lab's harnesses sleep between turns, and the figure is how late the
first token of each turn is. Nodes keep their files in memory, so no disk's own latency is counted.

    disk    a sleeper stays with its executor
    store   a sleeper is soon left to the store nodes, and wakes on an executor that has nothing of it
    s3      the same with an S3 server, whose requests are counted
"""

import argparse
import json
import os
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import counted_s3
from namespaces import ISOLATE, OUTSIDE, Cluster, Topology, say, until


def topology_for(args: argparse.Namespace) -> Topology:
    topology = Topology(
        counts={"m": 3, "j": 3, "s": 0 if args.source == "s3" else 3, "c": 1, "a": 1, "e": 3},
        racks=3,
        mbit={"e": args.mbit, "s": args.mbit},
        flags={"e": f"--memory-mib {max(4096, 16 * args.heap_mb)}"},
        env={"DRIFTWOOD_SLEEP_AFTER_MS": "1000"},
    )
    if args.source != "disk":
        topology.env["DRIFTWOOD_STORE_ONLY_AFTER_MS"] = "1000"
        topology.flags["e"] += " --cache-gib 0"
    if args.source == "s3":
        topology.env |= counted_s3.ENV
    return topology


def measure(args: argparse.Namespace, checkout: Path, work: Path) -> None:
    build = ["go", "tool", "wasm-build", "../../crates/lab/harness", "-o", f"{work}/harness.wasm"]
    subprocess.run(build, cwd=checkout / "sdk/go", check=True)
    workload = json.loads((checkout / "workloads/idle.json").read_text()) | {
        "programs": args.programs,
        "heap_mb": [args.heap_mb] * 2,
        "think_ms": [1000 * args.think, 1500 * args.think],
        "duration_s": args.duration,
    }
    (work / "workload.json").write_text(json.dumps(workload))
    cluster = Cluster(checkout / "target/release/driftwood", work, topology_for(args))
    if args.source == "s3":
        s3 = counted_s3.CountedS3(checkout / ".deps/driftwood-s3", cluster.data / "s3")
    if not until(cluster.is_up, 120):
        sys.exit("error: the cluster did not come up")

    line = f"""{cluster.binary}-lab run {work}/workload.json --api {cluster.api()} --json
               --module {work}/harness.wasm --bind {OUTSIDE} --no-faults --coarse-timer"""
    began = time.time()
    with open(work / "lab.log", "w") as log:
        lab = subprocess.run(line.split(), env=cluster.env, stdout=subprocess.PIPE, stderr=log)
    (work / "lab.json").write_bytes(lab.stdout)
    if lab.returncode:
        sys.exit(f"error: the lab failed; see lab.log and lab.json in {work}")
    wakes = json.loads(lab.stdout)["delay"]["wake"]
    if args.source == "s3":
        say(f"requests in {time.time() - began:.0f} s: {dict(s3.take_counts())}")
    say("{count} wakes, in ms: p50 {p50_ms}, p99 {p99_ms}, worst {max_ms}".format(**wakes))


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add = parser.add_argument
    add("checkout", type=lambda it: Path(os.path.abspath(it)))
    add("source", choices=["disk", "store", "s3"])
    add("--programs", type=int, default=12)
    add("--heap-mb", type=int, default=100)
    add("--think", type=int, default=10, metavar="SECONDS", help="between turns, at least")
    add("--duration", type=int, default=120, metavar="SECONDS")
    add("--mbit", type=int, default=0, help="executors' and store nodes' links; 0 for no limit")
    args = parser.parse_args()
    if os.getpid() != 1:
        os.execvp(ISOLATE[0], [*ISOLATE, sys.executable, *sys.argv])
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    work = Path(tempfile.mkdtemp(prefix="wakes-"))
    say(f"logs are in {work}")
    measure(args, args.checkout, work)


if __name__ == "__main__":
    main()
