"""The old code's side of a hand-over."""

import gc
import io
import json
import types
from collections.abc import Iterator
from typing import Any

from . import start, suspended
from .adapting import shape_of
from .answers import (
    MUST_WAIT,
    Answer,
    Plan,
    Refused,
    dropped_by,
    refusal,
    why_ambiguous,
    without_collections,
)
from .by_value import is_evidence
from .kinds import Step, indexed, is_code, is_open, is_scalar, kinds_of, path_to
from .packing import Instances, Packer
from .parts import Proposal, beside
from .project import Place, Project, is_within
from .rebuilding import CannotCarry
from .stateless import test_for

Names = dict[str, list[str]]


@without_collections()
def give(plan: Plan, main: types.ModuleType, other_main: types.ModuleType | None) -> Answer:
    """A dry run goes on after a refusal, so that it finds them all."""
    if start.failure:
        return refusal({"[upgrade]": f"cannot tell what has changed, since the program's start could not be noted: {start.failure}"})
    project, refused = Project(main), Refused()
    kept, fresh = _find_kept(plan, project, other_main, refused)
    variables, constants = project.variables()
    dropped, paths = dropped_by(plan, project), [it.name for it in kept.values()]

    def is_listed(name: str) -> bool:
        return any(
            is_within(name, it.variable) and (is_within(it.name, name) or is_within(name, it.name))
            for it in kept.values()
        )

    unlisted = {
        name: (it.first, it.value)
        for name, it in variables.items()
        if not is_listed(name) and name not in refused and not any(project.covers(entry, name) for entry in dropped)
    }
    holders = [
        it
        for it in map(project.find, {it.variable: 0 for it in kept.values() if it.name != it.variable})
        if isinstance(it, Place)
    ]
    unlisted |= {path: (first, value) for it in holders for path, first, value in beside(project, it, paths, dropped)}
    absent = f", and the old code has no {' or '.join(f'`{it}`' for it in fresh)}" if fresh else ""
    refused |= dict.fromkeys(unlisted, f"is in neither `keep` nor `drop`{absent}")
    if refused and not plan["is_dry_run"]:
        return refusal(refused)

    abandoned, waiting, holding = _find_suspended(plan, project)
    if waiting and not plan["is_dry_run"]:
        return MUST_WAIT, "; ".join(f"`{it}` is suspended, and is not in `restart`" for it in waiting).encode()
    constants = {name: it for name, it in constants.items() if not is_listed(name)}
    divided = {it.name: it.value for it in holders}
    packer = _pack(project, kept, constants | divided, dropped, refused)
    refused |= dict(_flush_files()) if plan["is_dry_run"] or not refused else {}
    if refused and not plan["is_dry_run"]:
        return refusal(refused)

    proposal = Proposal(project)
    for name, (first, value) in unlisted.items():
        proposal.add(name, first, value)
    for name in [name for name in proposal.keep if any(is_within(it, name) for it in paths)]:
        proposal.keep.remove(name)
        proposal.undecided[name] = "has changed beside its kept parts: keep it in their place, or drop the rest"
    findings = {
        "carried": [new if new == it.name else f"{new}={it.name}" for new, it in kept.items()],
        "dropped": [name for name in variables if name in dropped and not is_listed(name)],
        "constants": list(constants),
        "fresh": fresh,
        "refused": refused,
        "waiting": waiting,
        "abandoned": abandoned,
        "holding": holding,
        "proposal": {"keep": proposal.keep, "drop": proposal.drop, "undecided": proposal.undecided},
    }
    imported_as = {name: it["__name__"] for name, it in project.modules.items()}
    contents = {"names": list(kept), "beside": {}, "imported_as": imported_as}
    return 200, b"\n".join([json.dumps(findings).encode(), json.dumps(contents).encode(), packer.file.getvalue()])


def _find_kept(
    plan: Plan, project: Project, other_main: types.ModuleType | None, refused: Refused
) -> tuple[dict[str, Place], list[str]]:
    """By their new names, and those that only the new code has. A rename may have been made already."""
    kept, fresh = {}, []
    for it in [it for it in plan["keep"] if not is_evidence(it["new"])]:
        new, old = it["new"], it["old"]
        place = project.find(old) or project.find(new)
        if isinstance(place, str):
            place = project.find(new) if isinstance(project.find(new), Place) else place
        if isinstance(place, str):
            refused[old] = f"is in `keep`, but the old code's `{place}` has no such part"
        elif place and (why := why_ambiguous(place, project, other_main)):
            refused[old] = why
        elif place:
            kept[new] = place
        elif new == old:
            fresh.append(new)
        else:
            refused[old] = f"is to become `{new}`, but the old code has neither"
    return kept, fresh


def _find_suspended(plan: Plan, project: Project) -> tuple[Names, Names, Names]:
    """Those that may be abandoned, the others, and the state in their locals. A paused program's would wait for ever."""
    (found, holding), meant = suspended.find(project), suspended.meant_by(project, plan["restart"])
    if plan["is_paused"]:
        return found, {}, {}
    if found.keys() - meant:
        # A generator that nobody will read on may be part of a cycle.
        gc.collect()
        found, holding = suspended.find(project)
    abandoned = {name: found.pop(name) for name in sorted(found.keys() & meant)}
    return abandoned, dict(sorted(found.items())), holding


def _pack(
    project: Project, kept: dict[str, Place], unkept: dict[str, Any], dropped: set[str], refused: Refused
) -> Packer:
    """Takes what cannot be packed out of `kept`."""
    packer, instances = Packer(), dict[str, Instances]()
    for name, place in kept.items():
        try:
            instances[name] = packer.add(place.value)
        except CannotCarry as error:
            proposal = Proposal(project)
            proposal.add(place.name, place.first, place.value)
            paths = ", ".join(f"`{it}`" for it in proposal.keep)
            refused[place.name] = f"{error}; " + (
                f"keep its parts instead: {paths}" if paths else "put it in `drop` to do without it"
            )
            del kept[name]
            return _pack(project, kept, unkept, dropped, refused)
    outer = {name: it for name, it in unkept.items() if not is_scalar(it)}
    sharing = _Sharing(project, packer.memo.copy() if outer else {}, [it.name for it in kept.values()], dropped)
    packer.dump([(name, *it) for name, value in outer.items() for it in sharing.within(value, name, [])])
    for name, place in kept.items():
        shapes = [(cls, held, shape_of(cls)) for cls, held in instances[name].items()]
        packer.dump((start.origin_of(place.first, place.value, place.name, {}), shapes))
    return packer


class _Sharing:
    """Finds the objects that the kept variables have in common with what comes from the new code."""

    def __init__(self, project: Project, saved: dict[int, Any], kept: list[str], dropped: set[str]) -> None:
        self._named, self._saved, self._kept, self._dropped = project.named, saved, kept, dropped
        self._met: set[int] = set()

    def within(self, value: Any, path: str, steps: list[Step]) -> Iterator[tuple[list[Step], Any, bool]]:
        """Each with the steps to it, and whether it holds a kept part."""
        is_holder = any(is_within(it, path) for it in self._kept)
        if path in self._kept or is_scalar(value) or is_code(value) or not is_open(value):
            return
        is_dropped = any(is_within(path, it) for it in self._dropped)
        if not is_holder and (is_dropped or id(value) in self._met or steps and id(value) in self._named):
            return
        self._met.add(id(value))
        if id(value) in self._saved and not isinstance(value, tuple):
            yield steps, value, is_holder
            if not is_holder:
                return
        for step, member in () if test_for(type(value)) else indexed(value).items():
            yield from self.within(member, path_to(path, step), [*steps, step])


def _flush_files() -> Iterator[tuple[str, str]]:
    """The old code ends without closing them. Yields those that fail."""
    objects = gc.get_objects()
    kinds = {id(it) for it in kinds_of(objects) if io.IOBase.__base__ in it.__mro__}
    for file in [it for it in objects if id(type(it)) in kinds]:
        try:
            name = getattr(file, "name", None)
            # One that is on a connection has a number or no name, and ends with that.
            if (
                isinstance(name, (str, bytes))
                or hasattr(name, "__fspath__")
                or isinstance(name, int)
                and file.seekable()
            ):
                file.flush() if not file.closed and file.writable() else None
        except ValueError:
            # It has been detached or closed.
            continue
        except OSError as error:
            yield str(name), f"cannot be flushed: {error}"
