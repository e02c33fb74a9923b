"""What explains a figure: who used the CPU, what the nodes complained of, and a loss's timeline."""

import os
import re
import statistics
import time
from collections import Counter
from pathlib import Path
from typing import Any

from namespaces import ROLES, Cluster

TICKS_PER_S = os.sysconf("SC_CLK_TCK")


class CpuMeter:
    """Adds up the CPU time of each role, over the `with` blocks that it is used in."""

    def __init__(self, cluster: Cluster) -> None:
        self.cluster, self.seconds = cluster, 0.0
        self.ticks: Counter[str] = Counter()

    def _read(self) -> Counter[str]:
        roles = {node.pid: ROLES[name[0]] for name, node in self.cluster.nodes.items()}
        ticks: Counter[str] = Counter()
        for process in Path("/proc").glob("[0-9]*"):
            try:
                fields = (process / "stat").read_text().rsplit(") ", 1)[1].split()
            except OSError:
                continue  # It has ended, and its time is now its parent's.
            role = roles.get(int(fields[3]), "rig")
            is_worker = role == "executor" and int(process.name) not in roles
            ticks["worker" if is_worker else role] += sum(map(int, fields[11:15]))
        return ticks

    def __enter__(self) -> None:
        self.ticks.subtract(self._read())
        self.seconds -= time.time()

    def __exit__(self, *_: object) -> None:
        self.seconds += time.time()
        self.ticks.update(self._read())

    def cores(self) -> str:
        return self._shares(TICKS_PER_S * self.seconds)

    def ms_for_each(self, count: int) -> str:
        return self._shares(TICKS_PER_S * count / 1000)

    def _shares(self, unit: float) -> str:
        shares = (f"{role} {ticks / unit:.1f}" for role, ticks in self.ticks.most_common(5))
        return f"{self.ticks.total() / unit:.1f} ({', '.join(shares)})"


def count_threads() -> int:
    """Of the whole machine. No more can be started than `kernel.pid_max`."""
    return int(Path("/proc/loadavg").read_text().split()[3].split("/")[1])


def timeline(events: list[Any], lost_at: float, victims: set[str]) -> str:
    """The milliseconds from a loss to each step of its failovers, by the new leader's events."""
    steps: dict[str, list[int]] = {"elected": [], "evicted": [], "sealed": [], "live": []}
    for event in events:
        if event["text"].startswith("leads in term"):
            steps["elected"].append(event["at_ms"])
        if failover := event["failover"]:
            began = failover["last_heard_at_ms"]
            steps["evicted"].append(began + failover["detected_ms"])
            steps["sealed"] += [began + failover["sealed_ms"]] if failover["sealed_ms"] else []
            live = (it for it in failover["recovered"] if it["name"] in victims)
            steps["live"] += (began + it["running_ms"] for it in live)
    spans = (
        f"{step} {statistics.median(times) - lost_at * 1e3:.0f}/{max(times) - lost_at * 1e3:.0f}"
        for step, times in steps.items()
        if times
    )
    return f"{len(steps['evicted'])} evictions; median/last: {', '.join(spans)}"


def complaints(work: Path, level: str, most: int) -> list[str]:
    """The commonest lines of that level in the nodes' logs, whatever their numbers."""
    lines: Counter[str] = Counter()
    for log in work.glob("*.log"):
        found = re.findall(rf"{level} (?:\S+{{.*?}}: )?\S+ (.*)", log.read_text(errors="replace"))
        lines.update(re.sub(r"\b\w*\d[\w.]*", "N", it)[:150] for it in found)
    return [f"{count} {level}: {line}" for line, count in lines.most_common(most)]
