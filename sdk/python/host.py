"""What the scripts in this directory share. They run on the author's machine, with its Python."""

import codecs
import os
import shutil
import subprocess
import sys
from pathlib import Path

SDK = Path(__file__).parent

# Outlives this version of the SDK. `packages` in it has what toolchain.txt lists.
TOOLCHAIN = SDK.parent
sys.path.insert(0, str(TOOLCHAIN / "packages"))


def fail(problem, remedy):
    sys.exit(f"{problem}\nhelp: {remedy}")


def note(text):
    """`driftwood build` passes on what these scripts print as they go, and keeps stderr for errors."""
    print(f"note: {text}", flush=True)


def run(command, variables={}, **options):
    environment = {**os.environ, **{name: str(value) for name, value in variables.items()}}
    # componentize-py would add the packages of an active environment, which are for this machine.
    environment.pop("VIRTUAL_ENV", None)
    options = {"stdout": subprocess.PIPE, "stderr": subprocess.STDOUT, **options}
    return subprocess.run(command, env=environment, text=True, errors="replace", **options)


def renew(directory):
    shutil.rmtree(directory, ignore_errors=True)
    directory.mkdir(parents=True)
    return directory


def read_text(path: Path) -> str:
    """Of a file that an author has saved. Windows' tools begin one with a mark, and some write UTF-16."""
    data = path.read_bytes()
    try:
        text = data.decode("utf-16" if data.startswith((codecs.BOM_UTF16_LE, codecs.BOM_UTF16_BE)) else "utf-8-sig")
    except UnicodeDecodeError as error:
        fail(f"cannot read {path.name}: {error}", "save it as UTF-8")
    return text.replace("\r\n", "\n")


def read_toml(path):
    from pip._vendor import tomli  # The standard library has a parser only from Python 3.11 on.

    try:
        return tomli.loads(read_text(path))
    except tomli.TOMLDecodeError as error:
        fail(f"{path.name} is not valid: {error}", "correct it")
