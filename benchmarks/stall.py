#!/usr/bin/env python3
"""Measures the worst stall that users see when machines are lost, on one machine.

    sudo benchmarks/stall.py . --cases rack second:2 pair+store
    sudo benchmarks/stall.py . --cases rack leader+slow+moves --points 64
    sudo taskset -c 0-9 benchmarks/stall.py OLD NEW --cases all --repeat 3

Each checkout needs `make build`, and `make s3` for the case `requests`. A run takes a fresh cluster
and about two minutes. It needs Go, Java, `tc` with tbf, eight cores, and memory for the heaps six
times over. Copies of this script can run side by side.

Eight executors in four racks carry 16 of the lab's harnesses each, of 12-38 MB. That is a
thirty-third of a full executor's heaps, so links of 300 Mbit/s stand for 10 Gbit/s. A lost machine
vanishes without a word. The lab checks every byte.

With --points, the programs have histories that long, which takes another minute or two.

A case is FAULT[:N][+COMPLICATION...]. The faults and the complications:
"""

import argparse
import collections
import json
import os
import re
import shutil
import signal
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from typing import Any

import counted_s3
import stall_histories
from fleet import ageing
from namespaces import ISOLATE, OUTSIDE, ROLES, Cluster, Topology, say, until
from sleepers.counter import deploy
from stall_faults import (
    COMPLICATIONS,
    FAULTS,
    ZONES,
    Programs,
    Throttle,
    chill,
    complicate,
    first_victims,
    most_common,
)

LOSSES = ["one", "rack", "anchor", "second:2", "second:5", "pair"]
ALL = [*LOSSES, *(f"{it}+store" for it in LOSSES), "leader", "rack+slow", "rack+moves"]
ALL += ["holders", "slow", "slow:12", "zone", "requests"]
TURN_S = [2, 10]
WORKLOAD = {
    "churn_kb_per_turn": 128,
    "prompt_bytes": [2000, 50000],
}
STEPS = ["fetch", "load", "read", "replay", "attach", "ahead"]
COLUMNS = {
    "stall": "worst stall, s",
    "median": "median victim",
    "victim": "worst victim",
    "bystander": "worst bystander",
    "p99": "p99 of users",
    "live": "last live",
    "one": "a standby",
    "usable": "two usable",
    "all": "all standbys",
    "terms": "new terms",
    "journal": "journal sent, MB",
    "gaps": "gaps",
    "requests": "requests/min",
    "crossing": "bytes/event across zones",
}
WHOLE_NUMBERS = ["one", "usable", "all", "terms", "journal", "gaps", "crossing"]
CROSSING_COUNTED_FOR_S = 15
Figures = dict[str, float]


class Case:
    def __init__(self, text: str) -> None:
        found = re.fullmatch(rf"({'|'.join(FAULTS)})(?::(\d+\.?\d*))?((?:\+(?:{'|'.join(COMPLICATIONS)}))*)", text)
        if not found:
            sys.exit(f"error: `{text}` is no case; see --help")
        self.name, self.fault, self.n, self.complications = text, found[1], found[2], found[3].split("+")


def topology_for(case: Case, binary: Path, args: argparse.Namespace) -> Topology:
    topology = Topology(
        counts={"m": 3, "j": args.journal_copies, "s": 3, "c": 3 if case.fault == "leader" else 1, "a": 2, "e": 8},
        racks=4,
        mbit={"e": args.mbit, "s": args.store_mbit},
        flags={"e": f"--memory-mib {max(4096, 8 * args.heap_mb[-1])}"},
        on_disk="e" if args.cold_disks else "",
    )
    if args.journal_copies != 3:
        peers = topology.listed("m", "%s:2181")
        topology.env["DRIFTWOOD_JOURNAL"] = f"bk://{peers}?copies={args.journal_copies}"
    if case.fault == "requests":
        topology.counts["s"] = 0
        topology.env |= counted_s3.ENV
    if case.fault == "zone":
        topology.counts |= {"c": ZONES, "a": ZONES, "e": 3 * ZONES}
        topology.racks = 2 * ZONES
        for role in "ejs":
            if b"--zone" in subprocess.check_output([binary, "node", ROLES[role], "--help"]):
                for name in topology.names(role):
                    topology.flags[name] = f"--zone zone-{int(name[1:]) % ZONES}"
    return topology


def start_lab(cluster: Cluster, checkout: Path, args: argparse.Namespace) -> subprocess.Popen[bytes]:
    work = cluster.work
    sizes = {"programs": args.programs, "heap_mb": [args.heap_mb[0], args.heap_mb[-1]]}
    sizes["events_per_s"] = args.events_per_s
    sizes["events_per_turn"] = [it * args.events_per_s for it in TURN_S]
    base = json.loads((checkout / "workloads/fleet.json").read_text())
    (work / "workload.json").write_text(json.dumps(base | WORKLOAD | sizes))
    line = f"""{cluster.binary}-lab run {work}/workload.json --api {cluster.env["DRIFTWOOD_API"]}
               --module {work}/harness.wasm --anchor a0 --bind {OUTSIDE}
               --json --no-faults --coarse-timer --keep-programs"""
    line += f" --history {ageing.KEEP}" if args.points is not None else ""
    with open(work / "lab.json", "w") as report, open(work / "lab.log", "w") as log:
        lab = subprocess.Popen(line.split(), env=cluster.env, stdout=report, stderr=log)
    if not until(lambda: "the clock is running" in (work / "lab.log").read_text(), 300):
        sys.exit("error: the lab did not start")
    return lab


def start_sleepers(cluster: Cluster, count: int) -> None:
    """Each is a process until it sleeps, so they start a thousand at a time."""

    def are_asleep() -> bool:
        states = (cluster.ask("status") or {}).get("programs", {})
        return states.get("sleeping") == sum(states.values())

    deploy(cluster)
    for first in range(0, count, 1000):
        for name in (f"sleeper-{n}" for n in range(first, min(count, first + 1000))):
            if not cluster.ask("programs", {"app": "counter", "name": name, "request": name}):
                sys.exit(f"error: {name} did not start")
        if not until(are_asleep, 120):
            sys.exit("error: the sleepers did not fall asleep")


def stay_calm(cluster: Cluster, minutes: float, programs: int) -> None:
    before = {role: cluster.sent_mb(role) for role in "es"}
    time.sleep(60 * minutes)
    sent = {role: (cluster.sent_mb(role) - mb) / minutes / programs for role, mb in before.items()}
    say(f"MB a minute for each program: executors sent {sent['e']:.1f}, the store {sent['s']:.1f}")


def bytes_across_zones(cluster: Cluster) -> Figures:
    """For each event, by the executors' own count. Older builds have none."""

    def totals() -> list[int]:
        all_vitals = [it.get("vitals") or {} for it in cluster.ask("nodes")]
        return [sum(it.get(key, 0) for it in all_vitals) for key in ("cross_zone_bytes", "events")]

    before = totals()
    time.sleep(CROSSING_COUNTED_FOR_S)
    crossed, events = (now - then for now, then in zip(totals(), before, strict=True))
    return {"crossing": crossed / events} if crossed else {}


def follow(programs: Programs, fault_at: float, seconds: float) -> Figures:
    """Waits until the programs are protected again, and for `seconds` at least."""
    figures: Figures = {}
    began = time.time()
    time.sleep(1.5)  # Until the verdict, the controller still counts on the lost standbys.
    awaited = {
        "one": programs.have_a_standby,
        "usable": programs.have_two_usable_standbys,
        "all": programs.have_all_standbys,
    }

    def are_all_met() -> bool:
        for name, condition in awaited.items():
            if name not in figures and condition():
                figures[name] = time.time() - fault_at
        return len(figures) == len(awaited)

    until(are_all_met, began + 60 - time.time())
    figures = dict.fromkeys(awaited, float("inf")) | figures
    time.sleep(max(0, began + seconds - time.time()))
    return figures


def trace_failovers(events: list[Any], fault_at: float, lost: set[str]) -> dict[str, Any]:
    """Prints where the time went, and returns each victim's last recovery. If machines were lost, only theirs are victims."""
    victims: dict[str, Any] = {}
    for event in filter(lambda it: it["failover"], events):
        it = event["failover"]
        print(f"{event['subject']} at {event['at_ms'] / 1000 - fault_at:+.2f} s: {event['text']}")
        recovered = sorted(it["recovered"], key=lambda victim: victim["running_ms"])
        median = statistics.median([victim["running_ms"] for victim in recovered] or [0])
        print(
            f"  ms: detected {it['detected_ms']}, sealed {it['sealed_ms']}, "
            f"assigned {it['committed_ms']}; {len(recovered)} of {it['programs']} live, "
            f"the median at {median:.0f}"
        )
        for victim in recovered[-3:]:
            steps = (f"{step} {victim['recovery'][step + '_us'] // 1000}" for step in STEPS)
            where = f"{victim['name']} on {victim['executor']}"
            print(f"    {where} at {victim['running_ms']}: {', '.join(steps)}")
        if event["at_ms"] / 1000 >= fault_at and (event["subject"] in lost or not lost):
            victims |= {victim["name"]: victim for victim in recovered}
    return victims


def trace_waits(report: Any, fault_at: float, victims: dict[str, Any], users: int) -> Figures:
    """Of each user's longest wait from the fault on. The lab lists those of 100 ms or more, and any other counts as 0."""
    longest: dict[str, tuple[float, float, str]] = {}
    for harness, due_ms, ms, kind in report["long_waits"]:
        wait = (ms / 1000, report["began_unix_s"] + due_ms / 1000 - fault_at, kind)
        if wait[0] + wait[1] >= 0:
            longest[f"lab-{harness}"] = max(wait, longest.get(f"lab-{harness}", wait))
    ranked = sorted(longest.items(), key=lambda it: it[1], reverse=True)
    for name, (seconds, began, kind) in ranked[:4]:
        whose = f"{name}, now on {victims[name]['executor']}" if name in victims else "a bystander"
        print(f"{seconds:.2f} s from {began:+.2f} s, for {kind}: {whose}")
    waits = [wait[0] for _, wait in ranked] + [0.0] * users
    figures = {"stall": waits[0], "p99": waits[users // 100]}
    if stalls := [longest.get(name, (0.0,))[0] for name in victims]:
        bystander = max((wait[0] for name, wait in ranked if name not in victims), default=0.0)
        figures |= {"median": statistics.median(stalls), "victim": max(stalls), "bystander": bystander}
    return figures


def build_harness(checkout: Path, language: str, module: Path) -> None:
    if language == "go":
        build = ["go", "tool", "wasm-build", "../../crates/lab/harness"]
    else:
        zig = [str(checkout / ".deps/known-issues/bin/python"), "-m", "ziglang"]
        build = [*zig, "cc", "-O2", "-s", "--target=wasm32-wasi", "../../crates/lab/harness-c/with-heap/main.c"]
    subprocess.run([*build, "-o", module], cwd=checkout / "sdk/go", check=True)


def term(cluster: Cluster) -> int:
    return until(lambda: (cluster.ask("status") or {}).get("term", 0), 30)


def play(checkout: Path, case: Case, work: Path, args: argparse.Namespace) -> Figures:
    build_harness(checkout, args.lang, work / "harness.wasm")
    binary = checkout / "target/release/driftwood"
    topology = topology_for(case, binary, args)
    cluster = Cluster(binary, work, stall_histories.with_nursery(topology, args.point_ms) if args.points else topology)
    if case.fault == "requests":
        s3 = counted_s3.CountedS3(checkout / ".deps/driftwood-s3", cluster.data / "s3")
    if not until(cluster.is_up, 120):
        sys.exit("error: the cluster did not come up")
    if args.sleepers:
        start_sleepers(cluster, args.sleepers)
    if args.points:
        cluster.cli("cordon", *topology.names("e"))
    lab, programs = start_lab(cluster, checkout, args), Programs(cluster, args.programs)
    if args.points:
        app = ageing.App("lab", work / "harness.wasm", [f"lab-{it}" for it in range(args.programs)])
        stall_histories.grow_up(cluster, topology, app, args.points, args.point_ms)
    for _ in range(10):
        if until(programs.are_settled, 90):
            break
        say(f"not settled yet: {(cluster.ask('status') or {}).get('problems')}")
    else:
        sys.exit("error: some program got no checkpoint or no ready standby")
    say("every program has a checkpoint and ready standbys")

    figures: Figures = {}
    if args.calm:
        stay_calm(cluster, args.calm, args.programs)
    if case.fault == "zone":
        figures |= bytes_across_zones(cluster)
    if args.cold_disks:
        chill(work / "disk")
    doomed = first_victims(case.fault, programs)
    complicate(case.complications, programs, doomed, args.paused_percent)
    if "store" in case.complications:
        cluster.freeze(*cluster.topology.names("s"))
    first_term, journal_mb, fault_at = term(cluster), cluster.sent_mb("j"), time.time()
    if doomed:
        cluster.cut_power(*doomed)
    if case.fault == "second":
        gap = float(case.n or 5)
        time.sleep(max(0, gap - 0.5))
        busiest = most_common(it["executor"] for it in programs.inspect())
        time.sleep(max(0, fault_at + gap - time.time()))
        cluster.cut_power(busiest)
    elif case.fault == "slow":
        Throttle(work.name).hold(cluster.processes("e0"), float(case.n or 25))
        say(f"e0 has {case.n or 25}% of a core")
    elif case.fault == "requests":
        s3.take_counts()
        time.sleep(60 * args.count_for)
        counts = s3.take_counts()
        say(f"requests in {args.count_for:g} minutes: {dict(counts)}")
        figures["requests"] = counts.total() / args.count_for / args.programs

    figures |= follow(programs, fault_at, args.follow or (30 if case.fault == "slow" else 10))
    figures |= {"terms": term(cluster) - first_term, "journal": cluster.sent_mb("j") - journal_mb}
    events = cluster.ask("events") or []
    (work / "events.json").write_text(json.dumps(events))
    victims = trace_failovers(events, fault_at, cluster.lost)
    if args.points is not None:
        figures["gaps"] = sum("gap in its history" in it["text"] for it in events)
    if victims:
        figures["live"] = max(it["running_ms"] for it in victims.values()) / 1000
    lab.send_signal(signal.SIGUSR1)
    lab.wait()
    report = json.loads((work / "lab.json").read_text())
    figures |= trace_waits(report, fault_at, victims, args.programs)
    if not report["passed"]:
        sys.exit(f"error: THE LAB'S CHECKS FAILED: {report['violations'][:1]}")
    return figures


def run_isolated(checkout: Path, case: Case) -> Figures | None:
    work = Path(tempfile.mkdtemp(prefix="stall-"))
    print(f"\n{case.name} on {checkout}; logs are in {work}", flush=True)
    inside = [sys.executable, *sys.argv, "--inside", str(checkout), case.name, str(work)]
    try:
        subprocess.run([*ISOLATE, *inside], check=True)
        return json.loads((work / "figures.json").read_text())
    except subprocess.CalledProcessError:
        return None
    finally:
        Throttle(work.name).remove()
        shutil.rmtree(work / "disk", ignore_errors=True)


def summarize(results: dict[tuple[str, Path], list[Figures | None]]) -> None:
    """A cell has a figure for each run. Times for standbys count from the first loss."""
    measured = [name for name in COLUMNS if any(it and name in it for runs in results.values() for it in runs)]
    table = [["case", "checkout", *(COLUMNS[it] for it in measured), ""]]
    for (case, checkout), runs in results.items():
        row = [case, checkout.name]
        for name in measured:
            digits = 0 if name in WHOLE_NUMBERS else 2
            row.append(" ".join(f"{it[name]:.{digits}f}" for it in runs if it and name in it))
        table.append([*row, f"{runs.count(None)} FAILED" if None in runs else ""])
    widths = [max(map(len, column)) for column in zip(*table, strict=True)]
    print()
    for row in table:
        print("  ".join(it.ljust(width) for it, width in zip(row, widths, strict=True)).rstrip())


def parse_arguments() -> argparse.Namespace:
    described = FAULTS | {f"+{name}": text for name, text in COMPLICATIONS.items()}
    faults = "".join(f"\n    {name:9} {text}" for name, text in described.items())
    parser = argparse.ArgumentParser(
        description=__doc__ + faults, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add = parser.add_argument
    add("checkouts", nargs="+", type=lambda it: Path(os.path.abspath(it)), help="they take turns")
    add("--cases", nargs="+", default=["second"], help="or `losses`, or `all`")
    add("--repeat", type=int, default=1, help="runs of each case on each checkout")
    add("--calm", type=float, default=0, metavar="MINUTES", help="to wait before the fault")
    add("--follow", type=float, metavar="SECONDS", help="after it, at least: 10, or 30 for `slow`")
    add("--count-for", type=float, default=10, metavar="MINUTES", help="of `requests`")
    add("--programs", type=int, default=128)
    add("--lang", choices=["go", "c-heap"], default="go", help="the C relay is cheaper, for many programs")
    add("--events-per-s", type=int, default=100, help="of each program; a turn takes as long at any")
    add("--points", type=int, metavar="N", help="turn [history] on, and begin with N points in each; 64 is full")
    add("--point-ms", type=int, default=600, metavar="MS", help="how often a program makes one; raise it for many programs")
    add("--paused-percent", type=float, default=50, help="for +slow")
    add("--sleepers", type=int, default=0, help="beside those; needs `make test-deps`")
    add("--cold-disks", action="store_true", help="executors' files are on disk, and not cached")
    add("--heap-mb", type=int, nargs="+", default=[12, 38], help="one size, or the least and most")
    add("--mbit", type=int, default=300, help="each executor's link; 0 for no limit")
    add("--store-mbit", type=int, default=300, help="each store node's link; 0 for no limit")
    add("--journal-copies", type=int, choices=[3, 5], default=3, help="on as many journal nodes")
    add("--inside", nargs=3, help=argparse.SUPPRESS)
    return parser.parse_args()


def main() -> None:
    args = parse_arguments()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    if args.inside:
        checkout, name, work = args.inside
        figures = play(Path(checkout), Case(name), Path(work), args)
        Path(work, "figures.json").write_text(json.dumps(figures))
        return
    groups = {"all": ALL, "losses": LOSSES}
    cases = [Case(name) for it in args.cases for name in groups.get(it, [it])]
    results = collections.defaultdict(list)
    try:
        for case in cases * args.repeat:
            for checkout in args.checkouts:
                results[case.name, checkout].append(run_isolated(checkout, case))
    finally:
        summarize(results)
    sys.exit(any(None in runs for runs in results.values()))


if __name__ == "__main__":
    main()
