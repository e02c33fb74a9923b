"""The helpers of guests/_apps.py, and a few more."""

import importlib.util
import json
import os
import shutil
import subprocess

_spec = importlib.util.spec_from_file_location(
    "_guest_apps",
    os.path.join(os.path.dirname(os.path.dirname(os.path.abspath(__file__))), "guests", "_apps.py"),
)
_guests = importlib.util.module_from_spec(_spec)
_spec.loader.exec_module(_guests)
ENV, build, compare, lib, run, server = (
    _guests.ENV,
    _guests.build,
    _guests.compare,
    _guests.lib,
    _guests.run,
    _guests.server,
)

WORKSPACE = '[workspace]\nsize = "1GiB"'


def package(**dependencies):
    """The text of a package.json. `_` in a name stands for `-`."""
    return json.dumps(
        {
            "type": "module",
            "dependencies": {
                name.replace("_", "-"): version for name, version in dependencies.items()
            },
        }
    )


def try_build(files, manifest="", app="app"):
    """As `build`, but returns the folder and what a failed build said, or None."""
    folder = f"{lib.WORK}/projects/{lib.NAME}-{app}"
    os.makedirs(folder, exist_ok=True)
    for name, text in {
        **files,
        "driftwood.toml": f'name = "{app}"\nmodule = "app.wasm"\n{manifest}\n',
    }.items():
        with open(f"{folder}/{name}", "w") as file:
            file.write(text)
    done = subprocess.run(
        [lib.BIN, "build", folder], env=ENV, capture_output=True, text=True, timeout=900
    )
    return folder, (done.stdout + done.stderr if done.returncode else None)


def scratch(name):
    """An empty folder under WORK."""
    folder = f"{lib.WORK}/scratch/{lib.NAME}-{name}"
    shutil.rmtree(folder, ignore_errors=True)
    os.makedirs(folder)
    return folder
