"""Builds what is in ../guests, once for all the tests of a run."""

import fcntl
import os
import shutil
import subprocess
import sys

from .paths import BIN, BUILT, GUESTS, REPOSITORY
from .verdict import unsure


def guest(name):
    """The module of a C file, or of a project that `driftwood build` takes."""
    folder = f"{BUILT}/{name}"
    module = f"{folder}/guest.wasm"
    with open(f"{folder}.lock", "w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        if os.path.exists(module):
            return module
        if name.endswith(".c"):
            os.makedirs(folder, exist_ok=True)
            zig = [sys.executable, "-m", "ziglang", "cc", "--target=wasm32-wasi", "-O2", "-s", "-w"]
            cache = f"{REPOSITORY}/.deps/known-issues/zig-cache"
            caches = {"ZIG_GLOBAL_CACHE_DIR": cache, "ZIG_LOCAL_CACHE_DIR": cache}
            _build([*zig, f"{GUESTS}/{name}", "-o", module], env={**os.environ, **caches})
        else:
            shutil.copytree(f"{GUESTS}/{name}", folder, dirs_exist_ok=True)
            with open(f"{folder}/driftwood.toml", "w") as manifest:
                manifest.write('name = "guest"\nmodule = "guest.wasm"\n')
            _build([BIN, "build", folder])
    return module


def _build(command, env=None):
    done = subprocess.run(command, env=env, capture_output=True, text=True)
    if done.returncode:
        unsure(f"the guest did not build: {done.stdout}{done.stderr}")
