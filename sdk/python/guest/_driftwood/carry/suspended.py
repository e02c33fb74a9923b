"""Finds the project's functions that have begun or are due, and have not ended."""

import functools
import gc
import sys
import types
from collections.abc import Iterator
from typing import Any

from .project import Project, dotted
from .source import module_of

FRAME_ATTRIBUTES = {
    types.CoroutineType: "cr_frame",
    types.GeneratorType: "gi_frame",
    types.AsyncGeneratorType: "ag_frame",
}


def find(project: Project) -> dict[str, list[str]]:
    """Their names, each with its locals. A module's top level does not count."""
    found: dict[str, list[str]] = {}
    for code, names in _stacks_and_timers():
        module = module_of(code.co_filename)
        if module is not None and code.co_name != "<module>":
            functions = project.sources[module].functions if module in project.sources else {}
            name = dotted(module, functions.get((code.co_firstlineno, code.co_name), code.co_name))
            found[name] = sorted({*found.get(name, ()), *filter(str.isidentifier, names)})
    return found


def meant_by(project: Project, restart: list[str]) -> set[str]:
    """A name may leave out its module or what encloses it, if only one function ends like that."""
    every = {dotted(module, it) for module, text in project.sources.items() for it in text.functions.values()}
    meant = set(restart)
    for name in meant - every:
        fitting = [it for it in every if it.endswith(f".{name}")]
        meant.update(fitting if len(fitting) == 1 else ())
    return meant


def _stacks_and_timers() -> Iterator[tuple[types.CodeType, list[str]]]:
    frames: list[Any] = []
    for top in sys._current_frames().values():
        frame: types.FrameType | None = top
        while frame:
            frames.append(frame)
            frame = frame.f_back
    handle = getattr(sys.modules.get("asyncio.events"), "TimerHandle", None)
    timer = getattr(sys.modules.get("threading"), "Timer", None)
    kinds, due = {*FRAME_ATTRIBUTES, handle, timer}, []
    # What the build has made is frozen, and so is not in this list.
    for it in [it for it in gc.get_objects() if type(it) in kinds]:
        if type(it) is handle:
            due += [it._callback] if it._scheduled and not it._cancelled else []
        elif type(it) is timer:
            due += [it.function] if it.is_alive() and not it.finished.is_set() else []
        else:
            frames.append(getattr(it, FRAME_ATTRIBUTES[type(it)]))
    for it in frames:
        if it and module_of(it.f_code.co_filename) is not None:
            yield it.f_code, list(it.f_locals)
    for callback in due:
        while isinstance(callback, functools.partial):
            callback = callback.func
        if code := getattr(callback, "__code__", None):
            yield code, []
