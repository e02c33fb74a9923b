"""Keeps the build's time out of programs, whose own clocks know nothing of it."""

import contextlib
import datetime
import logging
import os
import sys
import time
import types

from . import builtin

READINGS = [f"{name}{unit}" for name in ("clock_gettime", "monotonic", "perf_counter", "time") for unit in ("", "_ns")]
# Those that read the calendar unless they are given a time, and its place among their arguments.
CALENDAR = {"asctime": 0, "ctime": 0, "gmtime": 0, "localtime": 0, "strftime": 1}
# The program's own `TZ` decides these.
ZONE = ("altzone", "daylight", "timezone", "tzname")
METHODS = {datetime.date: ["today"], datetime.datetime: ["now", "utcnow"]}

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

    def watching(original, time_at=None):
        def read(*arguments, **options):
            if note_reading and (time_at is None or len(arguments) <= time_at or arguments[time_at] is None):
                note_reading()
            return original(*arguments, **options)

        read.__wrapped__ = original
        return read

    originals = {name: getattr(time, name) for name in [*READINGS, *CALENDAR]}
    builtin.replace(time, **{name: watching(original, CALENDAR.get(name)) for name, original in originals.items()})
    methods = {owner: {name: vars(owner)[name] for name in names} for owner, names in METHODS.items()}
    for owner, members in methods.items():
        builtin.set_members(owner, {name: classmethod(watching(method)) for name, method in members.items()})
    zone = {name: vars(time).pop(name) for name in ZONE}

    def read_zone(name):
        if name not in zone:
            raise AttributeError(f"module 'time' has no attribute '{name}'")
        # These two look again whenever they are used.
        if sys._getframe(1).f_globals.get("__name__") not in ("_strptime", "_driftwood.local_time"):
            note_reading()
        return zone[name]

    time.__getattr__ = read_zone
    try:
        yield
    finally:
        note_reading = None
        del time.__getattr__
        vars(time).update(zone | vars(time))
        for owner, members in methods.items():
            builtin.set_members(owner, members)
        replaced = {id(getattr(time, name)): original for name, original in originals.items()}
        for module in [it for it in sys.modules.values() if isinstance(it, types.ModuleType)]:
            variables = object.__getattribute__(module, "__dict__")
            variables.update({name: replaced[id(it)] for name, it in variables.items() if id(it) in replaced})
