#!/usr/bin/env python3
"""Sets many alarms for one minute, and checks that each fires once, never early, and how late.

    benchmarks/alarms.py . --programs 200 --alarms 100000 --faults

It starts a replicated cluster on this machine. With --faults, an executor is killed after 10 s and
another after 45 s, and all programs are upgraded from 20 s on. It needs `make build`, Go and a JDK.
"""

import argparse
import json
import os
import signal
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from urllib.parse import quote
from urllib.request import urlopen

SPAN_MS = 60_000


def measure(args: argparse.Namespace, work: Path) -> list[list[tuple[int, int]]]:
    """For each program: when each alarm was due, and when it fired."""

    def driftwood(*words: str) -> str:
        line = [f"{args.checkout}/target/release/driftwood", "--dir", f"{work}/cluster", *words]
        return subprocess.check_output(line, text=True)

    def deploy(version: int) -> None:
        manifest = f"name = 'probe'\nmodule = 'probe.wasm'\nenv.VERSION = '{version}'"
        (work / "driftwood.toml").write_text(manifest)
        driftwood("deploy", str(work))

    def start(index: int) -> str:
        program = json.loads(driftwood("start", "probe", "--name", f"p{index}", "--json"))
        return "http" + program["urls"]["anchor-0"].removeprefix("ws")

    def set_alarms(index: int) -> None:
        step_ms = SPAN_MS // each
        command = f"alarms {each} {first_ms + index * step_ms // args.programs} {step_ms}"
        with urlopen(f"{urls[index]}obey?do={quote(command)}") as answer:
            if b"error" in (text := answer.read()):
                raise RuntimeError(text)

    def sleep_until(after_s: float) -> None:
        time.sleep(max(0, first_ms / 1000 + after_s - time.time()))

    def kill(name: str) -> None:
        nodes = json.loads((work / "cluster/cluster.json").read_text())["nodes"]
        os.kill(next(it["pid"] for it in nodes if it["name"] == name), signal.SIGKILL)

    def rings(index: int) -> list[tuple[int, int]]:
        lines = [line.split() for line in driftwood("logs", f"p{index}").splitlines()]
        return [(int(it[1]), int(it[2])) for it in lines if it[0] == "rang"]

    build = ["go", "tool", "wasm-build", "../../crates/lab/probe", "-o", f"{work}/probe.wasm"]
    subprocess.run(build, cwd=args.checkout / "sdk/go", check=True)
    each, indexes = args.alarms // args.programs, range(args.programs)
    try:
        driftwood("up", "--detach", "--replicated", "--executors", "5")
        deploy(1)
        with ThreadPoolExecutor(16) as pool:
            urls = list(pool.map(start, indexes))
            deploy(2)
            first_ms = int(1000 * (time.time() + args.lead))
            list(pool.map(set_alarms, indexes))
            if (left_s := first_ms / 1000 - time.time()) < 0:
                sys.exit("error: setting the alarms took too long; raise --lead")
            print(f"set {each * args.programs} alarms in {args.lead - left_s:.1f} s")
            if args.faults:
                sleep_until(10)
                kill("executor-0")
                sleep_until(20)
                print(driftwood("upgrade", "--app", "probe"), end="")
                sleep_until(45)
                kill("executor-1")
            sleep_until(SPAN_MS / 1000 + 5)
            return list(pool.map(rings, indexes))
    finally:
        driftwood("down")


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("checkout", type=lambda it: Path(it).resolve())
    parser.add_argument("--programs", type=int, default=200)
    parser.add_argument("--alarms", type=int, default=100_000)
    parser.add_argument("--lead", type=float, default=40, help="seconds until the first alarm")
    parser.add_argument("--faults", action="store_true")
    args = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="alarms-") as work:
        programs = measure(args, Path(work))
    each = args.alarms // args.programs
    wrong = sum(not len(rings) == len(dict(rings)) == each for rings in programs)
    late = sorted(fired - due for rings in programs for due, fired in rings)
    least, p50, p99, worst = (late[(len(late) - 1) * it // 100] for it in (0, 50, 99, 100))
    print(f"{len(late)} fired; programs that lost or repeated one: {wrong}")
    print(f"late by, in ms: least {least}, p50 {p50}, p99 {p99}, worst {worst}")
    sys.exit(wrong > 0 or least < 0)


if __name__ == "__main__":
    main()
