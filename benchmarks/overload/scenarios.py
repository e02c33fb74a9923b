"""What each mode does to a cluster. Each returns the figures that its aim is about."""

import argparse
import math
import time
from collections.abc import Callable
from dataclasses import dataclass, replace

from .figures import Record
from .run import Phase, Run

WARM_S = 4
QUIET_SHARE, FLOOD_SHARE = 0.15, 3.0
# After a spike, a second is normal if this share of its turns is good and their p99 is this low.
NORMAL_SHARE, NORMAL_P99_MS = 0.95, 250

Summary = Callable[[Record], dict[str, float]]


@dataclass
class Scenarios:
    run: Run
    args: argparse.Namespace

    def offer(self, share: float, group: str = "main") -> None:
        self.run.offer(group, share * self.args.capacity)

    def steps(self, label: str, seconds: int, step_s: int) -> list[Phase]:
        starts = range(0, seconds, step_s)
        ends = [min(it + step_s, seconds) for it in starts]
        return [self.run.phase(f"{label} {a}-{b}", b - a) for a, b in zip(starts, ends, strict=True)]

    def calm(self, share: float, seconds: int = 8) -> None:
        self.offer(share)
        self.run.phase("warming", WARM_S)
        self.run.phases.pop()
        self.run.phase("before", seconds)

    def sweep(self) -> Summary:
        """Steps up the load. The capacity is the best goodput."""
        phases = []
        for percent in self.args.percents:
            self.offer(percent / 100)
            phases.append(self.run.phase(f"{percent}%", self.args.seconds or 15))
        return lambda record: {
            "best_goodput": max(record.figures("main", it.since, it.until).good for it in phases)
        }

    def twice(self) -> Summary:
        """Offers twice the capacity, and at the end tries to start a program."""
        self.calm(0.7)
        self.offer(2)
        seconds = self.args.seconds or 300
        phases = self.steps("200%", seconds, max(5, seconds // 5))
        began = time.time()
        start_status, _ = self.run.cluster.call("programs", {"app": "main", "name": "late"})
        start_s = time.time() - began

        def summary(record: Record) -> dict[str, float]:
            it = record.figures("main", phases[0].since, phases[-1].until)
            return {
                "good_share_of_capacity": it.good / self.args.capacity,
                "since_asked": it.good_since_asked / self.args.capacity,
                "p99_ms": it.p99_ms,
                "slowest_refusal_s": it.slowest_refusal_s,
                "start_status": start_status,
                "start_s": start_s,
            }

        return summary

    def spike(self) -> Summary:
        """Triples a load of 70% for 15 s."""
        self.calm(0.7)
        self.offer(2.1)
        ended = self.run.phase("spike", 15).until
        self.offer(0.7)
        seconds = self.args.seconds or 40
        self.steps("after", seconds, 5)

        def is_normal(record: Record, second: int) -> bool:
            since = ended + second
            tries = [it for it in record.tries if since <= it.start < since + 1]
            is_prompt = record.figures("main", since, since + 1).p99_ms <= NORMAL_P99_MS
            return is_prompt and sum(it.is_good for it in tries) >= NORMAL_SHARE * len(tries)

        def summary(record: Record) -> dict[str, float]:
            back = max((it + 1 for it in range(seconds) if not is_normal(record, it)), default=0)
            return {"back_to_normal_s": back if back < seconds else math.inf}

        return summary

    def flood(self) -> Summary:
        """Has one app offer three times the capacity, beside one that needs 15% of it."""
        self.offer(QUIET_SHARE, "quiet")
        self.run.phase("quiet alone", 8, "quiet")
        self.offer(FLOOD_SHARE)
        flood = self.run.phase("flood", self.args.seconds or 30)
        self.run.phases.append(replace(flood, label="quiet beside it", group="quiet"))

        def summary(record: Record) -> dict[str, float]:
            it = record.figures("quiet", flood.since, flood.until)
            return {"quiet_p99_ms": it.p99_ms, "quiet_good_share": it.good / it.offered}

        return summary

    def loss(self) -> Summary:
        """Kills a third of the executors at 65% of the capacity, and later starts them empty."""
        cluster, seconds = self.run.cluster, self.args.seconds or 30
        lost = list(cluster.cores)[: len(cluster.cores) // 3]
        self.calm(0.65, 12)
        for name in lost:
            cluster.kill(name)
        without = self.steps("lost", seconds, 10)
        for name in lost:
            cluster.start(name, is_empty=True)
        back = self.steps("back", 40, 10)

        def summary(record: Record) -> dict[str, float]:
            # Turns that were under way began a few seconds earlier.
            it = record.figures("main", without[0].since - 5, without[-1].until)
            heirs = [name for name in cluster.cores if name not in lost]
            return {
                "longest_silence_s": it.longest_silence_s,
                "good_share": it.good / it.offered,
                "heirs_least_load_over_most": _evenness(without[-1].loads, heirs),
                "least_busy_over_most_30_s_after_return": _evenness(back[-1].busy, [*cluster.cores]),
            }

        return summary

    def join(self) -> Summary:
        """Starts the last executor, which has been off, under 70% of the capacity of all."""
        cluster = self.run.cluster
        self.calm(0.7)
        cluster.start(list(cluster.cores)[-1], is_empty=True)
        after = self.steps("joined", max(40, self.args.seconds or 0), 10)[3]

        def summary(record: Record) -> dict[str, float]:
            it = record.figures("main", after.since, after.until)
            return {
                "least_busy_over_most_after_30_s": _evenness(after.busy, list(cluster.cores)),
                "good_share": it.good / it.offered,
            }

        return summary


MODES = {
    it.__name__: it
    for it in (
        Scenarios.sweep,
        Scenarios.twice,
        Scenarios.spike,
        Scenarios.flood,
        Scenarios.loss,
        Scenarios.join,
    )
}


def _evenness(values: dict[str, float], names: list[str]) -> float:
    return min(values[it] for it in names) / max(values[it] for it in names)
