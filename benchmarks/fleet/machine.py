"""What is done on each machine: its processes, its page cache, and a record of how busy it is."""

import os
import signal
import subprocess
import sys
import time
from pathlib import Path

from kit import NODE_ROLES, SCRIPTS

# These keep what must outlive a power cut, and need little room.
SMALL_ROLES = ["metadata", "journal", "controller", "anchor"]


def commands(kit, host, data, bulk, logs):
    """All that a host runs, apart from its lab, by the name of its log."""
    found = {}
    for role in (role for role in host.roles if role in NODE_ROLES):
        count = len(host.nodes(role))
        for index in range(count):
            name = role if count == 1 else f"{role}-{index}"
            found[name] = kit.node_command(host, role, index, (data if role in SMALL_ROLES else bulk) / name)
            if role == "executor" and count > 1:
                found[name] = with_its_share(found[name], index, count)
    found["machine"] = [sys.executable, SCRIPTS, "record", host.name, "--logs", logs, data, bulk]
    if "watch" in host.roles:
        found["watch"] = [sys.executable, SCRIPTS, "watch", "--logs", logs]
    return found


def with_its_share(command: list, index: int, count: int) -> list:
    """Executors that share a machine would each take all its cores and memory for their own."""
    cores = sorted(os.sched_getaffinity(0))
    each = max(1, len(cores) // count)
    own = ",".join(str(cores[(index * each + it) % len(cores)]) for it in range(each))
    memory_mib = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE") // count >> 20
    return ["env", f"DRIFTWOOD_MEMORY_MIB={memory_mib}", "taskset", "-c", own, *command]


class Process:
    """One of a machine's long-running processes, known by a file among its logs."""

    def __init__(self, logs, name):
        self.log, self.pid_file = logs / f"{name}.log", logs / f"{name}.pid"

    def pid(self):
        """None unless it is running."""
        known = self.pid_file.read_text() if self.pid_file.exists() else ""
        pid = int(known.split()[0]) if known else None
        return pid if pid and identity(pid) == known else None

    def start(self, command, environment, output=None):
        """Does nothing if it is running."""
        if self.pid():
            return
        with self.log.open("a") as log, (output or self.log).open("w" if output else "a") as out:
            streams = {"stdin": subprocess.DEVNULL, "stdout": out, "stderr": log}
            arguments = list(map(str, command))
            child = subprocess.Popen(arguments, env=os.environ | environment, start_new_session=True, **streams)
        self.pid_file.write_text(identity(child.pid) or "")

    def end(self, with_signal):
        if pid := self.pid():
            os.kill(pid, with_signal)
        while self.pid():
            time.sleep(0.1)


def identity(pid):
    """Tells a process from a later one with the same pid, even after a reboot."""
    try:
        state, *fields = Path(f"/proc/{pid}/stat").read_text().rsplit(") ", 1)[1].split()
    except OSError:
        return None
    boot = Path("/proc/sys/kernel/random/boot_id").read_text().strip()
    return None if state == "Z" else f"{pid} {fields[18]} {boot}"


def stop(logs, name):
    for pid_file in logs.glob(f"{name}.pid"):
        # The sampler has children to end, and an executor of the nursery hands over what it still has.
        is_gentle = pid_file.stem == "machine" or name == "nursery"
        Process(logs, pid_file.stem).end(signal.SIGTERM if is_gentle else signal.SIGKILL)


def drop_cache(directory):
    """Takes an executor's copies of checkpoints out of the page cache, as if they had been written long ago."""
    dropped = 0
    for path in directory.glob("executor*/cache/**/*"):
        try:
            with path.open("rb") as file:
                # The kernel keeps pages that are dirty.
                os.fdatasync(file.fileno())
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
                dropped += os.fstat(file.fileno()).st_size
        except (FileNotFoundError, IsADirectoryError):
            continue
    print(f"dropped {dropped / 1e6:.0f} MB")
