#!/usr/bin/env python3
"""Adds a surge to a steady load, and shows what the cluster does before, during and after it.

    surge.py CLUSTER_CORES LAB_CORES STEADY_PROGRAMS SURGE_PROGRAMS SURGE_SECONDS

There are two executors, so that the controller has somewhere to send an evicted one's programs.
"""

import json
import subprocess
import sys
import tempfile
import time
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
DRIFTWOOD, LAB = ROOT / "target/release/driftwood", ROOT / "target/release/driftwood-lab"
SCRATCH = ROOT / "target/lab"
CALM_S, RECOVERY_S, SAMPLES = 10, 45, 20
EVENTS_PER_PROGRAM_S = 200
cluster_cores, lab_cores, steady_programs, surge_programs, surge_s = sys.argv[1:]


def driftwood(*arguments, check=True):
    command = ["taskset", "-c", cluster_cores, DRIFTWOOD, "--dir", directory, *arguments]
    return subprocess.run(command, capture_output=True, text=True, check=check)


def play(app, programs, seconds):
    command = ["taskset", "-c", lab_cores, "env", f"DRIFTWOOD_TOKEN={cluster['token']}", LAB, "run"]
    command += [ROOT / "workloads/one-executor.json", "--json", "--api", cluster["api"]]
    command += ["--app", app, "--programs", programs, "--heap-mb", "2", "--duration", str(seconds)]
    report = tempfile.TemporaryFile("w+")
    lab = subprocess.Popen(command, stdout=report, stderr=subprocess.PIPE, text=True)
    said = ""
    for line in lab.stderr:
        if "the clock is running" in line:
            return lab, report
        said += line
    sys.exit(f"{said}the {app} load did not start")


def finish(lab, report):
    complaint = lab.communicate()[1]
    report.seek(0)
    return json.loads(report.read() or sys.exit(complaint))


def resident_mb(role):
    pids = [node["pid"] for node in cluster["nodes"] if node["role"] == role]
    return sum(int(Path(f"/proc/{pid}/statm").read_text().split()[1]) for pid in pids) // 256


def sample():
    """Tries to start a program, which ends at once for lack of its settings."""
    start = driftwood("start", "steady", "--name", f"probe-{time.time_ns()}", check=False)
    verdict = start.stderr.partition("\n")[0] if start.returncode == 1 else "started"
    return time.time(), resident_mb("executor"), resident_mb("anchor"), verdict


def main():
    steady_s = CALM_S + int(surge_s) + RECOVERY_S
    steady = play("steady", steady_programs, steady_s)
    time.sleep(CALM_S)
    samples = [sample()]
    surge = play("surge", surge_programs, surge_s)
    while steady[0].poll() is None:
        samples.append(sample())
        time.sleep(steady_s / SAMPLES)
    steady, surge = finish(*steady), finish(*surge)

    timeline = {second["at_s"]: second for second in steady["timeline"]}
    began_s = surge["began_unix_s"] - steady["began_unix_s"]
    asked, delivered = int(surge_programs) * EVENTS_PER_PROGRAM_S, surge["events_per_s"]
    print(f"surge from {began_s:.0f} s: {asked} events/s asked for, {delivered:.0f} delivered")
    print("second, steady p50 and p99 in ms, executors' and anchor's MB, a new start")
    for unix_s, *rest in samples:
        at_s = int(unix_s - steady["began_unix_s"]) - 1
        if second := timeline.get(at_s):
            print(at_s, f"{second['p50_ms']:.1f} {second['p99_ms']:.0f}", *rest)
    print(f"failovers: {len(steady['failovers'])}; passed: {steady['passed'] and surge['passed']}")
    for violation in (steady["violations"] + surge["violations"])[:5]:
        print(violation)


SCRATCH.mkdir(exist_ok=True)
with tempfile.TemporaryDirectory(dir=SCRATCH) as directory:
    try:
        driftwood("up", "-d", "--replicated", "--executors", "2", "--racks", "2", "--anchors", "1")
        cluster = json.loads(Path(directory, "cluster.json").read_text())
        main()
    finally:
        driftwood("down")
