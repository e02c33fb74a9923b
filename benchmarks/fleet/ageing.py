"""Gives the labs' programs histories of many points, in minutes where an agent takes half a day.

A checkpoint begins a new point if its program's revision has changed since the last one. A program has the newest
revision with its code and limits, so a deploy that changes only `[lifetime]` renumbers it, and touches nothing else.
So programs start in a *nursery*: executors that checkpoint all the time. Their app gets another revision after each
checkpoint until they have enough points, and then they move to executors with the default settings.

The points are real, and each has its checkpoint and its segment. They are shorter than an old agent's.
"""

import random
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any

KEEP = "7d"
# One rack for all, so that standbys are outside it, and stay when the programs leave.
NURSERY_RACK = "nursery"
SAMPLED_PER_APP = 5
TRIES = 30
LOOKS_PER_CHECKPOINT = 8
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


def age_app(api: Api, app: App, points: int, checkpoint_ms: int, deadline: float) -> int:
    """The API lists no points, so it counts the revisions under which all of a sample have stored a checkpoint."""
    sample = [api.ask(f"programs/{it}") for it in random.sample(app.programs, min(SAMPLED_PER_APP, len(app.programs)))]
    spec = api.ask(f"programs/{sample[0]['name']}/past")["spec"]

    def look(programs: list[Any]) -> list[tuple[Any, Any]]:
        """One that has left the nursery no longer counts."""
        pairs = ((it, api.ask(f"programs/{it['name']}")) for it in programs)
        return [(before, now) for before, now in pairs if now["epoch"] == before["epoch"]]

    for made in range(points):
        revise(api, app, spec)
        pairs = look(sample)
        if any(now["revision"] == before["revision"] for before, now in pairs):
            raise SystemExit(f"error: the lab has deployed {app.name} with other limits or rules than `manifest` has")
        sample = waiting = [now for _, now in pairs]
        while waiting and time.time() < deadline:
            time.sleep(checkpoint_ms / 1000 / LOOKS_PER_CHECKPOINT)
            checkpoint = lambda it: it["history"]["latest"]["checkpoint"]  # noqa: E731
            waiting = [before for before, now in look(waiting) if checkpoint(now) == checkpoint(before)]
        if waiting or not sample:
            return made
    return points


def read_oldest_turn(api: Api, program: str) -> None:
    """Raises unless it can be replayed. The very first point may be about to go."""
    turns = api.ask(f"programs/{program}/turns")["turns"]
    api.cli("trace", program, "--turn", str(turns[:2][-1]["turn"]))


def age(api: Api, apps: list[App], points: int, checkpoint_ms: int, limit_s: float, say: Callable[[str], None]) -> int:
    """Returns how many points the sampled programs have at least. That is fewer than was asked for if time ran out."""
    began = time.time()
    with ThreadPoolExecutor(len(apps)) as pool:
        made = list(pool.map(lambda it: age_app(api, it, points + SPARE_POINTS, checkpoint_ms, began + limit_s), apps))
    say(f"the samples have {made} points after {time.time() - began:.0f} s")
    read_oldest_turn(api, apps[0].programs[0])
    return min(made)
