"""Finds the project's functions that have begun or are due, and have not ended."""

import dis
import functools
import gc
import sys
import types
from collections.abc import Iterator
from typing import Any

from .kinds import is_code, is_scalar
from .project import Project, dotted
from .source import module_of
from .stateless import is_stateless

FRAME_ATTRIBUTES = {
    types.CoroutineType: "cr_frame",
    types.GeneratorType: "gi_frame",
    types.AsyncGeneratorType: "ag_frame",
}


# What `restart` calls a transaction that has been neither committed nor rolled back.
TRANSACTION = "sqlite3.transaction"


def find(project: Project) -> tuple[dict[str, list[str]], dict[str, list[str]]]:
    """Their names with their locals, and with those locals that may be state. A module's top level does not count."""
    found: dict[str, list[str]] = {}
    holding: dict[str, list[str]] = {}
    for code, frame in _stacks_and_timers():
        module = code and module_of(code.co_filename)
        if not code:
            found[TRANSACTION] = []
        elif module is not None and code.co_name != "<module>":
            functions = project.sources[module].functions if module in project.sources else {}
            name = dotted(module, functions.get((code.co_firstlineno, code.co_name), code.co_name))
            found[name] = sorted({*found.get(name, ()), *filter(str.isidentifier, frame.f_locals if frame else ())})
            if frame and module in project.sources and (held := _state_of(frame, project, module)):
                holding[name] = sorted({*holding.get(name, ()), *held})
    return found, holding


def _state_of(frame: types.FrameType, project: Project, module: str) -> list[str]:
    """The locals that outlast a pass of the loop in which it waits. A new call gets its plain arguments again."""
    code, line = frame.f_code, frame.f_lineno or 0
    loops = [first for first, last in project.sources[module].loops if code.co_firstlineno <= first <= line <= last]
    since = min(loops, default=line)
    stored: set[str] = set()
    read: set[str] = set(code.co_cellvars)
    for it in dis.get_instructions(code):
        at = it.positions and it.positions.lineno or 0
        names = it.argval if isinstance(it.argval, tuple) else [it.argval]
        if "FAST" in it.opname or "DEREF" in it.opname:
            stored.update(names if "STORE" in it.opname and at < since else ())
            read.update(names if "LOAD" in it.opname and at >= since else ())
    arguments = code.co_varnames[: code.co_argcount + code.co_kwonlyargcount]

    def is_state(name: str, value: object) -> bool:
        if name in code.co_cellvars and dotted(module, code.co_qualname, name) in project.spots:
            return False
        if is_scalar(value):
            return name in stored and name in read
        return (name in stored or name in arguments) and not (
            id(value) in project.values or is_code(value) or is_stateless(value)
        )

    return [name for name, value in frame.f_locals.items() if is_state(name, value)]


def meant_by(project: Project, restart: list[str]) -> set[str]:
    """A name may leave out its module or what encloses it, if only one function ends like that."""
    every = {dotted(module, it) for module, text in project.sources.items() for it in text.functions.values()}
    meant = set(restart)
    for name in meant - every:
        fitting = [it for it in every if it.endswith(f".{name}")]
        meant.update(fitting if len(fitting) == 1 else ())
    return meant


def _stacks_and_timers() -> Iterator[tuple[types.CodeType | None, types.FrameType | None]]:
    """What is only due has no frame, and a transaction has no code."""
    frames: list[Any] = []
    for top in sys._current_frames().values():
        frame: types.FrameType | None = top
        while frame:
            frames.append(frame)
            frame = frame.f_back

    def kind(module: str, name: str) -> Any:
        return getattr(sys.modules.get(module), name, None)

    handle, timer, work = (
        kind("asyncio", "TimerHandle"),
        kind("threading", "Timer"),
        kind("concurrent.futures.thread", "_WorkItem"),
    )
    future, event, database = kind("asyncio", "Future"), kind("sched", "scheduler"), kind("sqlite3", "Connection")
    kinds, due = set(map(id, [*FRAME_ATTRIBUTES, handle, timer, work, future, event, database])), []
    # What the build has made is frozen, and so is not in this list.
    for it in [it for it in gc.get_objects() if id(type(it)) in kinds]:
        if type(it) is handle:
            due += [it._callback] if it._scheduled and not it._cancelled else []
        elif type(it) is timer:
            due += [it.function] if it.is_alive() and not it.finished.is_set() else []
        elif type(it) is work:
            due += [] if it.future.done() else [it.task[0] if hasattr(it, "task") else it.fn]
        elif type(it) is future:
            due += [] if it.done() else [callback for callback, _ in it._callbacks or ()]
        elif type(it) is event:
            due += [entry.action for entry in it.queue]
        elif type(it) is database:
            yield from [(None, None)] if _is_in_transaction(it) else []
        else:
            frames.append(getattr(it, FRAME_ATTRIBUTES[type(it)]))
    for it in frames:
        if it and module_of(it.f_code.co_filename) is not None:
            yield it.f_code, it
    for callback in due:
        while isinstance(callback, functools.partial):
            callback = callback.func
        if code := getattr(callback, "__code__", None):
            yield code, None


def _is_in_transaction(connection: Any) -> bool:
    try:
        # Without autocommit, one is always open.
        return connection.in_transaction and getattr(connection, "autocommit", True) is not False
    except sys.modules["sqlite3"].Error:
        return False
