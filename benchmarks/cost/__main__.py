"""Plays a workload without its faults, and prints what one event costs between each two moments of the run.

    python3 -m benchmarks.cost workloads/tool-loop-dense.json 100 280 [LATER_S]... [--native] [FLAG OF driftwood-lab run]...

A cluster has replicated stores. Begin once first checkpoints are stored, and cover the three minutes between two.
For 0.3.0, add `--driftwood ITS_BINARY --module ITS_HARNESS.wasm`.

  cpu       µs an event: all nodes, and then each part. `worker.other` is mostly captures
  wake-ups  how often each part's threads got a core, an event
  disk      bytes written, an event, as the kernel charges them to each role, and as this machine's disks count them
  bytes     an event, by executors' own count: `fed` to standbys, `held` on holders' disks, to the `journal`, as a `checkpoint`,
            and to standbys in other zones (`cross_zone`, with `--zones N`)
  ms        events' added delay, p50/p99: in the window's median second, and over the whole run
  pss       MB at the end
"""

import argparse
import json
import os
import subprocess
import sys
import time
from collections.abc import Mapping
from itertools import pairwise
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Any

from .counters import Counters, Reading, children

READ_EVERY_S = 5
SHOWN_LOG_CHARACTERS = 1500

Report = dict[str, Any]


def play(
    arguments: argparse.Namespace, flags: list[str], folder: Path
) -> tuple[Report, list[Reading]]:
    """Returns the lab's report, and the counters at each moment."""
    command = [
        arguments.binaries / "driftwood-lab",
        "run",
        arguments.workload,
        "--json",
        "--no-faults",
        *flags,
    ]
    command += [
        "--duration",
        str(arguments.until_s[-1] + 1),
        "--native" if arguments.native else "--replicated",
    ]
    report, log = folder / "report", folder / "log"
    with report.open("w") as stdout, log.open("w") as stderr:
        lab = subprocess.Popen(
            command,
            env=os.environ | {"DRIFTWOOD_LAB_DIR": str(folder)},
            stdout=stdout,
            stderr=stderr,
        )
    try:
        while "the clock is running" not in log.read_text():
            if lab.poll() is not None:
                sys.exit(log.read_text()[-SHOWN_LOG_CHARACTERS:])
            time.sleep(0.1)
        began = time.time()
        natives = [("native", pid) for pid in children(lab.pid)]
        metrics = [it["metrics"] for it in nodes(folder) if it["role"] == "executor" and it.get("metrics")]
        processes = [(it["role"], it["pid"]) for it in nodes(folder)]
        counters = Counters(natives if arguments.native else processes, metrics)
        if not counters.nodes:
            sys.exit(f"no cluster is in {folder}: that lab does not know DRIFTWOOD_LAB_DIR")
        first = read_until(counters, began + arguments.from_s)
        meanwhile = subprocess.Popen(arguments.meanwhile, shell=True)
        later = [read_until(counters, began + it) for it in arguments.until_s]
        meanwhile.wait()
        lab.wait()
    finally:
        lab.terminate()
        lab.wait()
    if not report.read_text():
        sys.exit(log.read_text()[-SHOWN_LOG_CHARACTERS:])
    return json.loads(report.read_text()), [first, *later]


def nodes(folder: Path) -> list[dict[str, Any]]:
    listings = (json.loads(file.read_text()) for file in folder.glob("*/cluster.json"))
    return [node for listing in listings for node in listing["nodes"]]


def read_until(counters: Counters, unix_s: float) -> Reading:
    while unix_s - time.time() > 2 * READ_EVERY_S:
        time.sleep(READ_EVERY_S)
        counters.read()
    time.sleep(max(0, unix_s - time.time()))
    return counters.read()


def events_by(report: Report, unix_s: float) -> float:
    at_s, pairs = unix_s - report["began_unix_s"], list(pairwise(report["samples"]))
    before, after = next((pair for pair in pairs if pair[1]["at_s"] >= at_s), pairs[-1])
    share = (at_s - before["at_s"]) / (after["at_s"] - before["at_s"])
    return float(before["events"] + (after["events"] - before["events"]) * share)


def breakdown(parts: Mapping[str, float], digits: int = 0) -> str:
    shown = (
        f"{name} {value:.{digits}f}"
        for name, value in sorted(parts.items())
        if round(value, digits)
    )
    return f"{sum(parts.values()):.{digits}f} = {', '.join(shown)}"


def show(report: Report, first: Reading, last: Reading) -> None:
    events = events_by(report, last.unix_s) - events_by(report, first.unix_s)
    from_s, until_s = (it.unix_s - report["began_unix_s"] for it in (first, last))

    def per_event(
        before: Mapping[str, float], after: Mapping[str, float], scale: float = 1
    ) -> dict[str, float]:
        return {part: (after[part] - before.get(part, 0)) * scale / events for part in after}

    def median_second(key: str) -> float:
        values = sorted(it[key] for it in report["timeline"] if from_s <= it["at_s"] < until_s)
        return float(values[len(values) // 2])

    settled = f"at {report['settled']['from_s']:.0f} s" if report["settled"] else "NEVER"
    verdict = (
        "ok"
        if report["passed"]
        else f"FAILED {report['violations'][:1]} {report['unfinished']}"[:300]
    )
    whole = report["delay"]["event"]
    print(
        f"{report['workload']} {report['target']}: {verdict}, {events / (until_s - from_s):.0f} events/s,",
        f"settled {settled}, {report['steal_percent']:.0f}% stolen",
    )
    print("cpu", breakdown(per_event(first.cpu_s, last.cpu_s, 1e6)))
    print("wake-ups", breakdown(per_event(first.wake_ups, last.wake_ups), digits=2))
    print("disk", breakdown(per_event(first.written_bytes, last.written_bytes)), end="; ")
    print(f"devices {(last.device_bytes - first.device_bytes) / events:.0f}")
    metered = per_event(first.metered_bytes, last.metered_bytes)
    print("bytes", ", ".join(f"{name} {value:.0f}" for name, value in sorted(metered.items())))
    print(
        f"ms {median_second('p50_ms'):.1f}/{median_second('p99_ms'):.1f},",
        f"whole run {whole['p50_ms']:.1f}/{whole['p99_ms']:.1f}",
    )
    print(
        "pss", breakdown({role: mb for role, mb in report["final_pss_mb"].items() if role != "lab"})
    )


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("workload", type=Path)
    parser.add_argument("from_s", type=int)
    parser.add_argument("until_s", type=int, nargs="+")
    parser.add_argument(
        "--native", action="store_true", help="run the harnesses as plain processes"
    )
    parser.add_argument(
        "--binaries", type=Path, default="target/release", help="a build later than 0.3.0"
    )
    parser.add_argument(
        "--dir", type=Path, default="target/lab", help="where the cluster lives, on a real disk"
    )
    parser.add_argument(
        "--meanwhile", default="true", help="a command to start with the window, such as perf"
    )
    arguments, flags = parser.parse_known_args()
    arguments.dir.mkdir(parents=True, exist_ok=True)
    with TemporaryDirectory(dir=arguments.dir.resolve()) as folder:
        report, readings = play(arguments, flags, Path(folder))
    for first, last in pairwise(readings):
        show(report, first, last)
    sys.exit(not report["passed"])


if __name__ == "__main__":
    main()
