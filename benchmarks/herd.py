#!/usr/bin/env python3
"""Has a fleet's worth of sessions dial three metadata nodes at once, under TLS, and then kills the one that leads.

    cargo build --release -p driftwood-zookeeper --example herd
    benchmarks/herd.py target/release/driftwood target/release/examples/herd

Each metadata node gets a quarter of the cores, and the clients get the rest.
"""

import argparse
import os
import statistics
import subprocess
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path

HOSTS = ["127.0.72.1", "127.0.72.2", "127.0.72.3"]
SERVERS = ",".join(f"{host}:2181" for host in HOSTS)
SESSIONS_EACH = 3


def describe(what: str, began: float, outputs: list[Path], limit_s: float) -> None:
    """Waits until nine in ten questions of a second have been answered at once, and says how long others took."""
    sessions, took = len(outputs) * SESSIONS_EACH, list[float]()
    while time.time() < began + limit_s:
        time.sleep(1)
        answers = [[float(it) for it in line.split()] for path in outputs for line in path.read_text().splitlines()]
        took = [length for at, length in answers if at > began]
        quick = sum(at > max(began + 2, time.time() - 2) and length < 0.1 for at, length in answers)
        if quick >= 2 * 0.9 * sessions:
            longest = sorted(took)[-sessions:]
            print(f"{what}: the median session waited {statistics.median(longest):.1f} s, the last {longest[-1]:.1f} s")
            return
    print(f"{what}: NOT CALM after {limit_s:.0f} s, in which {len(took)} questions were answered")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("driftwood", type=Path)
    parser.add_argument("herd", type=Path)
    parser.add_argument("--nodes", type=int, default=360)
    parser.add_argument("--limit", type=float, default=30, metavar="SECONDS")
    parser.add_argument("--heap-mib", help="for the metadata nodes")
    args = parser.parse_args()
    cores = sorted(os.sched_getaffinity(0))
    share = len(cores) // 4
    with ExitStack() as stack:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory()))

        def start(name: str, own: list[int], *command: object) -> subprocess.Popen[bytes]:
            with (folder / f"{name}.log").open("w") as log:
                words = ["taskset", "-c", ",".join(map(str, own)), *map(str, command)]
                process = stack.enter_context(subprocess.Popen(words, stdout=log, stderr=log))
            stack.callback(process.kill)
            return process

        def start_client(name: str) -> Path:
            start(name, cores[3 * share :], args.herd, SERVERS, folder / "pki" / HOSTS[0], SESSIONS_EACH)
            return folder / f"{name}.log"

        certs = [args.driftwood, "certs", folder / "pki", "--role", "metadata,executor", *HOSTS]
        subprocess.run(certs, check=True, capture_output=True)
        servers = {}
        for index, host in enumerate(HOSTS):
            flags = ["--name", f"m{index}", "--dir", folder / host, "--listen", f"{host}:2181", "--peers", SERVERS]
            flags += ["--heap-mib", args.heap_mib] if args.heap_mib else []
            command = [args.driftwood, "--certs", folder / "pki" / host, "node", "metadata", *flags]
            servers[host] = start(host, cores[index * share :][:share], *command)
        describe("the first node", time.time(), [start_client("first")], args.limit)
        began = time.time()
        outputs = [start_client(str(index)) for index in range(args.nodes)]
        describe("all at once", began, outputs, args.limit)
        leader = next(host for host in HOSTS if "- LEADING" in (folder / f"{host}.log").read_text())
        servers[leader].kill()
        describe("after the leader's loss", time.time(), outputs, args.limit)


main()
