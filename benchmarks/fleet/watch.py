"""What one machine does for the whole cluster: keep its history, and even its load out between faults."""

import itertools
import json
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from operator import itemgetter
from pathlib import Path

from kit import Kit

# The controller forgets old events, and all of them when it is replaced.
LIST_EVERY_S = 3
MOVES_AT_ONCE_PER_DESTINATION = 6
NODES_JOIN_WITHIN_S = 90
# Any faster, and listing programs would be a large part of what the leader does.
LISTED_PER_S = 4000
COUNTERS = ["programs", "events", "busy_us", "durable", "commit_us", "journal_bytes", "checkpoint_bytes", "fed_bytes"]
VITALS = {name: itemgetter(name) for name in COUNTERS} | {
    "demand": lambda it: it["pressure"]["load"]["demand_millicores"],
    "supply": lambda it: it["pressure"]["load"]["supply_millicores"],
    "core_wait_us": lambda it: it["pressure"]["wait_us"],
}


def note(logs, kind, value):
    with (logs / "cluster.jsonl").open("ab", buffering=0) as file:
        file.write(json.dumps({"at": time.time(), kind: value}, separators=(",", ":")).encode() + b"\n")


def watch(kit, logs):
    """Notes every change to the problems in `status`, to owners, to what programs have stored and to events, and the executors' counters, for ever."""
    threading.Thread(target=watch_owners, args=(kit, logs), daemon=True).start()
    problems, events = None, {}
    for second in itertools.count():
        if (status := kit.ask("status")) and status["problems"] != problems:
            problems = status["problems"]
            note(logs, "problems", problems)
        if second % LIST_EVERY_S == 0:
            if nodes := [it for it in kit.ask("nodes") or [] if it.get("vitals")]:
                note(logs, "vitals", {it["name"]: [read(it["vitals"]) for read in VITALS.values()] for it in nodes})
            # A failover's event fills in as it goes on.
            latest = {(event["at_ms"], event["serial"]): event for event in kit.ask("events") or []}
            for key, event in latest.items():
                if events.get(key) != event:
                    note(logs, "event", event)
            events = latest or events
        time.sleep(1)


def watch_owners(kit: Kit, logs: Path) -> None:
    owners: dict[str, str] = {}
    sizes: dict[str, int] = {}
    while True:
        programs = kit.programs()
        if changed := dict({it["name"]: it["executor"] for it in programs}.items() - owners.items()):
            note(logs, "owners", changed)
            owners |= changed
        # A program's size in the store changes when it has stored a checkpoint.
        if changed := dict({it["name"]: it["usage"]["storage_bytes"] for it in programs}.items() - sizes.items()):
            note(logs, "stored", changed)
            sizes |= changed
        time.sleep(max(LIST_EVERY_S, len(owners) / LISTED_PER_S))


def wait_until_green(kit):
    deadline, wanted = time.time() + NODES_JOIN_WITHIN_S, [len(kit.nodes(it)) for it in ["executor", "anchor"]]
    while time.time() < deadline:
        status = kit.ask("status")
        if status and not status["problems"] and [status["executors_up"], status["anchors_up"]] == wanted:
            return
        time.sleep(1)
    outcome = kit.cli("status")
    raise SystemExit(outcome.stdout + outcome.stderr)


def level(kit, logs, rack, programs):
    """Moves programs until all executors have as many, so that each fault hits a full one.

    The cluster would do so itself, but at a pace that takes minutes to fill an executor."""
    deadline = time.time() + NODES_JOIN_WITHIN_S
    while True:
        nodes = kit.ask("nodes") or []
        held = {it["name"]: [] for it in nodes if (it["role"], it["state"]) == ("executor", "up")}
        if len(held) == len(kit.nodes("executor")):
            break
        if time.time() > deadline:
            raise SystemExit(f"error: only {len(held)} executors are up")
        time.sleep(1)
    for program in kit.programs():
        held.get(program["executor"], []).append(program["name"])

    inside = [name for host in kit.hosts if host.rack == rack for name in host.nodes("executor")]
    outside = [name for name in held if name not in inside]
    wanted = {}
    for names, count in [(inside, programs), (outside, sum(map(len, held.values())) - programs)]:
        names.sort(key=lambda name: -len(held[name]))
        wanted |= {name: len(range(index, count, len(names))) for index, name in enumerate(names)}
    spare = [program for name, count in wanted.items() for program in held[name][count:]]
    places = sorted((place, name) for name, count in wanted.items() for place in range(count - len(held[name])))
    moves = [(program, name) for program, (_, name) in zip(random.sample(spare, len(spare)), places)]

    began = time.time()
    width = MOVES_AT_ONCE_PER_DESTINATION * max(1, len({to for _, to in moves}))
    with ThreadPoolExecutor(width) as pool:
        outcomes = list(pool.map(lambda move: kit.cli("migrate", move[0], "--to", move[1]), moves))
    refusals = [outcome.stderr.strip() for outcome in outcomes if outcome.returncode != 0]
    note(logs, "levelled", {"from": began, "moves": len(moves) - len(refusals)})
    print(f"{len(moves)} moves in {time.time() - began:.0f} s, {len(refusals)} refused", *refusals[:3], sep="\n")
