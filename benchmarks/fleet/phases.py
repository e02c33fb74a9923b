"""Where the time goes: when machines finished each phase, and what they did until nine in ten had."""

import math
import re
import statistics
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from itertools import pairwise
from typing import Any

import delays
import leader
import stacks
from sampler import COLUMNS, CPU
from watch import VITALS

# Answers that began at a pace of 1 take this long to end.
PACE_SETTLES_S = 10
# A fault's first moments are no part of the calm that follows.
FAULT_S = 15
SHOWN_CORES_MIN = 0.02
LAST_SHOWN = 3
STEP_S = 10


@dataclass
class Phase:
    name: str
    began: float
    # When each machine, executor or program finished. A stretch of calm has none.
    finished: dict[str, float]
    ended: float = 0

    def when(self, share: float) -> float:
        times = sorted(self.finished.values())
        return times[math.ceil(share * len(times)) - 1] if times else self.ended


def first_phases(run: Any) -> Iterator[Phase]:
    host_of = run.lab_hosts
    young = [at for at, app in run.noted("loading") if app not in run.old_apps]
    loading = min(young or [at for at, _ in run.noted("loading")], default=run.began)
    yield from (Phase("ageing", it["from"], {}, at) for at, it in run.noted("aged"))
    yield Phase("starts, by lab", loading, {host_of[app]: it["began_unix_s"] for app, it in run.labs.items() if it["began_unix_s"] > loading})
    yield Phase("first checkpoints, by program", loading, run.checkpoints_after(0))
    paced_at = min((at for at, _ in run.noted("pace") if at > run.began), default=run.began)
    yield Phase("a checkpoint under load, by program", paced_at, run.checkpoints_after(paced_at))
    yield Phase("first standbys, by program", loading, standbys_ready(run, run.began - FAULT_S, run.ended))


def fault_phases(run: Any, fault: Any, next_at: float) -> Iterator[Phase]:
    since = lambda failover, ms: math.inf if ms is None else (failover["last_heard_at_ms"] + ms) / 1000  # noqa: E731
    for name, key in [("detection", "detected_ms"), ("seal", "sealed_ms"), ("commit", "committed_ms")]:
        yield Phase(f"{name}, by lost executor", fault.at, {it["executor"]: since(it, it[key]) for it in fault.failovers})
    live = sorted((since(it, one["running_ms"]), one["executor"], one["name"]) for it in fault.failovers for one in it["recovered"])
    yield Phase("restore, by heir", fault.at, {heir: at for at, heir, _ in live})
    yield Phase("restore, by program", fault.at, {program: at for at, _, program in live})
    yield Phase("standbys, by program", fault.at, standbys_ready(run, fault.at, next_at))


def standbys_ready(run: Any, start: float, end: float) -> dict[str, float]:
    """`status` only counts the programs that wait for one. So the n-th is ready once the count has fallen under n."""
    counts = []
    for at, problems in run.noted("problems"):
        if start < at < end:
            found = [re.match(r"(\d+) programs? \w+ for a standby", it) for it in problems]
            counts.append((at, sum(int(it[1]) for it in found if it)))
    peak_at, waiting = max((it for it in counts if it[0] < start + FAULT_S), key=lambda it: it[1], default=(end, 0))
    ready = {f"#{number}": math.inf for number in range(waiting)}
    for at, count in counts:
        if at > peak_at and count < waiting:
            ready |= {f"#{number}": at for number in range(count, waiting)}
            waiting = count
    return ready


def calm_phases(run: Any, faults: list[Any]) -> Iterator[Phase]:
    """A stretch for each pace, before and after each fault."""
    paces = {0.0: 1.0}
    for at, factor in run.noted("pace"):
        if factor != paces[max(paces)]:
            paces[at] = factor
    breaks = [(run.began, 0.0), *((it.at - 1, FAULT_S) for it in faults)]
    breaks += [(at, PACE_SETTLES_S / paces[before]) for before, at in pairwise(paces) if at > run.began]
    # Ageing and levelling are ours, and no calm.
    ours = [(it["from"], at) for kind in ["aged", "levelled"] for at, it in run.noted(kind)]
    calm_from = run.began
    for start, end in sorted([*((at, at + rest_s) for at, rest_s in breaks), *ours, (run.ended, run.ended)]):
        if min(start, run.ended) - calm_from >= 5:
            pace = paces[max(at for at in paces if at <= calm_from)]
            yield Phase(f"calm at pace {pace}", calm_from, {}, min(start, run.ended))
        calm_from = max(calm_from, end)


def describe_vitals(run: Any, start: float, end: float) -> Iterator[str]:
    notes = [it for it in run.noted("vitals") if start <= it[0] <= end]
    if len(notes) < 2:
        return
    (from_at, first), (to_at, last) = notes[0], notes[-1]
    columns = defaultdict(list)
    for name in first.keys() & last.keys():
        before, after = (dict(zip(VITALS, it[name], strict=True)) for it in [first, last])
        rate = {key: (after[key] - before[key]) / (to_at - from_at) for key in VITALS}
        if rate["durable"] > 0:
            columns["programs"].append(after["programs"])
            columns["load"].append(after["demand"] / max(1, after["supply"]))
            columns["wait for a core, ms"].append(after["core_wait_us"] / 1000)
            columns["entries/s"].append(rate["durable"])
            columns["wait for the journal, ms"].append(rate["commit_us"] / rate["durable"] / 1000)
            for key in ["journal", "checkpoint", "fed"]:
                columns[f"{key} MB/s"].append(rate[f"{key}_bytes"] / 1e6)
    cells = (f"{name} {statistics.median(it):.4g} ({max(it):.4g})" for name, it in columns.items())
    yield f"  the median executor (and the highest): {'; '.join(cells)}"
    reasons = Counter(text.rpartition(": ")[2] for at, text in run.moves if start <= at <= end)
    yield f"  {reasons.total()} moves{''.join(f'; {count} {reason}' for reason, count in reasons.most_common())}"


def totals(lines: Iterable[Any], start: float, end: float) -> Counter[str]:
    """The sampler's columns, added up over a stretch."""
    tenths = [
        tenth
        for line in lines
        for index, tenth in enumerate(line["tenths"])
        if start < line["at"] - (9 - index) / 10 <= end + 0.1
    ]
    found = Counter(dict(zip(COLUMNS, map(sum, zip(*tenths, strict=True)), strict=False)))
    found["all"] = max(1, sum(found[it] for it in CPU))
    found["busy"] = found["all"] - found["idle"] - found["iowait"] - found["steal"]
    return found


def describe_threads(lines: dict[str, list[Any]]) -> Iterator[str]:
    kinds: dict[str, list[float]] = defaultdict(lambda: [0.0] * 5)
    for own in lines.values():
        pairs = list(pairwise(it for it in own if "threads" in it))
        all_ms = 1000 * sum(late["threads_at"] - early["threads_at"] for early, late in pairs)
        busiest: dict[str, float] = defaultdict(float)
        for _, line in pairs:
            for key, (count, ran, queued, most, blocked) in line["threads"].items():
                for at, value in enumerate([count / len(pairs), ran / all_ms, queued / all_ms, blocked / len(pairs)]):
                    kinds[key][at] += value / len(lines)
                busiest[key] += most / all_ms
                kinds[key][4] = max(kinds[key][4], busiest[key])
    for key, (count, ran, queued, blocked, most) in sorted(kinds.items(), key=lambda it: -it[1][1]):
        if max(ran, blocked) >= SHOWN_CORES_MIN:
            waits = f"{queued:5.2f} waiting for one, {blocked:4.2f} for a disk"
            yield f"      {key:32}{count:5.0f} threads: {ran:5.2f} on a core, {waits}; the busiest ran {most:4.0%}"


def describe_stacks(run: Any, hosts: Iterable[str], start: float, end: float) -> Iterator[str]:
    counts: Counter[str] = Counter()
    for line in run.stacks_between(start - 1, end):
        if line["host"] in hosts:
            counts.update(line["samples"])
    roles: dict[str, Counter[str]] = defaultdict(Counter)
    for key, count in counts.items():
        role, _, doing = key.rpartition("/")
        roles[role][doing] += count
        roles["all"][doing] += count
    for role, own in sorted(roles.items(), key=lambda it: -it[1].total()):
        if own.total() >= counts.total() / 50:
            shares = ", ".join(f"{it} {own[it] / own.total():.0%}" for it in stacks.ALL)
            yield f"      {role:14}{own.total() / counts.total():5.0%} of busy time: {shares}"


def describe_machines(run: Any, start: float, end: float) -> Iterator[str]:
    groups: dict[str, dict[str, list[Any]]] = defaultdict(lambda: defaultdict(list))
    kind_of = {host.name: ",".join(it for it in host.roles if it != "nursery") for host in run.kit.hosts}
    for line in run.machines_between(start - 2, end + 3):
        groups[kind_of[line["host"]]][line["host"]].append(line)
    for kind, lines in sorted(groups.items()):
        each = {host: totals(own, start, end) for host, own in lines.items()}
        both = sum(each.values(), Counter[str]())
        busiest = max(each, key=lambda it: each[it]["busy"] / each[it]["all"])
        cores = sum(own[0]["cores"] for own in lines.values())
        machine_s = both["all"] / 100 / cores * len(lines)
        shares = ", ".join(f"{it} {both[it] / both['all']:.0%}" for it in ["busy", "iowait", "steal", "idle"])
        rates = ", ".join(f"{it} {both[f'{it}_kb'] / 1000 / machine_s:.1f}" for it in ["in", "out", "read", "written"])
        yield f"  {kind}: {len(lines)} machines, {cores} cores: {shares}; {busiest} was {each[busiest]['busy'] / each[busiest]['all']:.0%} busy"
        yield f"    each, MB/s: {rates}; {both['out_packets'] / machine_s:.0f} packets/s out; disks busy {both['disk_busy_ms'] / 1000 / machine_s:.0%}"
        yield from describe_stacks(run, lines, start, end)
        yield from describe_threads(lines)


def describe_last(run: Any, phase: Phase) -> Iterator[str]:
    """What set the last apart."""
    host_of = {node: host.name for host in run.kit.hosts for node in [host.name, *host.nodes("executor")]}
    for name in sorted(phase.finished, key=phase.finished.__getitem__)[-LAST_SHOWN:]:
        if name in host_of:
            end = min(phase.finished[name], run.ended)
            own = totals(run.lines_of(host_of[name], phase.began, end + 2), phase.began, end)
            shares = ", ".join(f"{it} {own[it] / own['all']:.0%}" for it in ["busy", "iowait", "steal"])
            yield f"  late: {name} at {phase.finished[name] - phase.began:.2f} s, whose machine had {shares}"


def describe_phase(run: Any, phase: Phase) -> Iterator[str]:
    start, end = phase.began, min(phase.when(0.9), run.ended)
    head = f"From {start - run.began:.1f} s, {phase.name}"
    if phase.finished:
        half, most, last = (phase.when(share) - start for share in [0.5, 0.9, 1])
        yield f"{head}: of {len(phase.finished)}, half after {half:.2f} s, 90% after {most:.2f}, the last after {last:.2f}"
        yield from describe_last(run, phase)
    else:
        yield f"{head}, for {end - start:.0f} s"
    yield from delays.describe(run, start, end)
    yield from describe_vitals(run, start, end)
    yield from leader.describe(run, start, end)
    yield from describe_machines(run, start, end)


def describe_course(run: Any) -> Iterator[str]:
    yield f"Every {STEP_S} s: delays in ms, the worst wait that began then, moves, and the executors' median and highest load"
    moved = [at for at, text in run.moves if not text.endswith("migrated")]
    worst: dict[int, float] = defaultdict(float)
    for wait in run.waits:
        step = int((wait.began - run.began) // STEP_S)
        worst[step] = max(worst[step], wait.ms)
    demand, supply = (list(VITALS).index(it) for it in ["demand", "supply"])
    for step in range(int(run.ended - run.began) // STEP_S):
        start, end = (run.began + it * STEP_S for it in [step, step + 1])
        vitals = [it for at, all_ in run.noted("vitals") if start <= at < end for it in all_.values()]
        loads = [it[demand] / max(1, it[supply]) for it in vitals] or [math.nan]
        cells = f"worst {worst[step]:.0f}; {sum(start <= it < end for it in moved)} moves; load {statistics.median(loads):.2f}, {max(loads):.2f}"
        yield f"{step * STEP_S:5} s{next(delays.describe(run, start, end))}; {cells}"


def all_of(run: Any, faults: list[Any]) -> list[Phase]:
    found = [*first_phases(run), *calm_phases(run, faults)]
    for fault, next_at in zip(faults, [*(it.at for it in faults[1:]), run.ended], strict=False):
        found += [it for it in fault_phases(run, fault, next_at) if it.finished]
    return sorted(found, key=lambda it: it.began)


def describe(run: Any, faults: list[Any]) -> list[Iterator[str]]:
    return [describe_course(run), *(describe_phase(run, it) for it in all_of(run, faults))]
