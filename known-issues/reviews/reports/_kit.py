"""What these scripts share, on top of guests/_apps.py."""

import os
import subprocess
import sys

sys.path.insert(
    0, os.path.join(os.path.dirname(os.path.dirname(os.path.abspath(__file__))), "guests")
)
from _apps import ENV, build, compare, lib, run  # noqa: F401


def verdict(wrong, well):
    lib.broken("; ".join(wrong)) if wrong else lib.held(well)


def build_with_requirements(content):
    """Builds and runs a program that imports `six`, with these bytes as its requirements.txt. Ends in a verdict."""
    folder = build(
        {
            "main.py": 'import six\nprint("six", six.__version__)\n',
            "requirements.txt": "six==1.16.0\n",
        }
    )
    with open(f"{folder}/requirements.txt", "wb") as file:
        file.write(content)
    pip = subprocess.run(
        [
            sys.executable,
            "-m",
            "pip",
            "install",
            "--dry-run",
            "--quiet",
            "-r",
            f"{folder}/requirements.txt",
        ],
        capture_output=True,
        text=True,
    )
    if pip.returncode:
        lib.unsure(f"pip refuses the file too: {pip.stderr[-300:]}")
    done = subprocess.run(
        [lib.BIN, "build", folder], env=ENV, capture_output=True, text=True, timeout=170
    )
    said = (done.stdout + done.stderr).strip()
    if not done.returncode:
        verdict(compare(folder, {"six": "1.16.0"}), "the file was read as pip reads it")
    if "Traceback" not in said and "requirements.txt" in said and "utf-8" in said.lower():
        lib.held(f"it is refused, with the cause: {said}")
    lib.broken(f"pip reads the file, and the build ends in: {said.splitlines()[-1]}")
