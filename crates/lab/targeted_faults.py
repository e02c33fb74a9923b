#!/usr/bin/env python3
"""Aims faults at delicate moments of a replicated cluster, while the lab and audit.py check it.

`driftwood-lab chaos` draws its faults blindly, and seldom hits both an owner and its standby, or
ends a pause just at the eviction timeout. Each scenario here looks at the cluster first. The exit code is
0 if every promise held and every fault could be played.
"""

import argparse
import json
import os
import random
import re
import shutil
import signal
import subprocess
import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime
from pathlib import Path

LAB = Path(__file__).resolve().parent
TIMEOUT_S = 60
# A node may be evicted this long after its fault has ended.
EVICTION_MARGIN_S = 1
REPAIR_NOTICES_WITHIN_S = 6


class Cluster:
    def __init__(self, binary, out, flags):
        self.dir, self.binary, self.binaries = out / "cluster", binary, {}
        self.faults, self.paused = [], set()
        self.cli("up", "--detach", "--replicated", "--executors", "4", "--racks", "4", *flags)

    def cli(self, *arguments, binary=None):
        command = [binary or self.binary, "--dir", self.dir, *arguments]
        done = subprocess.run(command, capture_output=True, text=True, timeout=2 * TIMEOUT_S)
        if done.returncode:
            raise RuntimeError(f"`{' '.join(arguments)}` failed: {done.stderr}")
        return done.stdout

    def ask(self, *arguments):
        return json.loads(self.cli(*arguments, "--json"))

    def listing(self):
        return json.loads((self.dir / "cluster.json").read_text())

    def names(self, role):
        return [node["name"] for node in self.listing()["nodes"] if node["role"] == role]

    def pid(self, name):
        """None if the node is dead. Its number may be somebody else's by then."""
        node = next(node for node in self.listing()["nodes"] if node["name"] == name)
        try:
            stat = Path(f"/proc/{node['pid']}/stat").read_text().rsplit(") ", 1)[1].split()
        except OSError:
            return None
        has_ended = stat[0] in "ZX" and int(stat[17]) <= 1
        return node["pid"] if int(stat[19]) == node["pid_started"] and not has_ended else None

    def note(self, action, name):
        self.faults.append({"action": action, "targets": [name], "from": time.time(), "to": None})

    def inject(self, action, name):
        pid = self.pid(name)
        if not pid:
            raise RuntimeError(f"{name} has died by itself")
        self.note(action, name)
        os.kill(pid, {"pause": signal.SIGSTOP, "end": signal.SIGTERM}.get(action, signal.SIGKILL))
        if action == "pause":
            self.paused.add(name)
        elif action == "wipe":
            until(f"{name} to end", lambda: not self.pid(name))
            shutil.rmtree(self.dir / name)

    def heal(self, name):
        if name in self.paused:
            self.paused.remove(name)
            os.kill(self.pid(name), signal.SIGCONT)
        else:
            until(f"{name} to end", lambda: not self.pid(name))
            self.cli("up", "--detach", "--only", name, binary=self.binaries.get(name))
        for fault in self.faults:
            if fault["targets"] == [name] and not fault["to"]:
                fault["to"] = time.time()

    def harm(self, action, name, after_s, for_s):
        time.sleep(after_s)
        self.inject(action, name)
        time.sleep(for_s)
        self.heal(name)

    def try_move(self, program, *to):
        """A move may well be refused, as its source or destination is being killed."""
        self.note("migrate", program)
        try:
            self.cli("migrate", program, *to)
        except RuntimeError:
            pass

    def settled_program(self):
        def find():
            program = self.ask("inspect", random.choice(self.ask("ps"))["name"])
            return program["state"] in ("running", "sleeping") and program["standby"] and program
        return until("a program with a standby", find)

    def evictions(self):
        """When each executor was evicted and why, by the logs, which outlive a leader."""
        pattern = re.compile(r"^(\S+)Z .* (executor-\d+) was evicted: (it.*)", re.MULTILINE)
        for log in (self.dir / "logs").glob("controller-*.log"):
            for at, name, cause in pattern.findall(log.read_text(errors="replace")):
                yield datetime.fromisoformat(at + "+00:00").timestamp(), name, cause

    def was_hit(self, name, at):
        return any(it["targets"] == [name] and it["from"] <= at <= (it["to"] or at) + EVICTION_MARGIN_S
                   for it in self.faults)


def until(what, find, every_s=0.02):
    deadline = time.monotonic() + TIMEOUT_S
    while not (found := find()):
        if time.monotonic() > deadline:
            raise RuntimeError(f"waited {TIMEOUT_S} s for {what}")
        time.sleep(every_s)
    return found


def together(*steps):
    with ThreadPoolExecutor(len(steps)) as pool:
        for step in [pool.submit(*step) for step in steps]:
            step.result()


def pair(cluster):
    """An owner and its standby, at once or nearly so, perhaps in a move or without the store."""
    program = cluster.settled_program()
    victims = random.sample([program["executor"], program["standby"]], 2)
    steps, lead_s = [], 0
    match random.choice(["plain", "plain", "move", "move", "storeless"]):
        case "move":
            to = random.choice([[], ["--to", program["standby"]]])
            steps, lead_s = [(cluster.try_move, program["name"], *to)], random.uniform(0, 0.3)
        case "storeless":
            lead_s = random.uniform(0, 6)
            action, for_s = random.choice(["kill", "pause"]), lead_s + random.uniform(0, 4)
            steps = [(cluster.harm, action, name, 0, for_s) for name in cluster.names("store")]
    gap_s = random.choice([0, random.uniform(0, 0.1), random.uniform(0.1, 0.5), random.uniform(0.5, 2)])
    for name, after_s in zip(victims, [lead_s, lead_s + gap_s]):
        steps.append((cluster.harm, random.choice(["kill", "pause"]), name, after_s, random.uniform(0.1, 2)))
    together(*steps)
    # Sometimes the new owners have made no checkpoint yet, and sometimes they have many drafts.
    time.sleep(random.choice([0, 0.5, 1.5, 4]))


def short_pauses(cluster):
    """Pauses that end close to the eviction timeout, of executors, the leader, or both."""
    program = cluster.settled_program()
    owner, standby, leader = program["executor"], program["standby"], cluster.ask("status")["leader"]
    victims = random.choice([[owner], [owner], [leader], [owner, leader], [owner, standby]])
    together(*[(cluster.harm, "pause", name, random.uniform(0, 0.3), random.uniform(0.1, 0.4))
               for name in victims])
    time.sleep(random.uniform(0, 0.6))


def zombie(cluster):
    """An owner sleeps until it has been evicted, and wakes while its log is sealed or replayed."""
    owner, since = cluster.settled_program()["executor"], time.time()
    cluster.inject("pause", owner)
    until(f"the eviction of {owner}", lambda: any(at > since and name == owner for at, name, _ in cluster.evictions()), 0.002)
    time.sleep(random.choice([0, random.uniform(0, 0.03), random.uniform(0, 0.15)]))
    cluster.heal(owner)
    time.sleep(random.uniform(0, 2))


def repair(cluster):
    """New owners read a dead executor's log, a bookie loses its copy, and the log is needed again."""
    for name in cluster.names("store"):  # No checkpoint is to let go of that log.
        cluster.inject("pause", name)
    cluster.harm("kill", cluster.settled_program()["executor"], 0, 0)
    bookie = random.choice(cluster.names("journal"))
    cluster.harm("wipe", bookie, 0, 0)
    time.sleep(REPAIR_NOTICES_WITHIN_S)
    until("repairs", lambda: not any("ledger" in it for it in cluster.ask("status")["problems"]), 0.2)
    program, other = cluster.settled_program(), random.choice([it for it in cluster.names("journal") if it != bookie])
    together((cluster.harm, "pause", other, 0, 3),
             *[(cluster.harm, "kill", program[it], 0, 1) for it in ("executor", "standby")])
    for name in cluster.names("store"):
        cluster.heal(name)
    time.sleep(3)


def roll(cluster):
    """A bookie just as it begins a write-ahead log, then an executor, whose log must be read."""
    bookies = random.sample(cluster.names("journal"), 3)
    logs = {name: cluster.dir / name / "journal/current" for name in bookies}
    newest = lambda name: max((it for it in os.listdir(logs[name]) if it.endswith(".txn")), default=None)
    owner, known = cluster.settled_program()["executor"], {name: newest(name) for name in bookies}
    rolled = until("a log to roll", lambda: [it for it in bookies if newest(it) != known[it]], 0.0005)[0]
    cluster.note("roll", rolled)
    # With all three gone, what they had acknowledged lives in those logs alone.
    victims = random.choice([[rolled], bookies])
    after_s = random.choice([0, 0, random.uniform(0, 0.05), random.uniform(0, 1)])
    steps = [(cluster.harm, "kill", name, after_s, random.uniform(0, 0.5)) for name in victims]
    together(*steps, (cluster.harm, "kill", owner, after_s + random.uniform(0, 0.1), 0.5))
    until("repairs", lambda: not cluster.ask("status")["problems"], 0.2)


def upgrade(cluster, binary):
    """In the order of docs/operations/upgrading.md, with failovers between the versions at each step."""
    for role in ["metadata", "journal", "store", "controller", "executor", "anchor"]:
        for name in cluster.names(role):
            cluster.binaries[name] = binary
            cluster.harm("end", name, 0, 0)
            until("a healthy cluster", lambda: not cluster.ask("status")["problems"], 0.2)
            if role == "executor":
                cluster.try_move(cluster.settled_program()["name"], "--to", name)
                pair(cluster)
                short_pauses(cluster)
    cluster.binary = binary


SCENARIOS = {scenario.__name__: scenario for scenario in [pair, short_pauses, zombie, repair, roll]}


def play(cluster, options, lab):
    # The slow scenarios need the load to go on until they are through.
    margin_s = 30 if {"repair", "roll"} & set(options.scenarios) else 12
    ends_at = time.monotonic() + options.duration - margin_s
    if options.upgrade_from:
        upgrade(cluster, options.bin / "driftwood")
        if time.monotonic() > ends_at:
            raise RuntimeError("the upgrade outlasted the load; give it a longer --duration")
    while time.monotonic() < ends_at and lab.poll() is None:
        SCENARIOS[random.choice(options.scenarios)](cluster)


def start_lab(cluster, options, lab_flags):
    listing, out = cluster.listing(), options.out
    env = {**os.environ, "DRIFTWOOD_TOKEN": listing["token"]}
    if options.tls:
        env["DRIFTWOOD_CERTS"] = str(cluster.dir / "certs/controller-0")
    command = [options.bin / "driftwood-lab", "run", options.workload, "--api", ",".join(listing["apis"]),
               "--driftwood", cluster.binary, "--no-faults", "--seed", str(options.seed),
               "--duration", str(options.duration), "--record", out / "record.jsonl", *lab_flags]
    # Only the lab's own checker is made lenient by this. The audit knows which anchor ended when.
    command += ["--anchors-may-die"] if options.upgrade_from else []
    with open(out / "lab.log", "w") as log:
        return subprocess.Popen(command, env=env, stdout=log, stderr=log)


def judge(cluster, record, began_at):
    with open(record, "a") as file:
        for fault in cluster.faults:
            if fault["action"] != "roll":
                line = {"at_s": fault["from"] - began_at, "harness": None, "kind": "fault", **fault}
                print(json.dumps(line, separators=(",", ":")), file=file)
    print("faults:", dict(Counter(f"{it['action']} {it['targets'][0].rsplit('-', 1)[0]}" for it in cluster.faults)))
    evictions = list(cluster.evictions())
    unprovoked = [(f"{at - began_at:.1f} s", name, cause) for at, name, cause in evictions
                  if not cluster.was_hit(name, at)]
    print(f"evictions: {len(evictions)}, of executors that no fault hit: {len(unprovoked)}", *unprovoked)
    logs = "".join(log.read_text(errors="replace") for log in (cluster.dir / "logs").glob("*.log"))
    print("recoveries from drafts:", len(re.findall(r"live recovery=.* drafts: [1-9]", logs)))
    # No disk was harmed, so a replay that needed a second try is a bug, though no user saw it.
    alarms = re.findall(r".*(?:panicked|diverged|is due, but found|may have gone bad).*", logs)
    print(f"alarms in the logs: {len(alarms)}", *alarms[:5], sep="\n", flush=True)
    return subprocess.run([LAB / "audit.py", record]).returncode == 0 and not alarms


def main():
    parser = argparse.ArgumentParser(description=__doc__, epilog="Other options go to the lab.", allow_abbrev=False)
    parser.add_argument("workload")
    parser.add_argument("scenarios", nargs="+", choices=SCENARIOS)
    parser.add_argument("--out", type=Path, required=True, help="a new folder on a real disk")
    parser.add_argument("--bin", type=Path, default=LAB.parent.parent / "target/release")
    parser.add_argument("--duration", type=float, default=180)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--tls", action="store_true")
    parser.add_argument("--upgrade-from", metavar="BINARY", help="start with this version, and roll on to ours")
    options, lab_flags = parser.parse_known_args()
    random.seed(options.seed)
    options.out = options.out.resolve()
    options.out.mkdir(parents=True)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))

    cluster = Cluster(options.upgrade_from or options.bin / "driftwood", options.out, ["--tls"] * options.tls)
    began_at, lab = time.time(), start_lab(cluster, options, lab_flags)
    try:
        while lab.poll() is None and "the clock is running" not in (options.out / "lab.log").read_text():
            time.sleep(0.1)
        play(cluster, options, lab)
        lab.wait()
    finally:
        lab.kill()
        print((options.out / "lab.log").read_text())
        cluster.cli("down")
    has_passed = judge(cluster, options.out / "record.jsonl", began_at) and lab.returncode == 0
    if has_passed:
        shutil.move(cluster.dir / "logs", options.out)
        shutil.rmtree(cluster.dir)
    sys.exit(not has_passed)


main()
