"""What the typical event and the slowest 1% waited, and for what."""

import math
import statistics
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator
from typing import Any

SLOW_MS = 250
# A machine counts as held up in a second of which its host took this share, in percent.
STOLEN = 20


def merge(seconds: Iterable[Any], key: str) -> Counter[int]:
    counts: Counter[int] = Counter()
    for second in seconds:
        for step, count in second.get(key, {}).items():
            counts[int(step)] += count
    return counts


def percentile_ms(counts: Counter[int], share: float) -> float:
    left = share * counts.total()
    for step in sorted(counts):
        if left <= counts[step]:
            return 2 ** ((step + left / counts[step]) / 8) / 1000
        left -= counts[step]
    return math.nan


def summary(counts: Counter[int]) -> str:
    mean = sum(2 ** ((step + 0.5) / 8) * count for step, count in counts.items()) / max(1, counts.total()) / 1000
    p50, p99, p999 = (percentile_ms(counts, it) for it in [0.5, 0.99, 0.999])
    return f"mean {mean:.1f}, p50 {p50:.1f}, p99 {p99:.1f}, p99.9 {p999:.0f}"


def describe_hops(run: Any, start: float, end: float) -> Iterator[str]:
    trips: dict[str, list[float]] = defaultdict(list)
    timed: dict[str, list[Any]] = defaultdict(list)
    for line in (it for it in run.hops if start <= it["at"] <= end):
        for peer, ms in line["rtt_ms"].items():
            trips[peer].append(ms)
        timed[line["host"]] += [line["delay_us"]] if line["delay_us"] else []
    total, count = (sum(it[-1][key] - it[0][key] for it in timed.values() if it) for key in ["sum", "count"])
    if count > 0:
        yield f"  from an anchor's reading of an input until its output may leave, ms: mean {total / count / 1000:.1f}"
    if trips:
        cells = (f"{peer} {statistics.median(it):.1f}" for peer, it in sorted(trips.items()))
        yield f"  TCP's round trips on the median machine, ms: {', '.join(cells)}"


def describe_slow(run: Any, start: float, end: float) -> Iterator[str]:
    """Sorts each program's seconds by whether the host held up its anchor's machine or its executor's."""
    seconds = range(math.ceil(start), int(end))
    if len(seconds) < 5:
        return
    held = {(it["host"], round(it["at"] - 1)) for it in run.machines_between(start, end + 2) if it["steal"] >= STOLEN}
    host_of = {node: host.name for host in run.kit.hosts for node in host.nodes("executor")}
    owners = run.owners((start + end) / 2)
    routes = {name: (run.lab_hosts.get(name.partition("-")[0]), host_of.get(it)) for name, it in owners.items()}

    def case(route: tuple[Any, Any], second: int) -> str:
        names = [name for name, host in zip(["anchor's", "executor's"], route, strict=True) if (host, second) in held]
        return " and ".join(names) or "neither"

    held_in: dict[Any, set[int]] = defaultdict(set)
    for host, second in held:
        held_in[host] |= {second} & set(seconds)
    every: Counter[str] = Counter()
    for route, count in Counter(routes.values()).items():
        anchors, executors = (held_in[it] for it in route)
        every["anchor's and executor's"] += count * len(anchors & executors)
        every["anchor's"] += count * len(anchors - executors)
        every["executor's"] += count * len(executors - anchors)
        every["neither"] += count * (len(seconds) - len(anchors | executors))
    waits = (it for it in run.waits_between(start, end) if it.ms >= SLOW_MS and int(it.began) in seconds and it.program in routes)
    slow = Counter(case(routes[it.program], int(it.began)) for it in waits)
    if every.total():
        cells = (f"{it} {slow[it] / count:.1%} of {count:,}" for it, count in every.most_common() if count)
        yield f"  programs' seconds with a wait of {SLOW_MS} ms, by whose machine lost {STOLEN}% to its host: {'; '.join(cells)}"


def describe(run: Any, start: float, end: float) -> Iterator[str]:
    of_lab = defaultdict(list)
    for second in run.seconds_between(start - 1, end):
        of_lab[second["lab"]].append(second)
    by_lab = list(of_lab.values())
    rate = sum(sum(it["events"] for it in seconds) / len(seconds) for seconds in by_lab if seconds)
    seconds = [it for own in by_lab for it in own]
    yield f"  {rate:,.0f} events/s; ms: {summary(merge(seconds, 'counts'))}"
    if each := sorted(percentile_ms(merge(it, "counts"), 0.99) for it in by_lab if sum(one["events"] for one in it)):
        yield f"  p99 by lab: the best {each[0]:.0f}, the median {statistics.median(each):.0f}, the worst {each[-1]:.0f}"
    if late := merge(seconds, "late_counts"):
        yield f"  of that, the model was late by: {summary(late)}"
    yield from describe_hops(run, start, end)
    yield from describe_slow(run, start, end)
