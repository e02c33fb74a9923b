"""One report over the logs of all machines."""

import gc
import json
import math
import multiprocessing
import statistics
from collections import defaultdict, namedtuple
from collections.abc import Iterable
from dataclasses import dataclass, field

import phases

FIRST_S, FOLLOWED_S = 10, 120
STALL_BEGINS_WITHIN_S = 2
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


class Run:
    def __init__(self, kit, directories):
        find = lambda pattern: sorted(path for it in directories for path in it.rglob(pattern))
        self.kit = kit
        self.labs = {path.stem: json.loads(path.read_text()) for path in find("lab*.json") if path.stat().st_size}
        if not self.labs:
            raise SystemExit("error: there is no lab's report\n  help: run `finish` on the labs' machines first")
        self.machines = list(lines(find("machine.jsonl")))
        self.by_host = defaultdict(list)
        for line in self.machines:
            self.by_host[line["host"]].append(line)
        self.leaders = sorted(lines(find("leader.jsonl")), key=lambda it: it["at"])
        self.lab_hosts = {f"lab{index}": host for index, host in enumerate(kit.having("lab"))}
        self.hops = list(lines(find("hops.jsonl")))
        self.stacks = list(lines(find("stacks.jsonl")))
        self.history = sorted(lines(find("cluster.jsonl")), key=lambda it: it["at"])
        self.began = max(lab["began_unix_s"] for lab in self.labs.values())
        self.ended = min(lab["began_unix_s"] + lab["duration_s"] for lab in self.labs.values())
        self.waits = [
            Wait(ms, lab["began_unix_s"] + due_ms / 1000, f"{app}-{harness}", kind)
            for app, lab in self.labs.items()
            for harness, due_ms, ms, kind in lab["long_waits"]
        ]
        latest = {(event["at_ms"], event["subject"]): event for _, event in self.noted("event") if event["failover"]}
        self.failovers = [it["failover"] | {"executor": it["subject"], "text": it["text"]} for it in latest.values()]

    def noted(self, kind):
        return [(it["at"], it[kind]) for it in self.history if kind in it]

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
        return {name: owner for noted, changed in self.noted("owners") if noted <= at for name, owner in changed.items()}

    def checkpoints_after(self, start: float) -> dict[str, float]:
        """When each program was first seen with a checkpoint that the last listing before `start` did not show."""
        found = {f"{app}-{index}": math.inf for app, lab in self.labs.items() for index in range(lab["programs"])}
        later = [it for it in self.noted("stored") if it[0] > start]
        # The first listing after that may show checkpoints from before it.
        for at, sizes in reversed(later[1:] if start and later and later[0][0] < start + LISTED_WITHIN_S else later):
            found |= {name: at for name, size in sizes.items() if size and name in found}
        return found

    def worst(self, start, end, is_counted=lambda program: True, under_way=False):
        """Of the waits that began in a stretch, and if so asked of those that were under way at its start."""
        reaches = lambda it: it.began + (it.ms / 1000 if under_way else 0)
        waits = [it for it in self.waits if start <= reaches(it) and it.began < end and is_counted(it.program)]
        if not waits:
            return f"under {LISTED_MS} ms"
        worst, users = max(waits), len({it.program for it in waits if it.ms >= 500})
        owner = self.owners(worst.began + worst.ms / 1000 + 4).get(worst.program)
        where = f"{worst.kind} of {worst.program} on {owner}, at {worst.began - self.began:.1f} s"
        return f"{worst.ms} ms ({where}; {users} users waited 500 ms or more)"

    def strain(self, start, end):
        """Of any machine in five seconds."""
        by_host = {}
        for line in self.machines:
            if start <= line["at"] <= end:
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
        seconds = [
            second
            for lab in self.labs.values()
            for second in lab["timeline"]
            if start <= lab["began_unix_s"] + second["at_s"] < end
        ]
        p50, p99 = (statistics.median(it[key] for it in seconds) for key in ["p50_ms", "p99_ms"])
        rate = statistics.mean(it["events"] for it in seconds) * len(self.labs)
        return f"{rate:.0f} events/s, and in the median second p50 {p50:.1f} ms and p99 {p99:.1f}"


def peak(lines, key):
    return max(statistics.fmean(it[key] for it in lines[at : at + 5]) for at in range(max(1, len(lines) - 4)))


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
    victims = {name for name, owner in run.owners(fault.at).items() if owner in fault.executors}
    victims |= {it["name"] for failover in fault.failovers for it in failover["recovered"]}
    paced_at = min((at for at, _ in run.noted("pace") if at > fault.at + FIRST_S), default=next_at)
    first, end = fault.at + FIRST_S, min(fault.at + FOLLOWED_S, next_at, paced_at)
    yield f"{fault.at - run.began:.1f} s: {fault.label}, {len(victims)} victims"
    for who, is_counted in [("victims", victims.__contains__), ("bystanders", lambda it: it not in victims)]:
        yield f"  {who:10}  first {FIRST_S} s: {run.worst(fault.at, first, is_counted, under_way=True)}"
        yield f"  {'':10}  to {end - fault.at:.0f} s:   {run.worst(first, end, is_counted)}"
    longest = dict.fromkeys(victims, 0)
    for wait in run.waits:
        if wait.program in victims and fault.at <= wait.began + wait.ms / 1000 and wait.began < fault.at + STALL_BEGINS_WITHIN_S:
            longest[wait.program] = max(longest[wait.program], wait.ms)
    if stalls := sorted(longest.values()):
        shares = ", ".join(f"{it:.0%} {stalls[math.ceil(it * len(stalls)) - 1]}" for it in [0.5, 0.9, 0.99, 1])
        yield f"  victims' stalls that began by {STALL_BEGINS_WITHIN_S} s, ms: {shares}"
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
        own = [it for it in run.by_host[host.name] if run.began <= it["at"] <= run.ended]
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


def report(kit, directories, faults_text):
    """Returns whether every promise was kept."""
    # Millions of objects are read and none is freed, so collections would only walk them again and again.
    gc.disable()
    run = Run(kit, directories)
    faults = sorted(run.read_faults(faults_text), key=lambda it: it.at)
    sections.append(describe_labs(run))
    sections.extend(describe_fault(run, *pair) for pair in zip(faults, [it.at for it in faults[1:]] + [run.ended]))
    for failover in run.failovers:
        at = failover["last_heard_at_ms"] / 1000
        if at < run.ended:
            sections.append([f"{at - run.began:.1f} s: NO FAULT EXPLAINS that {failover['executor']} {failover['text']}"])
    sections.extend([describe_rest(run, faults), describe_machines(run), *phases.describe(run, faults)])
    print(f"Times count from {run.began:.0f}, when every lab was running.\n")
    with multiprocessing.get_context("fork").Pool(SECTIONS_AT_ONCE) as pool:
        print("\n\n".join(pool.map(text_of, range(len(sections)), chunksize=1)))
    return len(run.labs) == len(kit.having("lab")) and all(lab["passed"] for lab in run.labs.values())
