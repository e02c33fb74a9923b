"""Gives the labs' programs histories of many points, in minutes where an agent takes half a day.

A checkpoint begins a new point if its program's revision has changed since the last one. A program has the newest
revision with its code and limits, so a deploy that changes only `[lifetime]` renumbers it, and touches nothing else.
So programs start in a *nursery*: executors that checkpoint all the time. Their app gets another revision after each
checkpoint until they have enough points, and then they move to executors with the default settings.

The points are real, and each has its checkpoint and its segment. They are shorter than an old agent's.
"""

import random
import tempfile
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any

KEEP = "7d"
# One rack for all, so that standbys are outside it, and stay when the programs leave.
NURSERY_RACK = "nursery"
SAMPLED_PER_APP = 3
TRIES = 30
LOOKS_PER_CHECKPOINT = 6
REVISIONS_PER_CHECKPOINT = 3
# The sample may be quicker than the rest.
SPARE_POINTS = 2


@dataclass
class Api:
    # The answer to a GET, or None if there is none just now.
    try_to_ask: Callable[[str], Any]
    # Runs `driftwood`, and raises if that fails.
    cli: Callable[..., object]

    def ask(self, path: str) -> Any:
        for _ in range(TRIES):
            if (answer := self.try_to_ask(path)) is not None:
                return answer
            time.sleep(1)
        raise SystemExit(f"error: no controller answers for {path}")


@dataclass
class App:
    name: str
    module: Path
    programs: list[str]


def nursery_flags(checkpoint_ms: int) -> list[str]:
    return ["--checkpoint-after-ms", str(checkpoint_ms), "--ephemeral"]


def manifest(app: App, spec: dict[str, Any], serial: int) -> str:
    """The lab's own, but for the `[lifetime]`."""
    return f"""name = "{app.name}"
               module = "{app.module}"
               memory = "{spec["memory_bytes"] >> 20}MiB"
               history.keep = "{KEEP}"
               lifetime.ended = "{1000 + serial}h"
               egress = [{{to = "{spec["env"]["MODEL_URL"]}"}}, {{to = "{spec["env"]["TOOL_URL"]}", retry = "idempotent"}}]"""


def revise(api: Api, app: App, spec: dict[str, Any]) -> None:
    """A deploy of Go takes seconds, so it first rolls back through the revisions that are kept. Nor does that touch a program."""
    revisions = api.ask(f"apps/{app.name}/revisions")
    current = next(it["revision"] for it in revisions if it["current"])
    if earlier := [it["revision"] for it in revisions if it["revision"] < current]:
        api.cli("rollback", app.name, "--to", str(max(earlier)))
        return
    with tempfile.TemporaryDirectory() as folder:
        file = Path(folder, "driftwood.toml")
        file.write_text(manifest(app, spec, max(it["revision"] for it in revisions)))
        api.cli("deploy", str(file))


class Count:
    """Of one program's points. The API lists none, so it counts the checkpoints that it sees under another revision."""

    def __init__(self, program: Any) -> None:
        self.points, self.last = 0, program
        # When its latest checkpoint was first seen.
        self.revision = program["revision"]
        self.has_left = False

    def look(self, api: Api) -> None:
        now = api.ask(f"programs/{self.last['name']}")
        if now["history"]["latest"]["checkpoint"] != self.last["history"]["latest"]["checkpoint"]:
            self.points += self.revision not in [self.last["revision"], now["revision"]]
            self.revision = now["revision"]
        self.has_left |= now["epoch"] != self.last["epoch"]
        self.last = now


def age_app(api: Api, app: App, points: int, checkpoint_s: float, deadline: float) -> int:
    """A program that leaves the nursery no longer counts."""
    sample = random.sample(app.programs, min(SAMPLED_PER_APP, len(app.programs)))
    counts, least = [Count(api.ask(f"programs/{it}")) for it in sample], 0
    spec, enough = api.ask(f"programs/{sample[0]}/past")["spec"], threading.Event()

    def keep_revising() -> None:
        due = time.time()
        while not enough.wait(max(0, due - time.time())):
            due = time.time() + checkpoint_s / REVISIONS_PER_CHECKPOINT
            revise(api, app, spec)

    with ThreadPoolExecutor() as pool:
        revising = pool.submit(keep_revising)
        try:
            while counts and least < points and time.time() < deadline and not revising.done():
                time.sleep(checkpoint_s / LOOKS_PER_CHECKPOINT)
                for count in counts:
                    count.look(api)
                least = min(it.points for it in counts)
                counts = [it for it in counts if not it.has_left]
        finally:
            enough.set()
    revising.result()
    return least


def read_oldest_turn(api: Api, program: str) -> None:
    """Raises unless it can be replayed. The very first point may be about to go."""
    turns = api.ask(f"programs/{program}/turns")["turns"]
    api.cli("trace", program, "--turn", str(turns[:2][-1]["turn"]))


def age(api: Api, apps: list[App], points: int, checkpoint_ms: int, limit_s: float, say: Callable[[str], None]) -> int:
    """Returns how many points the sampled programs have at least. That is fewer than was asked for if time ran out."""
    began = time.time()
    with ThreadPoolExecutor(len(apps)) as pool:
        made = list(pool.map(lambda it: age_app(api, it, points + SPARE_POINTS, checkpoint_ms / 1000, began + limit_s), apps))
    say(f"the samples have {made} points after {time.time() - began:.0f} s")
    read_oldest_turn(api, apps[0].programs[0])
    return min(made)
