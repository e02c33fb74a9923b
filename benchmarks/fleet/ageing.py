"""Gives the labs' programs histories of many points, in minutes where an agent takes half a day.

A checkpoint begins a new point if its program's revision has changed since the last one. A program has the newest
revision with its code and limits, so a deploy that changes only `[lifetime]` renumbers it, and touches nothing else.
So programs start in a *nursery*: executors that checkpoint all the time. Their app is deployed again and again until
they have enough points, and then they move to executors with the default settings.

The points are real, and each has its checkpoint and its segment. They are shorter than an old agent's.
"""

import itertools
import tempfile
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any

KEEP = "7d"
# One rack for all, so that standbys are outside it, and stay when the programs leave.
NURSERY_RACK = "nursery"
SAMPLED_PER_APP = 4
# A module of Go takes over a second to deploy, so several deploys overlap.
BYTES_PER_DEPLOYER = 5 << 20
# The sample may be quicker than the rest.
SPARE_POINTS = 2


@dataclass
class Api:
    # The answer to a GET, or None if there is none just now.
    ask: Callable[[str], Any]
    # Runs `driftwood`, and raises if that fails.
    cli: Callable[..., object]


@dataclass
class App:
    name: str
    module: Path
    programs: int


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


def keep_deploying(api: Api, app: App, serials: Iterator[int], every_s: float, enough: threading.Event) -> None:
    while not (past := api.ask(f"programs/{app.name}-0/past")):
        if enough.wait(every_s):
            return
    with tempfile.TemporaryDirectory() as folder:
        file = Path(folder, "driftwood.toml")
        for serial in serials:
            due = time.time() + every_s
            file.write_text(manifest(app, past["spec"], serial))
            api.cli("deploy", str(file))
            if enough.wait(max(0, due - time.time())):
                return


class Count:
    """Of one program's points. The API lists none, so it counts the checkpoints that it sees under a new revision."""

    def __init__(self, name: str) -> None:
        self.name, self.points = name, 0
        self.checkpoint: object = None
        # The revision when that was seen, which is at least that of its point.
        self.revision = 0
        # The revision at the last look, which is at most that of the next checkpoint's point.
        self.last_revision = 0

    def look(self, api: Api) -> None:
        if program := api.ask(f"programs/{self.name}"):
            checkpoint, revision = program["history"]["latest"]["checkpoint"], program["revision"] or 0
            if checkpoint != self.checkpoint:
                self.points += self.last_revision > self.revision
                self.checkpoint, self.revision = checkpoint, revision
            self.last_revision = revision


def age(api: Api, apps: list[App], points: int, checkpoint_ms: int, limit_s: float, say: Callable[[str], None]) -> int:
    """Returns how many points the sampled programs have at least. That is fewer than was asked for if time ran out."""
    counts = [
        Count(f"{app.name}-{index}")
        for app in apps
        for index in range(0, app.programs, max(1, app.programs // SAMPLED_PER_APP))
    ]
    enough, began, least = threading.Event(), time.time(), 0
    serials, deployed = itertools.count(), [it for it in apps for _ in range(0, it.module.stat().st_size, BYTES_PER_DEPLOYER)]
    with ThreadPoolExecutor(len(deployed) + len(counts)) as pool:
        deploys = [pool.submit(keep_deploying, api, it, serials, checkpoint_ms / 2000, enough) for it in deployed]
        try:
            while least < points + SPARE_POINTS and time.time() < began + limit_s and not any(it.done() for it in deploys):
                list(pool.map(lambda it: it.look(api), counts))
                before, least = least, min(it.points for it in counts)
                if least // 16 > before // 16:
                    say(f"{least} points after {time.time() - began:.0f} s")
                time.sleep(checkpoint_ms / 8000)
        finally:
            enough.set()
    for deploy in deploys:
        deploy.result()
    say(f"the sample has {least} to {max(it.points for it in counts)} points, or more, after {time.time() - began:.0f} s")
    return least
