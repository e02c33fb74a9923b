"""Runs several modes side by side, each on cores of its own, and prints a line for each.

    cd benchmarks; sudo python3 -m overload.table FOLDER sweep:go:http:100 twice:python:ws:30

A run is a mode, an agent, a transport and a capacity, and then any more arguments. FOLDER gets the
figures and the output of each. Allow 20 MB of memory for each Go program, and 35 MB for Python.
"""

import json
import os
import subprocess
import sys
from pathlib import Path
from typing import Any

CORES_PER_EXECUTOR, SHARED_CORES = 4, 2
EXECUTORS = {"loss": 3, "join": 2}


def start(run: str, file: Path, cores: list[int]) -> subprocess.Popen[bytes]:
    """Takes the cores that it needs out of `cores`."""
    mode, agent, transport, capacity, *more = run.split(":")
    count = EXECUTORS.get(mode, 1) * (CORES_PER_EXECUTOR + SHARED_CORES)
    if count > len(cores):
        sys.exit(f"error: there are too few cores left for {run}")
    own = ",".join(str(cores.pop(0)) for _ in range(count))
    command = ["taskset", "--cpu-list", own, sys.executable, "-m", "overload", mode]
    command += ["--agent", agent, "--transport", transport, "--capacity", capacity]
    command += ["--executors", str(EXECUTORS.get(mode, 1)), "--out", str(file), *more]
    file.unlink(missing_ok=True)
    with file.with_suffix(".log").open("w") as log:
        return subprocess.Popen(command, stdout=log, stderr=subprocess.STDOUT)


def describe(figures: dict[str, Any]) -> str:
    """Each phase has the turns offered, good and refused, the p99 in ms, and the load."""
    rows = [
        f"{it['offered']:.0f} {it['good']:.1f} {it['refused']:.0f} {it['p99_ms']:.0f}"
        f" {it['loads'].get('cluster', 0):.2f}"
        for it in figures["rows"]
    ]
    summary = [f"{name} {it:.3g}" for name, it in figures.items() if isinstance(it, int | float)]
    least = min(it["available_gb"] for it in figures["rows"])
    return f"{'|'.join(rows)}\n{', '.join(summary)}; {least:.0f} GB left {figures['broken'] or ''}"


def main() -> None:
    if len(sys.argv) < 3:
        sys.exit(__doc__)
    folder, cores = Path(sys.argv[1]).resolve(), sorted(os.sched_getaffinity(0))
    folder.mkdir(parents=True, exist_ok=True)
    files = {run: folder / f"{'-'.join(run.split(':')[:3])}.json" for run in sys.argv[2:]}
    processes = [start(run, file, cores) for run, file in files.items()]
    codes = [it.wait() for it in processes]
    for file, code in zip(files.values(), codes, strict=True):
        print(file.stem, describe(json.loads(file.read_text())) if file.exists() else "")
        if code:
            print(file.with_suffix(".log").read_text().splitlines()[-1][:200])
    sys.exit(any(codes))


main()
