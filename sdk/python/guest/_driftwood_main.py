"""The component's entry point.

This module's body runs once, during the build, and every program starts from the memory that it
leaves. The project's own code runs only in `run`, so that it sees its environment, the clock and
entropy as any script would.
"""

import sys

sys.dont_write_bytecode = True

# Other modules keep what they find in the ones that these change.
import _driftwood.permissions
import _driftwood.working_directory
import _driftwood.threads
import _driftwood.blocking
import _driftwood.lookahead

import atexit
import os
import shutil
import threading
import types

from wit_world import exports
from wit_world.imports.exit import exit_with_code

import _driftwood.absent
import _driftwood.adapt
import _driftwood.calls
import _driftwood.extensions
import _driftwood.pairs
import _driftwood.signals
import _driftwood.sqlite
import _driftwood.transports
from _driftwood import clocks, draws, entropy, finalizers, hooks, local_time, preload, scheduler, share, upgrade, users

# Where build.py has things mounted during the build.
PROJECT, LIBRARY_COPY = "/2", "/3"

MAIN = "/app/main.py"

# CPython's status for output that it could not write at the end.
FLUSH_FAILED = 120


class Run(exports.Run):
    def run(self):
        clocks.start()
        local_time.start()
        entropy.renew()
        draws.from_host()
        users.start()
        upgrade.answer_in_front()
        scheduler.is_building = False
        hooks.start()
        os.chdir("/app")
        os.environ.setdefault("HOME", "/tmp")
        sys.stdout.reconfigure(line_buffering=True)
        status = run_main()
        if not succeeds(threading._shutdown):
            status = status or 1
        atexit._run_exitfuncs()
        succeeds(finalizers.run)
        for stream in (sys.stdout, sys.stderr, sys.__stdout__, sys.__stderr__):
            if stream is not None and not getattr(stream, "closed", False) and not succeeds(lambda: stream.flush()):
                status = FLUSH_FAILED
        finalizers.flush_files()
        exit_with_code(status & 0xFF)


def run_main():
    """Not with `runpy`, which would take `__main__` away from the threads that outlive it."""
    main = sys.modules["__main__"] = types.ModuleType("__main__")
    main.__file__, sys.argv[:1] = MAIN, [MAIN]
    try:
        with open(MAIN, "rb") as file:
            code = compile(file.read(), MAIN, "exec")
        exec(code, vars(main))
    except SystemExit as exit:
        if exit.code is None or isinstance(exit.code, int):
            return exit.code or 0
        succeeds(lambda: print(exit.code, file=sys.stderr))
        return 1
    except BaseException as error:
        error.__traceback__ = error.__traceback__.tb_next
        succeeds(lambda: sys.excepthook(type(error), error, error.__traceback__))
        return 1
    return 0


def succeeds(step):
    """An exception that left `run` would be a trap, and take the place of the program's own status."""
    try:
        step()
    except BaseException as error:
        sys.__excepthook__(type(error), error, error.__traceback__)
        return False
    return True


def copy_standard_library():
    """It exists only inside componentize-py, which mounts it for the build alone."""
    for directory, children, names in os.walk("/python"):
        children[:] = [child for child in children if child not in ("__pycache__", "idlelib", "test")]
        destination = directory.replace("/python", LIBRARY_COPY, 1)
        for child in children:
            os.makedirs(f"{destination}/{child}", exist_ok=True)
        for name in names:
            if name.endswith(".py"):
                shutil.copyfile(f"{directory}/{name}", f"{destination}/{name}")


sys.path[:] = ["/python", "/0", "/1"]
copy_standard_library()
# Libraries look at both as they are imported. Programs get their own environment.
os.chdir("/0")
os.environ["HOME"] = "/tmp"
preload.libraries_of(PROJECT, f"{LIBRARY_COPY}/plan.json")
with open(f"{LIBRARY_COPY}/loaded", "w") as listing:
    listing.write("\n".join(sys.modules))
del os.environ["HOME"], listing
sys.path.insert(0, "/app")
sys.path_importer_cache.clear()
share.seal(f"{LIBRARY_COPY}/objects")
