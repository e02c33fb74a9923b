"""Keeps in `stacks.jsonl` what each role does while it has a core, from `perf`'s samples of the whole machine."""

import json
import re
import shutil
import subprocess
import sys
import threading
import time
from collections import Counter
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager
from functools import cache
from pathlib import Path

SAMPLES_PER_S = 29
FUNCTIONS_EVERY_S, FUNCTIONS_KEPT = 30, 60
# The innermost of the kernel's frames that matches says what a sample is.
ACTIVITIES = {
    "network": r"net_rx|tcp_|udp_|inet_|sock_|tun_|ip_(rcv|output|local)|dev_queue|virtnet|__sys_(send|recv)",
    "local": r"unix_|pipe_|eventfd",
    "disk": r"ext4|jbd2|xfs_|blk_|submit_bio|virtblk|writeback|vfs_fsync|filemap_(read|write)|generic_perform_write|loop_",
    "memory": r"page_fault|mmap|madvise|mprotect|pagemap|userfaultfd|copy_process",
    "waking": r"schedule|try_to_wake_up|futex|ep_poll|epoll|do_sys_poll|nanosleep|timerfd",
}
COMPUTING, OTHER = "computing", "kernel"
ALL = [COMPUTING, *ACTIVITIES, OTHER]
HEAD = re.compile(r"\s*(-?\d+) +(\d+\.\d+):")


@cache
def activity_of_frame(function: str) -> str | None:
    return next((name for name, pattern in ACTIVITIES.items() if re.search(pattern, function)), None)


def activity(kernel_frames: list[str]) -> str:
    """A wake-up or a fault counts for what causes it, and a Unix socket is no network."""
    found = [it for it in map(activity_of_frame, kernel_frames) if it]
    first = next((it for it in ["local", "network", "disk"] if it in found), None)
    return first or (found[0] if found else OTHER if kernel_frames else COMPUTING)


def samples(lines: Iterable[str]) -> Iterator[tuple[str, float, str, list[str]]]:
    """Each one's process, time, innermost function and frames in the kernel."""
    head, frames = None, []
    for line in lines:
        if line.startswith("\t"):
            frames.append(line.strip().partition(" ")[::2])
        elif line.strip():
            head, frames = HEAD.match(line), []
        elif head and frames:
            kernel = [name for address, name in frames if len(address) == 16 and address.startswith("ffff")]
            yield head[1], float(head[2]), frames[0][1], kernel
            head = None


def tally(host: str, path: Path, lines: Iterable[str], role_of: Callable[[str], str]) -> None:
    offset, second = time.time() - time.monotonic(), 0
    counts: Counter[str] = Counter()
    functions: Counter[str] = Counter()
    with path.open("a", buffering=1) as file:
        for pid, at, function, kernel in samples(lines):
            if int(at + offset) > second:
                line: dict[str, object] = {"host": host, "at": second, "samples": counts}
                if second % FUNCTIONS_EVERY_S == 0:
                    line["functions"], functions = dict(functions.most_common(FUNCTIONS_KEPT)), Counter()
                print(json.dumps(line, separators=(",", ":")), file=file)
                second, counts = int(at + offset), Counter()
            doing = activity(kernel)
            # An idle core still takes packets and disks' answers in.
            if pid != "0" or doing in ["network", "disk"]:
                role = "(kernel)" if pid == "0" else role_of(pid)
                counts[f"{role}/{doing}"] += 1
                functions[f"{role}/{function[:100]}"] += 1


@contextmanager
def recording(host: str, logs: Path, role_of: Callable[[str], str]) -> Iterator[None]:
    if not shutil.which("perf"):
        print("there is no `perf`, so the report will not say what cores are busy with", file=sys.stderr)
        yield
        return
    record = f"perf record -q -a -g -e cpu-clock -F {SAMPLES_PER_S} -k CLOCK_MONOTONIC -m 8 -o -"
    script = "perf script -i - -F pid,time,ip,sym --max-stack 40"
    recorder = subprocess.Popen(record.split(), stdout=subprocess.PIPE)
    reader = subprocess.Popen(script.split(), stdin=recorder.stdout, stdout=subprocess.PIPE, errors="replace")
    threading.Thread(target=tally, args=(host, logs / "stacks.jsonl", reader.stdout, role_of), daemon=True).start()
    try:
        yield
    finally:
        recorder.kill()
        reader.kill()
