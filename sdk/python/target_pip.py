"""pip, resolving for the interpreter that programs run on and not for the one that runs pip.

Usage: `target_pip.py install ARGUMENT...`, or `target_pip.py source NAME==VERSION DIRECTORY`.

pip has options for the target's version and tags, but none for its environment markers or for the
order of preference below. This sets them from inside, which is why toolchain.txt pins pip.
"""

import os
import shutil
import sys

import host  # noqa: F401. It puts the pinned pip on the path.
from pip._internal.cli import cmdoptions
from pip._internal.cli.main import main
from pip._internal.models.target_python import TargetPython
from pip._internal.operations import prepare
from pip._vendor.packaging import markers, tags

VERSION = (3, 14)

MARKERS = {
    "implementation_name": "cpython",
    "implementation_version": "3.14.0",
    "os_name": "posix",
    "platform_machine": "wasm32",
    "platform_python_implementation": "CPython",
    "platform_release": "0.0.0",
    "platform_system": "wasi",
    "platform_version": "0.0.0",
    "python_full_version": "3.14.0",
    "python_version": "3.14",
    "sys_platform": "wasi",
}

WASM = ["pyemscripten_2026_0_wasm32"]
LINUX = [f"manylinux_2_{minor}_x86_64" for minor in range(40, 4, -1)] + ["manylinux2014_x86_64"]


def tags_for(platforms):
    every = [*tags.cpython_tags(VERSION, ["cp314"], platforms), *tags.compatible_tags(VERSION, "cp314", platforms)]
    return [tag for tag in every if tag.platform in platforms]


# Pure Python comes first, because all compiled code is linked into every program, used or not.
# A wheel for Linux is the last resort: install.py keeps its Python files and replaces the rest.
TAGS = tags_for(["any"]) + tags_for(WASM) + tags_for(LINUX)


def fetch_source(requirement, directory):
    """Stops pip once it has unpacked the source, and before it builds that for this machine."""

    def keep(unpacked, *arguments, **options):
        shutil.copytree(unpacked.source_dir, directory, dirs_exist_ok=True)
        os._exit(0)  # pip would report `SystemExit` as a crash.

    prepare._get_prepared_distribution = keep
    return pip("download", "--no-deps", "--no-binary=:all:", f"--dest={directory}", requirement)


def pip(command, *arguments):
    return main([command, "--python-version=3.14", "--disable-pip-version-check", *arguments])


if __name__ == "__main__":
    markers.default_environment = lambda: dict(MARKERS)
    TargetPython.get_sorted_tags = lambda self: TAGS
    # It forbids source distributions, lest they be compiled for this machine. install.py sees to that.
    cmdoptions.check_dist_restriction = lambda *arguments, **options: None
    sys.exit(fetch_source(*sys.argv[2:]) if sys.argv[1] == "source" else pip(*sys.argv[1:]))
