"""What both sides of a hand-over have in common."""

import contextlib
import gc
import types
from collections.abc import Iterator
from typing import Any

from .kinds import is_open, is_scalar
from .project import Place, Project

Plan = dict[str, Any]
Answer = tuple[int, bytes]
# By name, the rest of a sentence that says why.
Refused = dict[str, str]

REFUSED, MUST_WAIT = 409, 503


def refusal(refused: Refused) -> Answer:
    return REFUSED, "; ".join(f"`{name}` {why}" for name, why in refused.items()).encode()


def why_ambiguous(place: Place, project: Project, other_main: types.ModuleType | None) -> str | None:
    ours, theirs = vars(project.main), vars(other_main) if other_main else {}
    name = place.variable
    if (
        name in ours
        and name in theirs
        and (ours[name] is not theirs[name] or is_scalar(ours[name]) or not is_open(ours[name]))
    ):
        return "exists twice, since main.py has also been imported as `main`: move it to another module"
    if len(project.spots.get(name, ())) > 1:
        return "exists several times, since its function or class has been called again, so it can only be in `drop`"
    if project.has_run_twice(place):
        return "exists twice, since its file has been imported under two names"
    return None


def dropped_by(plan: Plan, project: Project) -> set[str]:
    return {it.name if isinstance(it := project.find(name), Place) else name for name in plan["drop"]}


@contextlib.contextmanager
def without_collections() -> Iterator[None]:
    """A large state is many new objects, none of which is garbage."""
    was_enabled = gc.isenabled()
    gc.disable()
    try:
        yield
    finally:
        if was_enabled:
            gc.enable()
