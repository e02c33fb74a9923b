"""One run: a cluster with its users, cut into phases, each of which becomes a row of the report."""

import shutil
import statistics
import time
from dataclasses import asdict, dataclass, field
from pathlib import Path
from typing import Any

from namespaces import say

from .cluster import Cluster
from .figures import Figures, Record
from .generator import Generator

SAMPLE_EVERY_S = 1
# How long users get to finish after the last phase.
SETTLE_S = 40
SPARE_MEMORY_MIN = 0.05

HEADING = (
    f"{'':>16} offered   good  since refused hung up unsent tokens/s    p50    p99  503 in silence"
    "  load | each executor's load, busy %, programs | others' busy %, generator's lag"
)


@dataclass
class Phase:
    label: str
    group: str
    since: float
    until: float
    # Means over the phase, by executor. Loads also have "cluster", and busy shares "shared".
    loads: dict[str, float]
    busy: dict[str, float]
    # At its end.
    programs: dict[str, int]
    problems: list[str]
    # In GB: the cluster's files, which are in memory, and the least that the machine had left.
    files_gb: float
    available_gb: float


@dataclass
class Run:
    cluster: Cluster
    generator: Generator
    phases: list[Phase] = field(default_factory=list)
    rates: dict[str, float] = field(default_factory=dict)

    def offer(self, group: str, per_second: float) -> None:
        self.rates[group] = per_second
        self.generator.offer(group, per_second)

    def phase(self, label: str, seconds: float, group: str = "main") -> Phase:
        since, before, samples, available = time.time(), _ticks(), [], _memory_gb("MemAvailable")
        while (left := since + seconds - time.time()) > 0:
            time.sleep(min(left, SAMPLE_EVERY_S))
            samples.append(self.cluster.loads())
            available = min(available, _memory_gb("MemAvailable"))
        until, after = time.time(), _ticks()

        def busy(cores: list[int]) -> float:
            idle, whole = (sum(after[it][n] - before[it][n] for it in cores) for n in (0, 1))
            return 1 - idle / whole

        names = sorted({name for it in samples for name in it})
        loads = {name: statistics.mean(it[name] for it in samples if name in it) for name in names}
        cores = self.cluster.cores | {"shared": self.cluster.shared}
        shares = {name: busy(its) for name, its in cores.items()}
        programs, problems = self.cluster.programs_by_executor(), self.cluster.problems()
        files = shutil.disk_usage(self.cluster.folder).used / 1e9
        it = Phase(label, group, since, until, loads, shares, programs, problems, files, available)
        self.phases.append(it)
        say(
            f"{label}: load {loads.get('cluster', 0):.2f}; {files:.1f} GB of files;"
            f" {available:.0f} GB available; {'; '.join(problems)[:400] or 'green'}"
        )
        return it

    def has_lacked_memory(self) -> bool:
        """Whether the machine was nearly full. The kernel then holds up every process on it."""
        least = min(it.available_gb for it in self.phases)
        return least < SPARE_MEMORY_MIN * _memory_gb("MemTotal")

    def finish(self) -> Record:
        for group in self.rates:
            self.generator.offer(group, 0)
        self.generator.settle(SETTLE_S)
        return self.generator.record()

    def rows(self, record: Record) -> list[dict[str, Any]]:
        """Prints them too."""
        rows = []
        print(HEADING)
        for it in self.phases:
            figures = record.figures(it.group, it.since, it.until)
            print(_line(it, figures))
            rows.append(asdict(it) | asdict(figures))
        return rows


def _line(phase: Phase, it: Figures) -> str:
    executors = ", ".join(
        f"{phase.loads.get(name, 0):.2f} {100 * phase.busy[name]:.0f} {count}"
        for name, count in phase.programs.items()
    )
    return (
        f"{phase.label:>16} {it.offered:7.1f} {it.good:6.1f} {it.good_since_asked:6.1f}"
        f" {it.refused:7.1f} {it.hung_up:7.1f} {it.unsent:6.1f} {it.tokens:8.0f}"
        f" {it.p50_ms:6.0f} {it.p99_ms:6.0f} {it.slowest_refusal_s:7.1f} {it.longest_silence_s:7.1f}"
        f" {phase.loads.get('cluster', 0):5.2f} | {executors}"
        f" | {100 * phase.busy['shared']:.0f}, {it.generator_lag_ms:.0f} ms"
    )


def _ticks() -> dict[int, tuple[int, int]]:
    """Each core's idle time, and all its time."""
    rows = [it.split() for it in Path("/proc/stat").read_text().splitlines()[1:]]
    ticks = {int(it[0][3:]): list(map(int, it[1:9])) for it in rows if it[0].startswith("cpu")}
    return {core: (it[3] + it[4], sum(it)) for core, it in ticks.items()}


def _memory_gb(name: str) -> float:
    lines = Path("/proc/meminfo").read_text().splitlines()
    return next(int(it.split()[1]) for it in lines if it.startswith(f"{name}:")) * 1024 / 1e9
