"""The tables at the head of the report, in Markdown: what users saw, and where the time went."""

import math
from collections import Counter
from collections.abc import Iterable, Iterator
from typing import Any

import delays
import phases

STALL_BEGINS_WITHIN_S = 2
SHARES = [0.5, 0.9, 0.99, 1]
TERM_FOLLOWED_S = 20
# The role whose machines a phase waits for, by the start of its name.
DEPENDS_ON = {
    "starts": ["controller"],
    "ageing": ["controller", "metadata"],
    "first checkpoints": ["store"],
    "a checkpoint": ["store"],
    "detection": ["controller"],
    "seal": ["journal"],
    "commit": ["metadata"],
    "restore, by program": ["executor"],
    "standbys": ["executor"],
    "calm": ["executor", "anchor", "journal", "store", "controller", "metadata"],
}


def table(head: list[str], rows: Iterable[list[str]]) -> Iterator[str]:
    yield from (f"| {' | '.join(it)} |" for it in [head, ["---"] * len(head), *rows])


def quantiles(values_ms: Iterable[float]) -> str:
    """The lab lists no wait of under 0.1 s."""
    ordered = sorted(values_ms)
    picked = (ordered[math.ceil(it * len(ordered)) - 1] for it in SHARES if ordered)
    return "; ".join(f"{it / 1000:.2f}" if it else "<0.1" for it in picked)


def stalls(run: Any, at: float) -> dict[str, float]:
    """Each program's longest wait, of those that were under way then or began just after."""
    longest = dict.fromkeys(run.programs, 0.0)
    for wait in run.waits_between(at, at + STALL_BEGINS_WITHIN_S, under_way=True):
        longest[wait.program] = max(longest[wait.program], wait.ms)
    return longest


def leadership(run: Any, start: float, end: float) -> str:
    terms = run.noted("term")
    before = [it for at, it in terms if at <= start][-1:]
    after = [it for at, it in terms if start < at <= end]
    return " to ".join(f"{it['leader']} in {it['term']}" for it in before + after) if after else "kept"


def losses(run: Any, faults: list[Any]) -> Iterator[str]:
    def row(fault: Any) -> list[str]:
        victims, longest = run.victims(fault), stalls(run, fault.at)
        live = [it["last_heard_at_ms"] + one["running_ms"] - 1000 * fault.at for it in fault.failovers for one in it["recovered"]]
        old = sum(it.rpartition("-")[0] in run.old_apps for it in victims)
        aged = sum(len(victims.intersection(it["programs"])) for _, it in run.noted("aged"))
        return [
            f"{fault.at - run.began:.0f} s: {fault.label}",
            f"{len(victims)} ({old}; {aged})",
            quantiles(ms for name, ms in longest.items() if name in victims),
            quantiles(ms for name, ms in longest.items() if name not in victims),
            quantiles(live),
            f"{run.rate(fault.at - 5, fault.at - 1) / 1e6:.3g}",
            leadership(run, fault.at - 1, fault.at + TERM_FOLLOWED_S),
        ]

    yield f"Stalls that were under way at a loss or began within {STALL_BEGINS_WITHIN_S} s, in seconds: the median; 90%; 99%; the worst.\n"
    head = ["Loss", "Victims (of the old workload; with long histories)", "Victims' stalls", "Bystanders'", "Live, by the leader", "Million events a second before"]
    yield from table([*head, "The leader's term"], map(row, faults))


def stretches(run: Any, faults: list[Any]) -> Iterator[str]:
    def row(name: str, start: float, end: float) -> list[str]:
        counts = delays.merge(run.seconds_between(start, end), "counts")
        moves = [text for at, text in run.moves if start <= at < end]
        own = sum(not it.endswith("migrated") for it in moves)
        return [
            f"{name}, {start - run.began:.0f} to {end - run.began:.0f} s",
            f"{run.rate(start, end) / 1e6:.3g}",
            "; ".join(f"{delays.percentile_ms(counts, it):.0f}" for it in [0.5, 0.99, 0.999]),
            run.worst(start, end),
            f"{own / (end - start):.1f}; {(len(moves) - own) / (end - start):.1f}",
            str(sum(start <= it["last_heard_at_ms"] / 1000 < end for it in run.failovers)),
            leadership(run, start, end),
        ]

    rows = [row(it.name, it.began, it.ended) for it in phases.calm_phases(run, faults)]
    head = ["Stretch", "Million events a second", "p50; p99; p99.9, ms", "The longest wait", "Moves a second: the cluster's; ours"]
    yield from table([*head, "Evictions with no fault", "The leader's term"], [*rows, row("all", run.began, run.ended)])


def checks(run: Any) -> Iterator[str]:
    passed, labs = sum(it["passed"] for it in run.labs.values()), len(run.kit.having("lab"))
    events = sum(it["events"] for it in run.labs.values())
    refusals = sum(it["checked"]["refusals"] for it in run.labs.values())
    yield f"{passed} of {labs} labs passed{'' if passed == labs else ', SEE BELOW'}, with {events:,} events. {refusals} first connections were refused."
    for at, it in run.noted("aged"):
        yield f"{len(it['programs'])} old programs got at least {it['points']} points, by a sample, in {at - it['from']:.0f} s."
    gaps = sum("gap in its history" in it["text"] for it in run.events)
    yield f"{gaps} histories got a gap. The leader: {leadership(run, 0, run.ended)}."


def machine_shares(run: Any, role: str, start: float, end: float) -> list[str]:
    """Of the machines whose first role that is. Those that were cut off count too."""
    hosts = [it.name for it in run.kit.hosts if it.roles[0] == role] or run.kit.having(role)
    spent = sum((phases.totals(run.lines_of(it, start - 1, end + 2), start, end) for it in hosts), Counter[str]())
    doing: Counter[str] = Counter()
    for line in run.stacks_between(start - 1, end):
        if line["host"] in hosts:
            for key, count in line["samples"].items():
                doing[key.rpartition("/")[2]] += count
    whole = max(1, spent["all"])
    sending, disk = (spent["busy"] * doing[it] / max(1, doing.total()) for it in ["network", "disk"])
    shares = [spent["busy"] - sending - disk, sending, disk + spent["iowait"], spent["steal"], spent["idle"]]
    return [role, *(f"{it / whole:.0%}" for it in shares)]


def time_rows(run: Any, phase: phases.Phase) -> Iterator[list[str]]:
    roles = next((it for name, it in DEPENDS_ON.items() if phase.name.startswith(name)), [])
    end = min(phase.when(0.9), run.ended)
    times = [f"{phase.when(it) - phase.began:.2f}" if phase.finished else "" for it in [0.5, 0.9, 1]]
    for role in roles:
        yield [f"{phase.began - run.began:.0f} s: {phase.name}", *times, *machine_shares(run, role, phase.began, end)]


def where_the_time_goes(run: Any, faults: list[Any]) -> Iterator[str]:
    yield "Times count from a phase's cause, and the machines' shares are until 90% had finished.\n"
    head = ["Phase", "Half, s", "90%", "Last", "Machines", "Computing", "Sending", "Disk", "Waiting for the host", "For work"]
    yield from table(head, (row for it in phases.all_of(run, faults) for row in time_rows(run, it)))
