"""Keeps the build's time out of programs, whose own clocks know nothing of it."""

import contextlib
import datetime
import gc
import logging
import os
import sys
import time
import types

from . import builtin

# Those that are fine enough to seed a generator or to measure a duration.
READINGS = [f"{name}{unit}" for name in ("clock_gettime", "monotonic", "perf_counter", "time") for unit in ("", "_ns")]

_monotonic_ns = time.monotonic_ns
_started_ns = 0


def start():
    """Called as a program starts."""
    global _started_ns
    _started_ns, logging._startTime = _monotonic_ns(), time.time_ns()


def _process_time_ns():
    """WASI has no clock of the processor. The C library counts all time instead, but from the build."""
    return time.monotonic_ns() - _started_ns


builtin.replace(time, process_time=lambda: _process_time_ns() / 1e9, process_time_ns=_process_time_ns)
builtin.replace(os, times=lambda: os.times_result([time.process_time(), 0.0, 0.0, 0.0, time.monotonic()]))


@contextlib.contextmanager
def watched(note_reading):
    """Calls `note_reading` at each. A library that keeps one of these functions keeps a working one."""

    def watching(original):
        def read(*arguments, **options):
            if note_reading:
                note_reading()
            return original(*arguments, **options)

        read.__wrapped__ = original
        return read

    originals = {name: getattr(time, name) for name in READINGS}
    builtin.replace(time, **{name: watching(original) for name, original in originals.items()})
    # The class refuses new attributes, but its dictionary does not.
    [members] = gc.get_referents(vars(datetime.datetime))
    methods = {name: members[name] for name in ("now", "utcnow")}
    _kept.append(watchers := {name: classmethod(watching(method)) for name, method in methods.items()})
    _set_members(members, watchers)
    try:
        yield
    finally:
        note_reading = None
        _set_members(members, methods)
        replaced = {id(getattr(time, name)): original for name, original in originals.items()}
        for module in [it for it in sys.modules.values() if isinstance(it, types.ModuleType)]:
            variables = object.__getattribute__(module, "__dict__")
            variables.update({name: replaced[id(it)] for name, it in variables.items() if id(it) in replaced})


# Code that has looked a member up refers to it without counting.
_kept = []


def _set_members(members, new):
    members.update(new)
    sys._clear_internal_caches()
