"""Builds what is in ../guests, once for all the tests of a run."""

import fcntl
import os
import shutil
import subprocess
import sys

from .paths import BIN, BUILT, GUESTS, REPOSITORY, WORK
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


def project(files, manifest="", app="app"):
    """Builds a Python or TypeScript project from its files' names and text. Returns its folder."""
    folder = f"{WORK}/{app}"
    os.makedirs(folder, exist_ok=True)
    files = {**files, "driftwood.toml": f'name = "{app}"\nmodule = "app.wasm"\n{manifest}\n'}
    if "main.js" in files:
        files["package.json"] = '{"type": "module"}'
    for name, text in files.items():
        with open(f"{folder}/{name}", "w") as file:
            file.write(text)
    _build([BIN, "build", folder])
    return folder


def run_alone(folder, *flags):
    """What `driftwood run` prints."""
    done = subprocess.run([BIN, "run", folder, *flags], capture_output=True, text=True)
    return (done.stdout + done.stderr).strip()


def compare(folder, expected, *flags):
    """Runs a program that prints `name value` lines. Describes those that are not as `expected`."""
    output = run_alone(folder, *flags)
    got = dict(line.split(" ", 1) for line in output.splitlines() if " " in line)
    if missing := [name for name in expected if name not in got]:
        unsure(f"the program did not report {missing}: {output[-600:]}")
    return [f"{name} is {got[name]}, not {it}" for name, it in expected.items() if got[name] != it]


def _build(command, env=None):
    done = subprocess.run(command, env=env, capture_output=True, text=True)
    if done.returncode:
        unsure(f"the guest did not build: {done.stdout}{done.stderr}")
