#!/usr/bin/env python3
"""Plays a workload, and prints what checkpoints do to the disk that they share with the journal.

    disks.py ARGUMENTS OF driftwood-lab run

The first lines have the whole run's delay, and each role's CPU and writes for an event once the run has settled.
Then comes a line for every ten seconds:

  p99    added delay in ms: that of the median second, and of the worst
  sync   p99 in ms of a 4 KB write and sync, made from here. If it rises with the delay, the disk is to blame
  wake   p99 in ms of how late a sleep ends here. If that does, the cores are
  w, r   MB/s that the whole disk wrote and read
  dirty  the most MB that the page cache had yet to write
"""

import json
import os
import statistics
import subprocess
import sys
import tempfile
import threading
import time
from collections import Counter
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any

TARGET = Path(__file__).resolve().parent.parent / "target"
ROW_S = 10
SECTOR_BYTES = 512
PROBE_GAP_S = 0.02


@dataclass
class Sample:
    at: float
    read_bytes: int
    written_bytes: int
    dirty_mb: int
    written_by_role: Counter[str]


class Probe(threading.Thread):
    """Times `work` over and over."""

    def __init__(self, work: Callable[[], object], expected_s: float = 0) -> None:
        super().__init__(daemon=True)
        self.work, self.expected_s = work, expected_s
        self.times: list[tuple[float, float]] = []
        self.start()

    def run(self) -> None:
        while True:
            began = time.time()
            self.work()
            self.times.append((began, time.time() - began - self.expected_s))
            time.sleep(PROBE_GAP_S)

    def p99_ms(self, start: float, end: float) -> float:
        times = sorted(took for at, took in self.times if start <= at < end)
        return 1000 * times[len(times) * 99 // 100] if times else 0


def written_by_role(folder: str) -> Counter[str]:
    """What the nodes with their files in `folder` have written, less what they deleted in time."""
    written: Counter[str] = Counter()
    for process in Path("/proc").glob("[0-9]*"):
        try:
            role = Path(os.readlink(process / "fd/2")).relative_to(folder).stem.split("-")[0]
            io = dict(line.split(": ") for line in (process / "io").read_text().splitlines())
        except (OSError, ValueError):
            continue
        written[role] += int(io["write_bytes"]) - int(io["cancelled_write_bytes"])
    return written


def sample(folder: str) -> Sample:
    device = os.stat(folder).st_dev
    counts = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat").read_text().split()
    dirty_kb = int(Path("/proc/meminfo").read_text().split("Dirty:")[1].split()[0])
    read, written = int(counts[2]) * SECTOR_BYTES, int(counts[6]) * SECTOR_BYTES
    return Sample(time.time(), read, written, dirty_kb // 1000, written_by_role(folder))


def play(folder: str) -> tuple[Any, list[Sample]]:
    command = [str(TARGET / "release/driftwood-lab"), "run", "--json", *sys.argv[1:]]
    samples = []
    with tempfile.TemporaryFile("w+") as report:
        lab = subprocess.Popen(command, stdout=report, env=os.environ | {"DRIFTWOOD_LAB_DIR": folder})
        while lab.poll() is None:
            samples.append(sample(folder))
            time.sleep(1)
        if lab.returncode not in (0, 1):
            sys.exit(lab.returncode)
        report.seek(0)
        return json.load(report), samples


def summary(report: Any, samples: list[Sample]) -> Iterator[str]:
    delay, began, settled = report["delay"]["event"], report["began_unix_s"], report["settled"]
    peak_gb = report["roles"]["executor"]["peak_private_mb"] / 1000
    yield (
        f"{'passed' if report['passed'] else 'FAILED'}: p50 {delay['p50_ms']:.1f} p99 {delay['p99_ms']:.1f}"
        f" max {delay['max_ms']:.0f} ms, {report['cpu_us_per_event']:.0f} us an event, peak {peak_gb:.1f} GB,"
        f" PSS {report['final_pss_mb']['executor'] / 1000:.1f} GB, steal {report['steal_percent']:.0f}%"
    )
    for fault in report["faults"]:
        yield f"{fault['do']} took {fault['took_s']:.1f} s, stall {fault['victim_stall_ms']:.0f} ms"
    if not settled:
        return
    calm = [it for it in samples if settled["from_s"] <= it.at - began <= report["duration_s"]]
    if len(calm) > 1:
        events = report["events_per_s"] * (calm[-1].at - calm[0].at)
        written = calm[-1].written_by_role - calm[0].written_by_role
        yield f"settled at {settled['from_s']:.0f} s; us/KB an event: " + ", ".join(
            f"{role} {cost['cpu_us_per_event']:.0f}/{written[role] / events / 1000:.1f}"
            for role, cost in settled["roles"].items()
        )


def rows(report: Any, samples: list[Sample], sync: Probe, wake: Probe) -> Iterator[str]:
    yield "s p99 sync wake w r dirty"
    for second in range(0, int(report["duration_s"]), ROW_S):
        start = report["began_unix_s"] + second
        within = [it for it in samples if start <= it.at <= start + ROW_S]
        delays = [it["p99_ms"] for it in report["timeline"][second : second + ROW_S]]
        if len(within) < 2 or not delays:
            continue
        first, last = within[0], within[-1]
        scale = 1e6 * (last.at - first.at)
        yield (
            f"{second} {statistics.median(delays):.0f}/{max(delays):.0f}"
            f" {sync.p99_ms(start, start + ROW_S):.0f} {wake.p99_ms(start, start + ROW_S):.0f}"
            f" {(last.written_bytes - first.written_bytes) / scale:.0f}"
            f" {(last.read_bytes - first.read_bytes) / scale:.0f} {max(it.dirty_mb for it in within)}"
        )


def main() -> None:
    (TARGET / "lab").mkdir(exist_ok=True)
    with tempfile.TemporaryDirectory(dir=TARGET / "lab") as folder:
        file = os.open(f"{folder}/probe", os.O_CREAT | os.O_WRONLY | os.O_DSYNC)
        sync = Probe(lambda: os.pwrite(file, bytes(4096), 0))
        wake = Probe(lambda: time.sleep(PROBE_GAP_S), PROBE_GAP_S)
        report, samples = play(folder)
    print(*summary(report, samples), *rows(report, samples, sync, wake), sep="\n")
    sys.exit(not report["passed"])


if __name__ == "__main__":
    if len(sys.argv) < 2:
        sys.exit(__doc__)
    main()
