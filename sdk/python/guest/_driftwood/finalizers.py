"""Does what CPython does as it frees its objects at the end. A program's end frees nothing."""

import contextlib
import gc
import io
import sys
import threading

from . import scheduler

# These are only flushed, and last, since a finalizer may yet write to one.
FILES = (io.TextIOWrapper, io.BufferedWriter, io.BufferedRandom)
BENEATH_FILES = (io.BufferedReader, io.BytesIO, io.FileIO, io.StringIO)

# Keeps each object that has been finalized from being freed, and so finalized again.
_finalized = []


def run():
    """What the build has made is frozen, and is left out."""
    gc.collect()
    found = list(filter(_has_finalizer, gc.get_objects()))
    if found and scheduler.has_others():
        # What only a daemon thread holds is never freed, and may be in the middle of its work.
        in_modules = _held_by_modules()
        found = [it for it in found if id(it) in in_modules]
    _finalized.extend(found)
    for it in found:
        try:
            type(it).__del__(it)
        except BaseException as error:
            with contextlib.suppress(Exception):
                print(f"Exception ignored while finalizing a {type(it).__name__}:", file=sys.stderr)
                sys.__excepthook__(type(error), error, error.__traceback__.tb_next)


def flush_files():
    for it in gc.get_objects():
        if issubclass(type(it), FILES):
            with contextlib.suppress(Exception):
                it.flush()


def _has_finalizer(it):
    kind = type(it)
    is_defined = any("__del__" in vars(base) for base in kind.__mro__)
    return is_defined and kind not in FILES + BENEATH_FILES and not gc.is_finalized(it)


def _held_by_modules():
    """The addresses of what can be reached from one, but not through a thread."""
    found, pending = set(), [sys.modules]
    skipped = id(threading._active)
    while pending:
        for it in gc.get_referents(pending.pop()):
            if id(it) not in found and id(it) != skipped and gc.is_tracked(it):
                found.add(id(it))
                pending.append(it)
    return found
