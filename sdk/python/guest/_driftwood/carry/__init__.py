"""Hands a program's top-level variables to new code, as that code's `[upgrade]` says.

`give` runs in the old code and `take` in the new. Each returns an HTTP status and a body. The state is a
line of findings, a line that lists the variables, and their pickle. **Later releases must read it.**
crates/protocol/src/plan.rs has the plan, and dry_run.rs beside it the findings.
"""

import gc
import json
import types
from typing import Any

from . import suspended
from .kinds import family_of, is_scalar
from .packing import CannotCarry, Packer, Unpacker, can_be_filled, parts, why_not
from .pouring import Pouring
from .project import Place, Project, is_within

Plan = dict[str, Any]
Answer = tuple[int, bytes]

REFUSED, MUST_WAIT = 409, 503


def serves_state(main: types.ModuleType) -> bool:
    """Whether the program's own server has routes for the hand-over."""
    try:
        return any(it.serves_state for it in Project(main).sources.values())
    except Exception:
        # From here it would end the program's server. `give` meets it again, and refuses.
        return False


def give(plan: Plan, main: types.ModuleType, other_main: types.ModuleType | None) -> Answer:
    """A dry run goes on after a refusal, so that it finds them all."""
    project, refused = Project(main), dict[str, str]()
    kept, fresh = _find_kept(plan, project, other_main, refused)
    variables, constants = project.variables()
    listed = {
        name
        for name in [*variables, *constants]
        if any(is_within(it.name, name) and is_within(name, it.variable) for it in kept.values())
    }
    dropped = {it.name if isinstance(it := project.find(name), Place) else name for name in plan["drop"]}
    unlisted = {
        name: value
        for name, value in variables.items()
        if name not in listed and name not in refused and not any(project.covers(it, name) for it in dropped)
    }
    absent = f", and the old code has no {' or '.join(f'`{it}`' for it in fresh)}" if fresh else ""
    refused |= dict.fromkeys(unlisted, f"is in neither `keep` nor `drop`{absent}")
    if refused and not plan["is_dry_run"]:
        return _refusal(refused)

    abandoned, waiting = _find_suspended(plan, project)
    if waiting and not plan["is_dry_run"]:
        return MUST_WAIT, "; ".join(f"`{it}` is suspended, and is not in `restart`" for it in waiting).encode()
    packer = _pack(kept, refused)
    if refused and not plan["is_dry_run"]:
        return _refusal(refused)

    findings = {
        "carried": [new if new == it.name else f"{new}={it.name}" for new, it in kept.items()],
        "dropped": [name for name in variables if name in dropped and name not in listed],
        "constants": [name for name in constants if name not in listed],
        "fresh": fresh,
        "refused": refused,
        "waiting": waiting,
        "abandoned": abandoned,
        "unlisted": _survey(unlisted, kept),
    }
    contents = {"names": list(kept), "beside": _left_beside(kept, project, dropped)}
    return 200, b"\n".join([json.dumps(findings).encode(), json.dumps(contents).encode(), packer.file.getvalue()])


def take(plan: Plan, main: types.ModuleType, other_main: types.ModuleType | None, state: bytes) -> Answer:
    _, line, data = state.split(b"\n", 2)
    project, contents, refused = Project(main), json.loads(line), dict[str, str]()
    places = {}
    for kept in plan["keep"]:
        names = [kept["new"], kept["old"]] if plan["is_reversed"] else [kept["new"]]
        for name in names:
            project.load_module_of(name)
        place = next((it for it in map(project.find, names) if isinstance(it, Place)), None)
        if place and (why := _why_ambiguous(place, main, other_main)):
            refused[kept["new"]] = why
        elif place:
            places[kept["new"]] = place
        elif kept["new"] in contents["names"] or not plan["is_reversed"]:
            refused[kept["new"]] = "is in `keep`, but the new code has no such variable"
    for old, new in contents["beside"].items():
        if not isinstance(place_beside := project.find(new), Place) or _is_empty(place_beside.value):
            refused[old] = "holds something that the new code would lack, and is in neither `keep` nor `drop`"

    unpacker, pouring, values = Unpacker(data, main), Pouring(), {}
    for name in contents["names"]:
        try:
            value, instances, fields = unpacker.take()
        except CannotCarry as error:
            # The rest of the pickle may refer to what could not be made.
            refused[name] = str(error)
            break
        try:
            if name in places:
                pouring.pair(value, places[name].value, name, name)
                for instance in instances:
                    pouring.adapt(instance, fields[type(instance)])
                values[name] = value
        except CannotCarry as error:
            refused[name] = str(error)
    for name, value in values.items() if not refused else ():
        try:
            pouring.stage(name, value)
        except CannotCarry as error:
            refused[name] = str(error)
            break
    if refused:
        return (200, json.dumps({"refused": refused}).encode()) if plan["is_dry_run"] else _refusal(refused)
    for name, value in zip(values, pouring.pour(len(values)), strict=True):
        if value is not places[name].value:
            project.rebind(places[name], value)
    return 200, b"{}"


def _refusal(refused: dict[str, str]) -> Answer:
    return REFUSED, "; ".join(f"`{name}` {why}" for name, why in refused.items()).encode()


def _is_empty(value: Any) -> bool:
    return (is_scalar(value) or bool(family_of(value))) and not value


def _find_kept(
    plan: Plan, project: Project, other_main: types.ModuleType | None, refused: dict[str, str]
) -> tuple[dict[str, Place], list[str]]:
    """By their new names, and those that only the new code has. A rename may have been made already."""
    kept, fresh = {}, []
    for it in plan["keep"]:
        new, old = it["new"], it["old"]
        place = project.find(old) or project.find(new)
        if isinstance(place, str):
            place = project.find(new) if isinstance(project.find(new), Place) else place
        if isinstance(place, str):
            refused[old] = f"is in `keep`, but the old code's `{place}` has no such part"
        elif place and (why := _why_ambiguous(place, project.main, other_main)):
            refused[old] = why
        elif place:
            kept[new] = place
        elif new == old:
            fresh.append(new)
        else:
            refused[old] = f"is to become `{new}`, but the old code has neither"
    return kept, fresh


def _why_ambiguous(place: Place, main: types.ModuleType, other_main: types.ModuleType | None) -> str | None:
    ours, theirs = vars(main), vars(other_main) if other_main else {}
    name = place.variable
    if name in ours and name in theirs and (ours[name] is not theirs[name] or not can_be_filled(ours[name])):
        return "exists twice, since main.py has also been imported as `main`: move it to another module"
    return None


def _find_suspended(plan: Plan, project: Project) -> tuple[dict[str, list[str]], dict[str, list[str]]]:
    """Those that may be abandoned, and the others. A paused program's would wait for ever."""
    found, meant = suspended.find(project), suspended.meant_by(project, plan["restart"])
    if plan["is_paused"]:
        return found, {}
    if found.keys() - meant:
        # A generator that nobody will read on may be part of a cycle.
        gc.collect()
        found = suspended.find(project)
    abandoned = {name: found.pop(name) for name in sorted(found.keys() & meant)}
    return abandoned, dict(sorted(found.items()))


def _pack(kept: dict[str, Place], refused: dict[str, str]) -> Packer:
    """Takes what cannot be packed out of `kept`."""
    packer = Packer()
    for name, place in kept.items():
        try:
            packer.add(place.value)
        except CannotCarry as error:
            paths = ", ".join(f"`{it}`" for it in parts(place.name, place.value, set()))
            refused[place.name] = f"{error}; " + (f"keep its parts instead: {paths}" if paths else "put it in `drop`")
            del kept[name]
            return _pack(kept, refused)
    return packer


def _left_beside(kept: dict[str, Place], project: Project, dropped: set[str]) -> dict[str, str]:
    """The other containers of an object of which parts are kept, each with its path in the new code."""
    seen, beside = {id(it.value) for it in kept.values()}, {}
    for new, place in kept.items():
        variable = project.find(place.variable)
        if isinstance(variable, Place) and place.name != place.variable and place.variable not in dropped:
            rest = place.name.removeprefix(place.variable)
            renamed = new.removesuffix(rest) if new.endswith(rest) else place.variable
            for path in parts(place.variable, variable.value, seen):
                if not any(is_within(path, it) for it in [*dropped, *(it.name for it in kept.values())]):
                    beside[path] = renamed + path.removeprefix(place.variable)
    return beside


def _survey(unlisted: dict[str, Any], kept: dict[str, Place]) -> dict[str, Any]:
    """What a dry run needs to propose a list for each."""
    seen = {id(it) for it in [*unlisted.values(), *(place.value for place in kept.values())]}
    survey = {}
    for name, value in unlisted.items():
        can_carry = not why_not(value)
        whole = None if can_carry or family_of(value) else value
        empty = list(parts(name, whole, set(), are_empty=True))
        found = {"parts": list(parts(name, whole, seen)), "empty_parts": empty}
        survey[name] = {"can_carry": can_carry, **found}
    return survey
