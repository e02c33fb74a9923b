"""What explains a figure: who used the CPU, what the nodes complained of, and a loss's timeline."""

import os
import re
import statistics
import time
from collections import Counter
from pathlib import Path
from typing import Any

from namespaces import ROLES, Cluster

TICK_NS = 10**9 // os.sysconf("SC_CLK_TCK")


class CpuMeter:
    """Adds up the CPU time of each role, over the `with` blocks that it is used in."""

    def __init__(self, cluster: Cluster) -> None:
        self.cluster, self.seconds = cluster, 0.0
        self.used_ns: Counter[str] = Counter()

    def _read(self) -> Counter[str]:
        roles = {node.pid: ROLES[name[0]] for name, node in self.cluster.nodes.items()}
        used_ns: Counter[str] = Counter()
        for process in Path("/proc").glob("[0-9]*"):
            try:
                fields = (process / "stat").read_text().rsplit(") ", 1)[1].split()
                # Its own clock, as `clock_getcpuclockid` names it. Most workers use under a tick.
                own_ns = time.clock_gettime_ns(~int(process.name) << 3 | 2)
            except OSError:
                continue  # It has ended, and its time is now its parent's.
            role = roles.get(int(fields[3]), "rig")
            is_worker = role == "executor" and int(process.name) not in roles
            childrens_ns = (int(fields[13]) + int(fields[14])) * TICK_NS
            used_ns["worker" if is_worker else role] += own_ns + childrens_ns
        return used_ns

    def __enter__(self) -> None:
        self.used_ns.subtract(self._read())
        self.seconds -= time.time()

    def __exit__(self, *_: object) -> None:
        self.seconds += time.time()
        self.used_ns.update(self._read())

    def cores(self) -> str:
        return self._shares(1e9 * self.seconds)

    def ms_for_each(self, count: int) -> str:
        return self._shares(1e6 * count)

    def _shares(self, unit: float) -> str:
        shares = (f"{role} {used_ns / unit:.1f}" for role, used_ns in self.used_ns.most_common(5))
        return f"{self.used_ns.total() / unit:.1f} ({', '.join(shares)})"


def count_threads() -> int:
    """Of the whole machine. No more can be started than `kernel.pid_max`."""
    return int(Path("/proc/loadavg").read_text().split()[3].split("/")[1])


def timeline(events: list[Any], lost_at: float, victims: set[str]) -> str:
    """The milliseconds from a loss to each step of its failovers, by the new leader's events."""
    names = ["elected", "evicted", "sealed", "committed", "live"]
    steps: dict[str, list[int]] = {name: [] for name in names}
    for event in events:
        if event["text"].startswith("leads in term"):
            steps["elected"].append(event["at_ms"])
        if failover := event["failover"]:
            began = failover["last_heard_at_ms"]
            steps["evicted"].append(began + failover["detected_ms"])
            for step in "sealed", "committed":
                steps[step] += [began + failover[f"{step}_ms"]] if failover[f"{step}_ms"] else []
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
