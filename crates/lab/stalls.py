#!/usr/bin/env python3
"""Runs a command, and keeps freezing its nodes for a moment each, as a crowded machine now and then does.

    crates/lab/stalls.py make queue ONLY=names::

It shows races in tests without using any CPU. Processes are held with ptrace, since SIGSTOP and SIGCONT
would undo the pauses that tests make themselves.
"""

import argparse
import contextlib
import ctypes
import random
import re
import subprocess
import sys
import threading
import time
from collections.abc import Iterator
from pathlib import Path

PTRACE_SEIZE, PTRACE_INTERRUPT = 0x4206, 0x4207
LOOK_EVERY_S = 0.05
libc = ctypes.CDLL(None)


def threads(pid: int) -> list[Path]:
    try:
        return list(Path(f"/proc/{pid}/task").iterdir())
    except OSError:
        return []


def matching_descendants(pid: int, pattern: str) -> Iterator[int]:
    for thread in threads(pid):
        with contextlib.suppress(OSError):
            for child in map(int, (thread / "children").read_text().split()):
                name = Path(f"/proc/{child}/comm").read_text().strip()
                if re.fullmatch(pattern, name):
                    yield child
                # Its many threads would take most of the time of a look.
                if name != "java":
                    yield from matching_descendants(child, pattern)


def freeze(pid: int, seconds: float) -> None:
    """The kernel lets the process go when the calling thread ends."""
    for thread in threads(pid):
        if libc.ptrace(PTRACE_SEIZE, int(thread.name), None, None) == 0:
            libc.ptrace(PTRACE_INTERRUPT, int(thread.name), None, None)
    time.sleep(seconds)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--names", default="driftwood|java", help="a pattern for processes' names")
    parser.add_argument("--every-s", type=float, default=1, help="between one process's stalls")
    parser.add_argument("--longest-s", type=float, default=0.3, help="of one stall")
    parser.add_argument("command", nargs=argparse.REMAINDER)
    options = parser.parse_args()
    with subprocess.Popen(options.command) as command:
        while command.poll() is None:
            began = time.monotonic()
            time.sleep(LOOK_EVERY_S)
            pids = list(matching_descendants(command.pid, options.names))
            chance = (time.monotonic() - began) / options.every_s
            for pid in pids:
                if random.random() < chance:
                    stall = pid, random.uniform(0, options.longest_s)
                    threading.Thread(target=freeze, args=stall, daemon=True).start()
    return command.returncode


if __name__ == "__main__":
    sys.exit(main())
