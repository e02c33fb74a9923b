"""What one machine does for the whole cluster: keep its history, and even its load out between faults."""

import itertools
import json
import threading
import time
from operator import itemgetter
from pathlib import Path

from kit import Kit

# The controller forgets old events, and all of them when it is replaced.
LIST_EVERY_S = 3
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
    """Notes every change to the problems in `status`, to the term, to owners, to what programs have stored and to events, and the executors' counters, for ever."""
    threading.Thread(target=watch_owners, args=(kit, logs), daemon=True).start()
    problems, term, events = None, None, {}
    for second in itertools.count():
        if (status := kit.ask("status")) and status["problems"] != problems:
            problems = status["problems"]
            note(logs, "problems", problems)
        if status and status["leader"] and status["term"] != term:
            term = status["term"]
            note(logs, "term", {"term": term, "leader": status["leader"]})
        if second % LIST_EVERY_S == 0:
            if nodes := [it for it in kit.ask("nodes") or [] if it.get("vitals") and it["name"] in kit.executors]:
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
    deadline, wanted = time.time() + NODES_JOIN_WITHIN_S, [len(kit.executors + kit.nodes("nursery")), len(kit.nodes("anchor"))]
    while time.time() < deadline:
        status = kit.ask("status")
        if status and not status["problems"] and [status["executors_up"], status["anchors_up"]] == wanted:
            return
        time.sleep(1)
    outcome = kit.cli("status")
    raise SystemExit(outcome.stdout + outcome.stderr)
