#!/usr/bin/env python3
"""Plays workloads in turn, several times over, and prints each one's median and worst figures.

    compare.py ROUNDS 'LABEL: ARGUMENTS OF driftwood-lab run'...

LAB in the environment is the path of another build's `driftwood-lab`.
"""

import json
import os
import statistics
import subprocess
import sys
from pathlib import Path

LAB = os.environ.get("LAB", Path(__file__).resolve().parent.parent / "target/release/driftwood-lab")


def play(arguments):
    run = subprocess.run([LAB, "run", "--json", *arguments.split()], capture_output=True, text=True)
    if run.returncode != 0:
        violations = json.loads(run.stdout or "{}").get("violations", "")
        sys.exit(f"{run.stderr}`driftwood-lab run {arguments}` failed. {violations}")
    report = json.loads(run.stdout)
    delay = report["delay_outside_faults"]
    figures = {"events/s": report["events_per_s"], "cpu_us": report["cpu_us_per_event"]}
    figures |= {role: cost["cpu_us_per_event"] for role, cost in report["roles"].items()}
    figures |= {name: delay["event"][f"{name}_ms"] for name in ["p50", "p99", "p999"]}
    if report["journal_bytes_per_event"] is not None:
        figures["journal_bytes"] = report["journal_bytes_per_event"]
    figures["peak_rss_gb"] = sum(cost["peak_rss_mb"] for cost in report["roles"].values()) / 1000
    figures["worst_stall"] = report["worst_stall_ms"]
    for fault in report["faults"]:
        name = f"{fault['do']}@{fault['at_s']:.0f}"
        figures |= {name: fault["victim_stall_ms"], f"{name}_others": fault["bystander_stall_ms"]}
    if not report["faults"]:
        figures["burst_p99_ratio"] = burst_ratio(report["timeline"])
    waits = [kind for kind in ["first_token", "wake"] if delay[kind]["count"] > 0]
    return figures | {f"{kind}_p99": delay[kind]["p99_ms"] for kind in waits}


def burst_ratio(timeline):
    """The worst ten seconds' p99 over the whole run's, each as a median of seconds."""
    p99 = [second["p99_ms"] for second in timeline if second["count"] > 0]
    worst = max(statistics.median(p99[at : at + 10]) for at in range(max(1, len(p99) - 9)))
    return worst / statistics.median(p99)


def summary(name, runs):
    values = [run[name] for run in runs if name in run]
    worst = min(values) if name == "events/s" else max(values)
    digits = 2 if worst < 10 else 1 if worst < 1000 else 0
    return f"{name} {statistics.median(values):.{digits}f} ({worst:.{digits}f})"


def main():
    rounds, cases = int(sys.argv[1]), dict(case.split(": ") for case in sys.argv[2:])
    results = {label: [] for label in cases}
    for _ in range(rounds):
        for label, arguments in cases.items():
            results[label].append(play(arguments))
    for label, runs in results.items():
        print(f"{label}:", ", ".join(summary(name, runs) for name in runs[0]))


main()
