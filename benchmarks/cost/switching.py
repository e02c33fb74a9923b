"""Switches one running cluster between settings, and prints a line for each.

    python3 -m benchmarks.cost.switching WORKLOAD FROM_S SECONDS:SETTING,... ... -- [FLAG OF driftwood-lab run]...

A setting is NAME=NUMBER, from `crates/switches.rs`, or `chain=N` to bind each executor's workers to N cores. The first
holds from the start. Each window leaves out its first second. Columns: µs an event in all, and in guests, executors' I/O,
anchors and the journal; idle cores; p50/p99 of the median second; the mean ms from the anchor's read until the output is
back there; the mean commit; entries a second; MB a second to the store.
"""

import json
import os
import re
import subprocess
import sys
import tempfile
import time
from collections import Counter
from pathlib import Path
from urllib.request import urlopen

from .__main__ import events_by, nodes
from .counters import Counters, descendants

NAMES = ["pace", "cohorts", "gap", "window", "streaming", "batch", "rests", "gathers"]
CORES = sorted(os.sched_getaffinity(0))
split = sys.argv.index("--")
workload, from_s, *windows = sys.argv[1:split]
windows = [(int(it.partition(":")[0]), it.partition(":")[2]) for it in windows]
os.makedirs("target/lab", exist_ok=True)
keep = tempfile.TemporaryDirectory(dir=Path(os.environ.get("LAB_DIR", "target/lab")).resolve())
folder = Path(keep.name)


def apply(setting):
    values = dict(it.split("=") for it in setting.split(",") if it)
    (folder / "switches").write_text(" ".join(values.get(it, "0") for it in NAMES))
    return int(values.get("chain", 0))


def bind(count):
    for number, node in enumerate(it for it in nodes(folder) if it["role"] == "executor"):
        own = CORES[number * count : (number + 1) * count]
        for at, pid in enumerate(descendants(node["pid"])):
            os.sched_setaffinity(pid, [own[at % count]] if count else CORES)


def read():
    sums = Counter()
    for node in nodes(folder):
        if node["role"] in ("executor", "anchor") and node.get("metrics"):
            for name, value in re.findall(r"(?m)^driftwood_(\w+)\S* (\S+)", urlopen(f"{node['metrics']}/metrics").read().decode()):
                sums[name] += float(value)
    rows = [line.split() for line in open("/proc/stat") if line.split()[0] in {f"cpu{it}" for it in CORES}]
    sums["idle"] = sum(int(it[4]) + int(it[5]) for it in rows) / len(CORES)
    return counters.read(), sums


apply(windows[0][1])
duration = int(from_s) + sum(it[0] for it in windows) + 1
binaries = os.environ.get("BINARIES", "target/release")
command = [f"{binaries}/driftwood-lab", "run", workload, "--json", "--no-faults", "--replicated", "--duration", str(duration), *sys.argv[split + 1 :]]
env = os.environ | {"DRIFTWOOD_LAB_DIR": str(folder), "DRIFTWOOD_SWITCHES": str(folder / "switches")}
lab = subprocess.Popen(command, env=env, stdout=open(folder / "report", "w"), stderr=open(folder / "log", "w"))
try:
    while "the clock is running" not in (folder / "log").read_text():
        if lab.poll() is not None:
            sys.exit((folder / "log").read_text()[-600:])
        time.sleep(0.1)
    at, bound, readings = time.time() + int(from_s), 0, []
    counters = Counters([(it["role"], it["pid"]) for it in nodes(folder)])
    for seconds, setting in windows:
        time.sleep(max(0, at - time.time()))
        if apply(setting) != bound:
            bind(bound := apply(setting))
        time.sleep(1)
        first = read()
        at += seconds
        time.sleep(max(0, at - 0.15 - time.time()))
        readings.append((setting, first, read()))
    lab.wait()
finally:
    lab.terminate()
    lab.wait()
report = json.loads((folder / "report").read_text())
for setting, (a, x), (b, y) in readings:
    events, seconds, d = events_by(report, b.unix_s) - events_by(report, a.unix_s), b.unix_s - a.unix_s, y - x
    us = {part: (b.cpu_s[part] - a.cpu_s.get(part, 0)) * 1e6 / events for part in b.cpu_s}
    journal = sum(value for part, value in us.items() if "journal" in part or "bookie" in part)
    began = a.unix_s - report["began_unix_s"]
    inside = [it for it in report["timeline"] if began - 0.5 <= it["at_s"] < began + seconds - 0.5]
    p50, p99 = (sorted(it[key] for it in inside)[len(inside) // 2] for key in ("p50_ms", "p99_ms"))
    entries = d["executor_journal_entries_total"]
    print(
        f"{setting} {sum(us.values()):.0f}={us['worker.guest']:.0f},{us['executor.io']:.0f},{us['anchor']:.0f},{journal:.0f}",
        f"{d['idle'] / seconds:.0f}% {p50:.1f}/{p99:.0f}",
        f"{1e3 * d['anchor_added_delay_seconds_sum'] / max(1, d['anchor_added_delay_seconds_count']):.1f}",
        f"{1e3 * d['executor_commit_seconds_total'] / entries:.1f} {entries / seconds:.0f} {d['executor_checkpoint_bytes_total'] / seconds / 1e6:.0f}",
    )
early = [f"{it['p50_ms']:.0f}" for it in report["timeline"][:60:3]]
print("ok" if report["passed"] else "FAILED", f"steal {report['steal_percent']:.0f} lab {report['lab']['cpu_us_per_event']:.0f} late {report['lab_lateness']['p50_ms']:.1f}/{report['lab_lateness']['p99_ms']:.1f} p50s", *early)
