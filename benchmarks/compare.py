#!/usr/bin/env python3
"""Plays workloads in turn, several times over, and prints one line of medians for each.

A case is 'LABEL: ARGUMENTS OF driftwood-lab run'. Add `--driftwood PATH` to drive another build. Figures with
an x are ratios to the case that plays the same file with `--native`, if there is one. A line has:

  cpu      µs an event over the whole run: all nodes, and then each role by its initial
  idle     in its place if no event was delivered: thousandths of a core, in the last quarter of the run
  settled  the same once first checkpoints are stored, @ from which second / through how many later ones.
           SHORT means fewer than three, and FAULTS that it has some. For native processes it is the second half
  ms       added delay outside faults: events' p50/p99, and the p99 of first tokens, of wakes and of all waits.
           `storing` is the p99 of the worst ten seconds before the run settled / the p99 after
  GB       executors' or native processes' summed RSS at the peak / its mean when settled; the same for
           private memory (anonymous and shared, with memfds); and PSS at the end. `sleeper` includes a share
           of what the module costs, so play two numbers of programs to learn what one more takes
  disk     the peak of one copy in the store, and of all executors' disks, over the compressed heaps; and how
           much higher the peak of the last third of the run is than that of the middle third
  stalls   ms at each fault for victims, with the worst run in brackets / for bystanders; and the worst of all
"""

import argparse
import json
import os
import statistics
import subprocess
import sys
from pathlib import Path

LAB = os.environ.get("LAB", Path(__file__).resolve().parent.parent / "target/release/driftwood-lab")
STEAL_WORTH_NOTING_PERCENT = 2


def number(value):
    return f"{value:.0f}" if value >= 100 else f"{value:.3g}" if value >= 1 else f"{value:.2f}"


class Case:
    """The reports of one case's runs. A figure is a function of a report."""

    def __init__(self, text):
        self.label, arguments = text.split(": ")
        self.arguments = arguments.split()
        self.workload = next(it for it in self.arguments if it.endswith(".json"))
        self.reports, self.failures, self.native = [], 0, None

    def play(self, keep):
        run = subprocess.run([LAB, "run", "--json", *self.arguments], capture_output=True, text=True)
        if keep:
            keep.mkdir(parents=True, exist_ok=True)
            (keep / f"{self.label}-{len(self.reports) + self.failures}.json").write_text(run.stdout)
        if run.returncode == 0:
            self.reports.append(json.loads(run.stdout))
        else:
            self.failures += 1
            violations = json.loads(run.stdout or "{}").get("violations", [])[:3]
            print(f"{run.stderr}{self.label} failed. {violations}", file=sys.stderr, flush=True)

    def values(self, figure):
        """Leaves out the runs that lack it, such as those that never settled."""
        for report in self.reports:
            try:
                value = figure(report)
            except (LookupError, TypeError, ZeroDivisionError):
                continue
            if value is not None:
                yield value

    def median(self, figure):
        values = list(self.values(figure))
        return statistics.median(values) if values else None

    def show(self, figure):
        value = self.median(figure)
        return "-" if value is None else number(value)

    def with_ratio(self, figure):
        value, native = self.median(figure), self.native and self.native.median(figure)
        return self.show(figure) + (f"={number(value / native)}x" if value and native else "")

    def with_worst(self, figure):
        values = list(self.values(figure))
        return self.show(figure) + (f"({number(max(values))})" if len(values) > 1 else "")


def cpu(case, stretch):
    yield case.with_ratio(lambda it: stretch(it)["cpu_us_per_event"])
    for role in sorted(set(case.reports[0]["roles"]) - {"harness"}):
        value = case.median(lambda it: stretch(it)["roles"][role]["cpu_us_per_event"])
        yield f"{role[0]}{value:.0f}"


def idle(case):
    def cores(report, role):
        first, last = report["samples"][-len(report["samples"]) // 4], report["samples"][-1]
        return (last["roles"][role]["cpu_s"] - first["roles"][role]["cpu_s"]) / (last["at_s"] - first["at_s"])

    roles = sorted(case.reports[0]["roles"])
    yield case.show(lambda it: 1000 * sum(cores(it, role) for role in roles))
    yield from (f"{role[0]}{case.median(lambda it: 1000 * cores(it, role)):.0f}" for role in roles)


def settled(case):
    if not all(report["settled"] for report in case.reports):
        yield "NEVER" if case.median(lambda it: it["settled"]["from_s"]) is None else "SOMETIMES"
    if any(report["settled"] for report in case.reports):
        later = list(case.values(lambda it: it["settled"]["later_checkpoints"]))
        if later:
            yield f"@{case.median(lambda it: it['settled']['from_s']):.0f}/{min(later)}"
        if any(case.values(lambda it: it["settled"]["is_too_short"])):
            yield "SHORT"
        if any(case.values(lambda it: it["faults"][-1]["at_s"] > it["settled"]["from_s"])):
            yield "FAULTS"
        yield from cpu(case, lambda it: it["settled"])


def delays(case):
    calm = lambda kind, key: case.show(lambda it: it["delay_outside_faults"][kind][key])
    yield f"{calm('event', 'p50_ms')}/{calm('event', 'p99_ms')} first {calm('first_token', 'p99_ms')}"
    if any(case.values(lambda it: it["delay_outside_faults"]["wake"]["count"])):
        yield f"wake {calm('wake', 'p99_ms')}"
    if "--native" not in case.arguments:
        steady = case.show(lambda it: it["delay_settled"]["all"]["p99_ms"])
        yield f"all {calm('all', 'p99_ms')} storing {case.show(lambda it: it['unsettled_p99_ms'])}/{steady}"


def memory(case):
    hosts = lambda roles: roles.get("executor") or roles["harness"]
    for name, key in [("rss", "rss_mb"), ("priv", "private_mb")]:
        peak = case.with_ratio(lambda it: hosts(it["roles"])[f"peak_{key}"] / 1000)
        mean = case.with_ratio(lambda it: hosts(it["settled"]["roles"])[f"mean_{key}"] / 1000)
        yield f"{name} {peak}/{mean}"
    yield "pss " + case.with_ratio(lambda it: hosts(it["final_pss_mb"]) / 1000)
    if case.median(lambda it: it["kb_per_sleeper"]) is not None:
        yield f"sleeper {case.show(lambda it: it['kb_per_sleeper'])}KB"


def disks(case):
    def per_copy(report, role):
        cost = report["roles"][role]
        # Store nodes keep two copies between them. Up to 0.2 there was one node.
        copies = 2 if role == "store" and cost["processes"] > 2 else 1
        return cost["peak_disk_mb"] / copies / report["settled"]["compressed_heaps_mb"]

    def growth(report, role):
        sizes = [sample["roles"][role]["disk_mb"] for sample in report["samples"]]
        third = len(sizes) // 3
        return max(sizes[2 * third :]) / max(sizes[third : 2 * third], default=0) - 1

    for role in ["store", "executor"]:
        grown = case.median(lambda it: growth(it, role))
        if grown is not None:
            yield f"{role[0]}{case.show(lambda it: per_copy(it, role))}x{grown:+.0%}"


def stalls(case):
    for index, fault in enumerate(case.reports[0]["faults"]):
        victims = case.with_worst(lambda it: it["faults"][index]["victim_stall_ms"])
        yield f"{fault['do']} {victims}/{case.show(lambda it: it['faults'][index]['bystander_stall_ms'])}"
    yield "max " + case.with_worst(lambda it: it["worst_stall_ms"])


def line(case):
    label = f"{case.label} ({case.failures} FAILED)" if case.failures else case.label
    if not case.reports:
        return label
    if case.reports[0]["events"] == 0:
        parts = {"idle": idle(case), "GB": memory(case)}
    else:
        parts = {"cpu": cpu(case, lambda it: it), "settled": settled(case), "ms": delays(case)}
        parts |= {"GB": memory(case), "disk": disks(case), "stalls": stalls(case)}
    steal = max(case.values(lambda it: it["steal_percent"]))
    parts["STEAL"] = [f"{steal:.0f}%"] if steal >= STEAL_WORTH_NOTING_PERCENT else []
    texts = {name: " ".join(words) for name, words in parts.items()}
    return f"{label}: " + "|".join(f"{name} {text}" for name, text in texts.items() if text)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--keep", type=Path, metavar="DIR", help="write each run's whole report here")
    parser.add_argument("rounds", type=int)
    parser.add_argument("cases", nargs="+", type=Case)
    args = parser.parse_args()
    natives = {case.workload: case for case in args.cases if "--native" in case.arguments}
    for case in args.cases:
        case.native = None if "--native" in case.arguments else natives.get(case.workload)
    for _ in range(args.rounds):
        for case in args.cases:
            case.play(args.keep)
    print("\n".join(map(line, args.cases)))
    sys.exit(any(case.failures for case in args.cases))


main()
