"""One report over the logs of all machines."""

import gc
import json
import math
import multiprocessing
import statistics
from bisect import bisect_left
from collections import defaultdict, namedtuple
from collections.abc import Iterable
from dataclasses import dataclass, field
from functools import cache
from operator import attrgetter, itemgetter

import phases
import summary

FIRST_S, FOLLOWED_S = 10, 120
# A fault's time is taken from the controller, if it last heard of a victim this close to the time given.
TIME_KNOWN_WITHIN_S = 15
# The lab lists no shorter waits.
LISTED_MS = 100
CALM_MIN_S = 10
LISTED_WITHIN_S = 20
SECTIONS_AT_ONCE = 6
STEPS = ["fetch", "load", "read", "replay", "attach", "ahead"]
KEYS = ["busy", "iowait", "steal"]

Wait = namedtuple("Wait", "ms began program kind")


def lines(paths):
    for path in paths:
        # A power cut may leave half a line.
        for line in path.read_text(errors="replace").splitlines():
            try:
                yield json.loads(line)
            except ValueError:
                continue


@dataclass
class Fault:
    at: float
    label: str
    executors: set
    failovers: list = field(default_factory=list)


def between(items, start, end, key=itemgetter("at")):
    """They are in order."""
    return items[bisect_left(items, start, key=key) : bisect_left(items, end, key=key)]


class Run:
    """Its lists are in order of time, since each section needs only a short stretch of millions of lines."""

    def __init__(self, kit, directories):
        self.kit, self.directories = kit, directories
        self.labs = {path.stem: json.loads(path.read_text()) for path in self.find("lab*.json") if path.stat().st_size}
        if not self.labs:
            raise SystemExit("error: there is no lab's report\n  help: run `finish` on the labs' machines first")
        self.lab_hosts = {f"lab{index}": host for index, host in enumerate(kit.having("lab"))}
        self.old_apps = {it.name for it in kit.old_apps()}
        self.history = self.read("cluster.jsonl")
        self.began = max(lab["began_unix_s"] for lab in self.labs.values())
        self.ended = min(lab["began_unix_s"] + lab["duration_s"] for lab in self.labs.values())
        self.programs, self.waits, self.seconds = [], [], []
        for app, lab in self.labs.items():
            names, began = [f"{app}-{index}" for index in range(lab["programs"])], lab["began_unix_s"]
            self.programs += names
            self.waits += [Wait(ms, began + due_ms / 1000, names[at], kind) for at, due_ms, ms, kind in lab.pop("long_waits")]
            self.seconds += [it | {"at": began + it["at_s"], "lab": app} for it in lab["timeline"]]
        self.waits.sort(key=attrgetter("began"))
        self.seconds.sort(key=itemgetter("at"))
        self.longest_wait_s = max((it.ms for it in self.waits), default=0) / 1000
        self.events = list({(it["at_ms"], it["serial"]): it for _, it in self.noted("event")}.values())
        self.moves = [(it["at_ms"] / 1000, it["text"]) for it in self.events if it["text"].endswith("migrated") or ": moved " in it["text"]]
        latest = {(it["subject"], it["serial"]): it for it in self.events if it["failover"]}
        self.failovers = [it["failover"] | {"executor": it["subject"], "text": it["text"]} for it in latest.values()]

    def read_machines(self):
        """It is most of the logs."""
        self.machines, self.leaders, self.hops, self.stacks = (self.read(f"{it}.jsonl") for it in ["machine", "leader", "hops", "stacks"])
        self.by_host = defaultdict(list)
        for line in self.machines:
            self.by_host[line["host"]].append(line)

    def find(self, pattern):
        return sorted(path for it in self.directories for path in it.rglob(pattern))

    def read(self, name):
        return sorted(lines(self.find(name)), key=itemgetter("at"))

    @cache
    def noted(self, kind):
        return [(it["at"], it[kind]) for it in self.history if kind in it]

    def waits_between(self, start, end, under_way=False):
        """Those that began in a stretch, and if so asked those that were under way at its start."""
        waits = between(self.waits, start - under_way * self.longest_wait_s, end, attrgetter("began"))
        return [it for it in waits if start <= it.began + it.ms / 1000] if under_way else waits

    def seconds_between(self, start, end):
        return between(self.seconds, start, end)

    def machines_between(self, start, end):
        return between(self.machines, start, end)

    def lines_of(self, host, start, end):
        return between(self.by_host[host], start, end)

    def stacks_between(self, start, end):
        return between(self.stacks, start, end)

    def rate(self, start, end):
        """Of events, in all labs together."""
        return statistics.fmean([it["events"] for it in self.seconds_between(start, end)] or [0]) * len(self.labs)

    def victims(self, fault):
        """The listing of owners may be seconds old, so it only stands in for what the leader has not told."""
        told = {it["name"] for failover in fault.failovers for it in failover["recovered"]}
        whole = {it["executor"] for it in fault.failovers if len(it["recovered"]) >= it["programs"]}
        return told | {name for name, owner in self.owners(fault.at).items() if owner in fault.executors - whole}

    def read_faults(self, text):
        """Each takes its failovers out of the run's."""
        for at, place, *label in filter(None, (line.split("#")[0].split() for line in text.splitlines())):
            hosts = [host for host in self.kit.hosts if {host.name, host.rack} & set(place.split(","))]
            if not hosts:
                raise SystemExit(f"error: no host or rack is called {place}")
            fault = Fault(float(at), " ".join([*label, place]), {it for host in hosts for it in host.nodes("executor")})
            is_near = lambda it: abs(it["last_heard_at_ms"] / 1000 - fault.at) < TIME_KNOWN_WITHIN_S
            fault.failovers = [it for it in self.failovers if it["executor"] in fault.executors and is_near(it)]
            self.failovers = [it for it in self.failovers if it not in fault.failovers]
            fault.at = min((it["last_heard_at_ms"] / 1000 for it in fault.failovers), default=fault.at)
            yield fault

    def owners(self, at):
        found = {}
        for _, changed in between(self.noted("owners"), 0, at, itemgetter(0)):
            found |= changed
        return found

    def checkpoints_after(self, start: float) -> dict[str, float]:
        """When each program was first seen with a checkpoint that the last listing before `start` did not show."""
        found = {f"{app}-{index}": math.inf for app, lab in self.labs.items() for index in range(lab["programs"])}
        later = [it for it in self.noted("stored") if it[0] > start]
        # The first listing after that may show checkpoints from before it.
        for at, sizes in reversed(later[1:] if start and later and later[0][0] < start + LISTED_WITHIN_S else later):
            found |= {name: at for name, size in sizes.items() if size and name in found}
        return found

    def worst(self, start, end, is_counted=lambda program: True, under_way=False):
        waits = [it for it in self.waits_between(start, end, under_way) if is_counted(it.program)]
        if not waits:
            return f"under {LISTED_MS} ms"
        worst, users = max(waits), len({it.program for it in waits if it.ms >= 500})
        owner = self.owners(worst.began + worst.ms / 1000 + 4).get(worst.program)
        where = f"{worst.kind} of {worst.program} on {owner}, at {worst.began - self.began:.1f} s"
        return f"{worst.ms} ms ({where}; {users} users waited 500 ms or more)"

    def strain(self, start, end):
        """Of any machine in five seconds."""
        by_host = {}
        for line in self.machines_between(start, end):
            by_host.setdefault(line["host"], []).append(line)
        peaks = [max(((peak(it, key), host) for host, it in by_host.items()), default=(0, "-")) for key in KEYS]
        return ", ".join(f"{key} {percent:.0f}% on {host}" for key, (percent, host) in zip(KEYS, peaks))

    def protected_again(self, fault, end):
        """When `status` had stopped naming programs that are recovering or lack a standby."""
        is_exposed = lambda problems: any("standby" in it or "recovering" in it for it in problems)
        states = [(at, is_exposed(it)) for at, it in self.noted("problems") if fault.at < at < end]
        exposed_at = next((at for at, exposed in states if exposed), None)
        if exposed_at is None:
            return "`status` never said that one lacked it"
        at = next((at for at, exposed in states if at > exposed_at and not exposed), None)
        return f"after {at - fault.at:.0f} s" if at else f"NOT within {end - fault.at:.0f} s"

    def delays(self, start, end):
        seconds = self.seconds_between(start, end)
        p50, p99 = (statistics.median(it[key] for it in seconds) for key in ["p50_ms", "p99_ms"])
        return f"{self.rate(start, end):.0f} events/s, and in the median second p50 {p50:.1f} ms and p99 {p99:.1f}"


def peak(lines, key):
    values = [it[key] for it in lines]
    return max(sum(values[at : at + 5]) for at in range(max(1, len(values) - 4))) / min(5, len(values))


def describe_failover(failover):
    recovered = failover["recovered"]
    times = f"detected {failover['detected_ms']}, sealed {failover['sealed_ms']}, committed {failover['committed_ms']}"
    yield f"{failover['executor']}: {len(recovered)} of {failover['programs']} programs; ms since last heard: {times}"
    if recovered:
        columns = {"live": lambda it: it["running_ms"]}
        columns |= {step: lambda it, step=step: it["recovery"].get(f"{step}_us", 0) / 1000 for step in STEPS}
        picks = {"median": statistics.median, "last one": lambda values: values[-1], "longest": max}
        for name, pick in picks.items():
            cells = [f"{step} {pick(list(map(of, recovered))):5.0f}" for step, of in columns.items()]
            yield f"  {name:9}" + "  ".join(cells)


def describe_fault(run, fault, next_at):
    victims = run.victims(fault)
    paced_at = min((at for at, _ in run.noted("pace") if at > fault.at + FIRST_S), default=next_at)
    first, end = fault.at + FIRST_S, min(fault.at + FOLLOWED_S, next_at, paced_at)
    yield f"{fault.at - run.began:.1f} s: {fault.label}, {len(victims)} victims"
    for who, is_counted in [("victims", victims.__contains__), ("bystanders", lambda it: it not in victims)]:
        yield f"  {who:10}  first {FIRST_S} s: {run.worst(fault.at, first, is_counted, under_way=True)}"
        yield f"  {'':10}  to {end - fault.at:.0f} s:   {run.worst(first, end, is_counted)}"
    yield from (f"  {line}" for failover in fault.failovers for line in describe_failover(failover))
    yield f"  every program had a standby again {run.protected_again(fault, next_at)}"
    yield f"  first {FIRST_S} s: {run.strain(fault.at, first)}; later: {run.strain(first, end)}"


def describe_rest(run, faults):
    """The time that is no fault's: first checkpoints, levelling and calm."""
    named = [(run.began, min(max(run.checkpoints_after(0).values()), run.ended), "first checkpoints")]
    named += [(it["from"], at, f"levelling, {it['moves']} moves") for at, it in run.noted("levelled") if it["moves"]]
    taken = sorted([(start, end) for start, end, _ in named] + [(it.at - 1, it.at + FOLLOWED_S) for it in faults])
    calm_from = run.began
    for start, end in [*taken, (run.ended, run.ended)]:
        if min(start, run.ended) - calm_from >= CALM_MIN_S:
            named.append((calm_from, min(start, run.ended), "calm"))
        calm_from = max(calm_from, end)
    for start, end, name in sorted(named):
        if min(end, run.ended) - max(start, run.began) > 2:
            yield f"{start - run.began:.0f} to {end - run.began:.0f} s, {name}: {run.delays(start, end)}"
            yield f"  worst stall {run.worst(start, end)}"
            yield f"  {run.strain(start, end)}"


def describe_machines(run):
    yield f"{'':16}busy, %: mean peak  steal: mean peak  least free, MB: memory, disks"
    for host in run.kit.hosts:
        own = run.lines_of(host.name, run.began, run.ended)
        if own:
            busy, steal = (f"{statistics.fmean(it[key] for it in own):5.0f}{peak(own, key):5.0f}" for key in ["busy", "steal"])
            disks = " ".join(f"{min(free):6}" for free in zip(*(it["disk_free_mb"] for it in own)))
            memory = min(it["free_mb"] for it in own)
            yield f"{host.name:24}{busy}{'':8}{steal}{memory:24} {disks}  {','.join(host.roles)}"


def describe_labs(run):
    for app, lab in run.labs.items():
        lateness, verdict = lab["lab_lateness"], "no promise broken" if lab["passed"] else "FAILED"
        yield (
            f"{app}: {lab['programs']} harnesses, {verdict}, {lab['checked']['refusals']} first connections refused; "
            f"the lab took {lab['lab']['cpu_us_per_event']:.0f} µs an event, "
            f"and was late by {lateness['p99_ms']:.1f} ms at p99 and {lateness['max_ms']:.0f} at worst"
        )
        evidence = [*lab["violations"], *lab["revoked_replays"], *filter(None, [lab["unfinished"]])]
        yield from (f"  {it}" for it in evidence[:5])
    if missing := len(run.kit.having("lab")) - len(run.labs):
        yield f"{missing} LABS LEFT NO REPORT"


# Each is worked out as it is read, which takes seconds for a large fleet. So forked processes share that work.
sections: list[Iterable[str]] = []


def text_of(section: int) -> str:
    return "\n".join(sections[section])


def report(kit, directories, faults_text, is_brief):
    """Returns whether every promise was kept."""
    # Millions of objects are read and none is freed, so collections would only walk them again and again.
    gc.disable()
    run = Run(kit, directories)
    faults = sorted(run.read_faults(faults_text), key=lambda it: it.at)
    print(f"Times count from {run.began:.0f}, when every lab was running.\n")
    for section in [summary.checks(run), summary.losses(run, faults), summary.stretches(run, faults)]:
        print(*section, "", sep="\n", flush=True)
    has_passed = len(run.labs) == len(kit.having("lab")) and all(lab["passed"] for lab in run.labs.values())
    if is_brief:
        print(*([] if has_passed else describe_labs(run)), sep="\n")
        return has_passed
    run.read_machines()
    sections.extend([summary.where_the_time_goes(run, faults), describe_labs(run)])
    sections.extend(describe_fault(run, *pair) for pair in zip(faults, [it.at for it in faults[1:]] + [run.ended]))
    for failover in run.failovers:
        at = failover["last_heard_at_ms"] / 1000
        if at < run.ended:
            sections.append([f"{at - run.began:.1f} s: NO FAULT EXPLAINS that {failover['executor']} {failover['text']}"])
    sections.extend([describe_rest(run, faults), describe_machines(run), *phases.describe(run, faults)])
    with multiprocessing.get_context("fork").Pool(SECTIONS_AT_ONCE) as pool:
        for text in pool.imap(text_of, range(len(sections))):
            print(text, "", sep="\n", flush=True)
    return has_passed
