"""The new code's side of a hand-over. If it refuses, it is thrown away."""

import contextlib
import json
import types
from collections.abc import Iterator
from typing import Any

from . import by_value
from .adapting import Shape, adapt
from .answers import Answer, Plan, Refused, dropped_by, refusal, why_ambiguous, without_collections
from .kinds import Step, indexed, is_open, path_to
from .packing import Unpacker
from .pouring import RESHAPED, Match, Pouring
from .project import Place, Project
from .rebuilding import CannotCarry
from .start import Origin


class Carried:
    """One variable as the old code has given it."""

    def __init__(self, value: Any) -> None:
        self.value = value
        self.origin: Origin | None = None
        self.shapes: list[tuple[type, list[Any], Shape]] = []


@without_collections()
def take(plan: Plan, main: types.ModuleType, other_main: types.ModuleType | None, state: bytes) -> Answer:
    _, line, data = state.split(b"\n", 2)
    project, contents, refused = Project(main), json.loads(line), Refused()
    places = _find_places(plan, project, other_main, contents, refused)
    pouring = Pouring(plan["is_reversed"])
    if "imported_as" in contents:
        carried = _unpack(Unpacker(data, main), contents["names"], project, pouring, refused)
    else:
        carried = _unpack_by_value(by_value.UnpackerByValue(data, main), contents["names"], project, refused)
        refused |= by_value.unnamed_beside(
            project, list(places.values()), dropped_by(plan, project), contents["beside"]
        )
        refused |= by_value.unflushed(project, plan["drop"])
    carried = {name: it for name, it in carried.items() if name in places}

    for name, it in carried.items():
        with _noting(name, refused):
            pouring.match(Match(it.value, places[name].value, it.origin, name, name))
    for name, step in pouring.later():
        with _noting(name, refused):
            step()
    for name, it in carried.items():
        with _noting(name, refused):
            for shape in it.shapes:
                adapt(*shape)
    for name, it in carried.items():
        with _noting(name, refused):
            pouring.stage(name, it.value) if not refused else None
    if refused:
        return (200, json.dumps({"refused": refused}).encode()) if plan["is_dry_run"] else refusal(refused)
    for name, value in zip(carried, pouring.pour(len(carried)), strict=True):
        if value is not places[name].value:
            if places[name].holder is None:
                return refusal({name: "cannot be filled, and no variable holds it: put it in one"})
            project.rebind(places[name], value)
    return 200, b"{}"


@contextlib.contextmanager
def _noting(name: str, refused: Refused) -> Iterator[None]:
    try:
        yield
    except CannotCarry as error:
        refused.setdefault(name, str(error))
    except Exception as error:
        refused.setdefault(name, f"does not fit the code that takes it: {error!r}")


def _find_places(
    plan: Plan, project: Project, other_main: types.ModuleType | None, contents: Any, refused: Refused
) -> dict[str, Place]:
    places = {}
    for kept in [it for it in plan["keep"] if not by_value.is_evidence(it["new"])]:
        names = [kept["new"], kept["old"]] if plan["is_reversed"] else [kept["new"]]
        whys = [project.load_module_of(name, contents.get("imported_as", {})) for name in names]
        place = next((it for it in map(project.find, names) if isinstance(it, Place)), None)
        if place and (why := why_ambiguous(place, project, other_main)):
            refused[kept["new"]] = why
        elif place:
            places[kept["new"]] = place
        elif kept["new"] in contents["names"] or not plan["is_reversed"]:
            refused[kept["new"]] = next(
                filter(None, whys), "is in `keep`, but the code that takes it has no such variable"
            )
    return places


def _unpack(
    unpacker: Unpacker, names: list[str], project: Project, pouring: Pouring, refused: Refused
) -> dict[str, Carried]:
    """After an error it gives nothing, since the rest of the pickle may refer to what could not be made."""
    carried, name = {}, "[upgrade]"
    try:
        for name in names:
            carried[name] = Carried(unpacker.take())
            unpacker.take()
        shared = unpacker.take()
        for name, it in carried.items():  # noqa: B007
            it.origin, it.shapes = unpacker.take()
    except CannotCarry as error:
        refused[name] = str(error)
        return {}
    for constant, steps, value, is_holder in shared:
        if isinstance(place := project.find(constant), Place):
            with _noting(constant, refused):
                _share(pouring, project, value, place, steps, is_holder)
    return carried


def _share(pouring: Pouring, project: Project, carried: Any, place: Place, steps: list[Step], is_holder: bool) -> None:
    own, path = place.value, place.name
    for step in steps:
        places = indexed(own) if is_open(own) else {}
        if step not in places:
            if is_holder or isinstance(own, list):
                return
            raise CannotCarry(RESHAPED)
        own, path = places[step], path_to(path, step)
    pouring.share_holder(carried, own) if is_holder else pouring.share(carried, own, path, project.named)


def _unpack_by_value(
    unpacker: by_value.UnpackerByValue, names: list[str], project: Project, refused: Refused
) -> dict[str, Carried]:
    carried, classes, evidence, name = {}, {}, {}, "[upgrade]"
    try:
        for name in names:
            known = len(unpacker.classes)
            it, (instances, fields) = Carried(unpacker.take()), unpacker.take()
            classes[name] = unpacker.classes[known:]
            owner, _, attribute = name.rpartition(".")
            if by_value.is_evidence(name) and isinstance(place := project.find(owner), Place):
                evidence[place.value, attribute] = it.value
            else:
                it.shapes = [
                    (cls, *found)
                    for cls, found in by_value.shapes(it.value, fields, instances, unpacker.classes).items()
                ]
                carried[name] = it
    except CannotCarry as error:
        refused[name] = str(error)
        return {}
    finally:
        unpacker.restore_methods()
    name_of = {
        id(it): f"{module}.{key}".lstrip(".") for module, namespace in project.copies for key, it in namespace.items()
    }
    for name, found in classes.items():
        with _noting(name, refused):
            for cls in found:
                by_value.check_class(cls, evidence, name_of)
    return carried
