"""Which parts of an object hold state, and which list a dry run proposes for each."""

from collections.abc import Iterator
from typing import Any

from . import start
from .fields import fields_of
from .kinds import attributes, contents, family_of, is_code, is_open, is_scalar, members, path_to
from .packing import describe, why_not
from .project import Place, Project, is_within
from .source import is_own
from .stateless import is_stateless, test_for

# How far into an object a dry run looks for parts that could be kept.
STEPS_MAX = 3


def parts_of(path: str, first: Any, value: Any) -> Iterator[tuple[str, Any, Any]]:
    """The path of each, what it was at the start, and what it is."""
    places = (
        members(value)[0]
        if is_open(value) and not is_code(value)
        else {(True, name): it for name, it in attributes(value).items()}
    )
    for step, member in places.items():
        if not (step[0] and step[1].startswith("__") and step[1] not in ("__pydantic_private__", "__pydantic_extra__")):
            yield path_to(path, step), start.at(first, step), member


def changed_parts(project: Project, path: str, first: Any, value: Any) -> list[tuple[str, Any, Any]]:
    def is_state(was: Any, member: Any) -> bool:
        is_resource = is_stateless(member) and not is_own(type(member))
        return not is_resource and not start.Comparison(project.named).is_same_part(was, member)

    return [it for it in parts_of(path, first, value) if is_state(*it[1:])]


def has_more_than_parts(first: Any, value: Any) -> bool:
    """Whether it has changed in a way that none of its parts shows, or may have."""
    if not is_open(value):
        return True
    places, rest = members(value)
    if type(first) is not start.First or first.places is None:
        return bool(rest)
    if first.is_shared and not start.is_original(first, value):
        # Its parts would be poured into an object that others still hold.
        return True
    is_rest_same = len(rest) == len(first.rest) and all(map(start.Comparison(set()).is_same, first.rest, rest))
    return not is_rest_same or bool(first.places.keys() - places.keys())


def beside(project: Project, variable: Place, kept: list[str], dropped: set[str]) -> Iterator[tuple[str, Any, Any]]:
    """The state in a variable that lies beside its kept parts, and is in no list."""
    pending = [(variable.name, variable.first, variable.value)]
    for path, first, value in pending:
        # The attributes of classes, functions and modules are variables of their own.
        if path in dropped or path in kept:
            continue
        if not any(is_within(it, path) for it in kept):
            yield path, first, value
        elif is_code(value):
            held = [
                (f"{path}.{name}", start.of_code(value).get(name, start.UNKNOWN), it)
                for name, it in attributes(value).items()
            ]
            pending += [it for it in held if any(is_within(name, it[0]) for name in kept)]
        elif has_more_than_parts(first, value):
            yield path, start.UNKNOWN, value
        else:
            pending += changed_parts(project, path, first, value)


class Proposal:
    """Nothing goes in `drop` that could hold what a user has said. What is neither kept nor that is the author's to decide."""

    def __init__(self, project: Project) -> None:
        self._project = project
        self.keep: list[str] = []
        self.drop: list[str] = []
        self.undecided: dict[str, str] = {}

    def add(self, path: str, first: Any, value: Any) -> None:
        if _holds_only_resources(value):
            self.drop.append(path)
            return
        keep, undecided = self._divide(path, first, value, 0)
        self.keep += keep
        self.undecided |= undecided

    def _divide(self, path: str, first: Any, value: Any, steps: int) -> tuple[list[str], dict[str, str]]:
        is_projects = is_own(type(value)) or bool(family_of(value)) or is_scalar(value) or type(value) is tuple
        why = why_not(value)
        is_moved = first is not start.UNKNOWN and not start.is_original(first, value)
        if (is_projects or is_moved) and not why:
            return [path], {}
        keep: list[str] = []
        undecided: dict[str, str] = {}
        # The new code has only those parts that were there from the start.
        can_divide = (
            steps < STEPS_MAX and type(first) is start.First and first.places is not None and first.type is type(value)
        )
        is_whole = can_divide and not has_more_than_parts(first, value) and not test_for(type(value))
        for part, was, member in changed_parts(self._project, path, first, value) if can_divide else ():
            if was is start.UNKNOWN or "[" in part.removeprefix(path) or isinstance(value, tuple):
                is_whole = False
            elif _holds_only_resources(member) and is_projects:
                self.drop.append(part)
            else:
                inner = self._divide(part, was, member, steps + 1)
                keep, undecided = keep + inner[0], undecided | inner[1]
        if is_whole and (is_projects and keep or not undecided):
            return keep, undecided
        if not why and (steps == 0 or type(first) is not start.First or first.places is not None):
            return [path], {}
        reason = why or f"is {describe(value)}, which may have changed"
        return keep, {path: f"{reason}; its parts in `keep` are carried even if it is in `drop`" if keep else reason}


def _holds_only_resources(value: Any) -> bool:
    held = contents(value) if type(value) in (list, set, tuple) else [value]
    return bool(held) and all(is_stateless(it) and not _has_own_data(it) for it in held)


def _has_own_data(resource: object) -> bool:
    """A subclass of the project's may store anything."""
    added = [it for name, it in attributes(resource).items() if name in _own_fields(type(resource))]
    return any(not is_code(it) and not is_stateless(it) for it in added)


def _own_fields(cls: type) -> set[str]:
    foreign = next(it for it in cls.__mro__ if not is_own(it))
    return fields_of(cls).keys() - fields_of(foreign).keys() if foreign is not cls else set()
