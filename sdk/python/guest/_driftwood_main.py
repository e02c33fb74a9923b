"""The component's entry point.

This module's body runs once, during the build, and every program starts from the memory that it
leaves. The project's own code runs only in `run`, so that it sees its environment, the clock and
entropy as any script would.
"""

import sys

sys.dont_write_bytecode = True

# Other modules keep what they find in the ones that these two change.
import _driftwood.threads
import _driftwood.blocking

import atexit
import os
import runpy
import shutil
import threading
import traceback

from wit_world import exports
from wit_world.imports.exit import exit_with_code

import _driftwood.absent
import _driftwood.adapt
import _driftwood.extensions
import _driftwood.pairs
from _driftwood import draws, entropy, preload, scheduler, share, upgrade

# Where build.py has things mounted during the build.
PROJECT, LIBRARY_COPY = "/2", "/3"


class Run(exports.Run):
    def run(self):
        entropy.renew()
        draws.from_host()
        upgrade.answer_in_front()
        scheduler.is_building = False
        os.chdir("/app")
        os.environ.setdefault("HOME", "/tmp")
        sys.stdout.reconfigure(line_buffering=True)
        status = run_main()
        threading._shutdown()
        atexit._run_exitfuncs()
        sys.stdout.flush()
        sys.stderr.flush()
        exit_with_code(status & 0xFF)


def run_main():
    try:
        runpy.run_path("/app/main.py", run_name="__main__")
    except SystemExit as exit:
        if exit.code is None or isinstance(exit.code, int):
            return exit.code or 0
        print(exit.code, file=sys.stderr)
        return 1
    except BaseException:
        traceback.print_exc()
        return 1
    return 0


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
del os.environ["HOME"]
sys.path.insert(0, "/app")
sys.path_importer_cache.clear()
share.seal(f"{LIBRARY_COPY}/objects")
