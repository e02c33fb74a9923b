#!/usr/bin/env python3
"""Judges the file that `driftwood-lab run --record` wrote, promise by promise.

usage: crates/lab/audit.py [--never-retry-tools] RECORD.jsonl...

Give the option if the run had it.

This shares no code with the lab's checker and works the other way round. That one judges each event
as it comes and forgets it, and knows the model's text from a seed. This one has the whole history,
and compares what one end sent with what the other got.
"""

import json
import sys
from collections import Counter, defaultdict
from dataclasses import dataclass, field
from functools import cached_property
from itertools import pairwise
from math import inf

STALL_LIMIT_S = 30
ATTEMPTS_MAX = 8

paths = [argument for argument in sys.argv[1:] if argument != "--never-retry-tools"]
never_retry_tools = "--never-retry-tools" in sys.argv
checks, breaches = Counter(), []


def require(promise, holds, evidence):
    checks[promise] += 1
    if not holds:
        breaches.append(f"{promise}: {evidence}")


@dataclass
class Connection:
    anchor: str
    opened_s: float
    sent: list = field(default_factory=list)
    got: list = field(default_factory=list)
    pings: list = field(default_factory=list)
    pongs: list = field(default_factory=list)
    end: dict | None = None

    def of_kind(self, messages, kind):
        return [(at_s, it["body"][kind]) for at_s, it in messages if kind in it["body"]]

    def is_lost(self):
        return self.end is not None and self.end["kind"] == "lost"


class Harness:
    def __init__(self, lines, faults):
        self.deaths = [it for it in faults if it["action"] in ("kill", "end")]
        self.connections = []
        self.attempts = defaultdict(list)  # by turn and target
        self.answers = defaultdict(list)  # the time and text of each event, by the answer's id
        self.finished = set()
        self.results = defaultdict(list)
        for line in lines:
            self.take(line, self.connections[-1] if self.connections else None)

    def take(self, line, connection):
        match line["kind"]:
            case "connected":
                self.connections.append(Connection(line["anchor"], line["at_s"]))
            case "sent" | "got":
                getattr(connection, line["kind"]).append((line["at_s"], json.loads(line["text"])))
            case "ping" | "pong":
                getattr(connection, line["kind"] + "s").append(line["at_s"])
            case "lost" | "vanished":
                connection.end = line
            case "request":
                line["headers"] = {name: json.loads(value) for name, value in
                                   (header.split(": ", 1) for header in line["headers"])}
                _, turn, _, line["stamp"] = line["headers"]["lab-origin"].split()
                self.attempts[int(turn), line["target"]].append(line)
            case "tool_sent":
                self.results[line["turn"]].append(line["result"])
            case "model_sent":
                for event in line["text"].split("\n\n")[:-1]:
                    if event != "data: [DONE]":
                        self.take_event(line["at_s"], json.loads(event.removeprefix("data: ")))

    def take_event(self, at_s, chunk):
        choice = chunk["choices"][0]
        if text := choice["delta"].get("content"):
            self.answers[chunk["id"]].append((at_s, text))
        if choice.get("finish_reason"):
            self.finished.add(chunk["id"])

    def got(self, kind):
        return [it for connection in self.connections for it in connection.of_kind(connection.got, kind)]

    def anchors_lost_in(self, turn):
        """How many anchors died under its user between the last asking of a turn and the next turn."""
        during = lambda at_s: self.asks[turn] <= at_s <= self.asks.get(turn + 1, inf)
        ended = [c for c in self.connections if c.end and during(c.end["at_s"])]
        return sum(c.is_lost() or any(map(during, self.deaths_behind(c))) for c in ended)

    def deaths_behind(self, left):
        """When an anchor was killed after the user had vanished from it, leaving the answer there."""
        returns = [c.opened_s for c in self.connections if c.anchor == left.anchor and c.opened_s > left.opened_s]
        return [it["at_s"] for it in self.deaths
                if left.anchor in it["targets"] and left.opened_s <= it["at_s"] <= min(returns, default=inf)]

    @cached_property
    def asks(self):
        return {ask["turn"]: at_s for c in self.connections for at_s, ask in c.of_kind(c.sent, "ask")}


def one_history(harness):
    promise = "1, 2, 3, 6: every output comes from one history"
    stamps = [it["stamp"] for connection in harness.connections for _, it in connection.got]
    stamps += [attempts[0]["stamp"] for attempts in harness.attempts.values()]
    stamps = sorted(tuple(int(part, 16) for part in stamp.split(":")) for stamp in stamps)
    for (number, _, digest), (next_number, previous, _) in pairwise(stamps):
        follows = next_number > number + 1 or (next_number, previous) == (number + 1, digest)
        require(promise, follows, f"output {next_number} does not follow output {number}")
    require(promise, len({hello["instance"] for _, hello in harness.got("hello")}) == 1, "it started afresh")
    require("3, 12: the guest found its heap, clocks and timers right",
            harness.got("audited") and not harness.got("alarm"), harness.got("alarm") or "no audit")


def in_order(harness):
    promise = "5: bytes arrive once and in order"
    for connection in harness.connections:
        numbers = [it["n"] for _, it in connection.got]
        require(promise, numbers == list(range(len(numbers))), f"messages from {connection.opened_s} s")
        notes = [it for _, it in connection.of_kind(connection.sent, "note")]
        acks = [it for _, it in connection.of_kind(connection.got, "ack")]
        require(promise, acks == (notes[:len(acks)] if connection.end else notes), "acks differ from notes")
        answer = index = None
        for _, message in connection.got:
            ((kind, it),) = message["body"].items()
            if kind == "hello":
                answer, index = None, it["events"] if it["busy"] else 0
            elif kind == "delta":
                said = [text for _, text in harness.answers[it["answer"]][index:index + 1]]
                is_next = it["index"] == index and answer in (None, it["answer"])
                require(promise, is_next and said == [it["text"]], f"{it} in place of {index}: {said}")
                answer, index = it["answer"], index + 1
            elif kind == "done":
                if answer and "error" not in it:
                    is_whole = answer in harness.finished and index == len(harness.answers[answer])
                    require(promise, is_whole, f"{it} after {index} events of {answer}")
                elif answer in harness.finished:
                    in_doubt = never_retry_tools and None in harness.results[it["turn"]]
                    require("8, 9: no turn fails without a cause", in_doubt or harness.anchors_lost_in(it["turn"]), it)
                answer, index = None, 0


def effects(harness, keys):
    promise = "7: an effect has one key, one content and one result"
    for (turn, target), attempts in harness.attempts.items():
        contents = {json.dumps([it["method"], it["headers"], it["body"]]) for it in attempts}
        require(promise, len(contents) == 1, f"{target} of turn {turn} changed: {contents}")
        key = attempts[0]["headers"].get("idempotency-key")
        require(promise, key and key not in keys, f"{target} of turn {turn} has the key {key}")
        keys.add(key)
        is_tool = target.startswith("/tools/")
        hang_ups = harness.results[turn].count(None) if is_tool else 0
        allowed = min(ATTEMPTS_MAX, 1 + hang_ups) + harness.anchors_lost_in(turn)
        allowed = 1 if is_tool and never_retry_tools else allowed
        require(promise, len(attempts) <= allowed, f"{target} of turn {turn} came {len(attempts)} times")
    for _, done in harness.got("done"):
        require(promise, (done["turn"], "/v1/chat/completions") in harness.attempts, f"{done} was never sent")
        if "result" in done:
            require(promise, done["result"] in harness.results[done["turn"]], f"no tool said {done}")


def no_long_stall(harness):
    """Returns the longest. A slow reader's pauses count too, so they must be well under the limit."""
    waits = [at_s - said[it["index"]][0] for at_s, it in harness.got("delta")
             if it["index"] < len(said := harness.answers[it["answer"]])]
    for c in harness.connections:
        waits += [got - sent for (sent, _), (got, _) in zip(c.of_kind(c.sent, "note"), c.of_kind(c.got, "ack"))]
        waits += [pong - ping for ping, pong in zip(c.pings, c.pongs)]
        require("8: pings are answered", c.end or len(c.pongs) == len(c.pings), f"from {c.opened_s} s")
    for wait in waits:
        require("8: no stall is over 30 s", wait <= STALL_LIMIT_S, f"{wait:.1f} s")
    return max(waits, default=0)


def deaths_are_errors(harness, faults):
    promise = "8, 9: a connection ends only with its anchor, and then with an error"
    for c in filter(Connection.is_lost, harness.connections):
        fault_times = [it["at_s"] for it in faults if c.anchor in it["targets"] and it["action"] != "fill"]
        require(promise, any(c.opened_s - 1 <= at_s <= c.end["at_s"] for at_s in fault_times), c.end)
        require(promise, c.end["code"] != 1000, c.end)
    vanished = sum(c.end is not None and not c.is_lost() for c in harness.connections)
    clean = sum(lost["clean"] for _, lost in harness.got("lost"))
    require(promise, clean <= vanished, "the guest saw a clean end")


def audit(path):
    lines = defaultdict(list)
    for line in map(json.loads, open(path)):
        lines[line["harness"]].append(line)
    faults, keys, instances, stall_s = lines.pop(None, []), set(), set(), 0
    for harness in (Harness(its_lines, faults) for its_lines in lines.values()):
        one_history(harness)
        in_order(harness)
        effects(harness, keys)
        deaths_are_errors(harness, faults)
        stall_s = max(stall_s, no_long_stall(harness))
        instances.add(harness.got("hello")[0][1]["instance"])
    require("12: no two programs draw the same entropy", 0 < len(instances) == len(lines), instances)
    print(f"{path}: {len(lines)} harnesses, {len(faults)} faults, longest stall {stall_s:.1f} s")


for path in paths or sys.exit(__doc__):
    audit(path)
for promise, count in sorted(checks.items()):
    print(f"{count:10} checks of promise {promise}")
print("\n".join(breaches[:20]) or "no promise broken")
sys.exit(bool(breaches))
