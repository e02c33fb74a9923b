"""Keeps a machine's history in `machine.jsonl`, a line a second, from the kernel's counters."""

import itertools
import json
import os
import re
import shutil
import signal
import sys
import time
from collections import defaultdict
from pathlib import Path

import stacks

# The columns of a line's `tenths`. Times are in hundredths of a core's second. All but the last two are differences.
CPU = ["user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal"]
NETWORK = ["in_kb", "out_kb", "in_packets", "out_packets"]
DISK = ["read_kb", "written_kb", "disk_busy_ms"]
COLUMNS = [*CPU, *NETWORK, *DISK, "runnable", "blocked"]
# Reading a thousand threads' counters takes about 30 ms.
THREADS_EVERY_S = 2


def read(path: str) -> str:
    """Empty if the process has ended."""
    try:
        with open(path, "rb", buffering=0) as file:
            return file.read().decode(errors="replace")
    except OSError:
        return ""


def listed(path: str) -> list[str]:
    try:
        return os.listdir(path)
    except OSError:
        return []


def counters() -> tuple[list[int], list[int]]:
    """Totals, and levels."""
    stat = read("/proc/stat")
    cpu = [int(it) for it in stat.split(maxsplit=9)[1:9]]
    # A tunnel's traffic also crosses the device beneath it, so only the busiest device counts.
    devices = [line.replace(":", " ").split() for line in read("/proc/net/dev").splitlines()[2:]]
    rows = [[int(it[1]) >> 10, int(it[9]) >> 10, int(it[2]), int(it[10])] for it in devices if it[0] != "lo"]
    disks = [it for it in map(str.split, read("/proc/diskstats").splitlines()) if is_whole_disk(it[2])]
    disk = [sum(int(it[at]) for it in disks) // unit for at, unit in [(5, 2), (9, 2), (12, 1)]]
    levels = [int(it) for it in re.findall(r"procs_\w+ (\d+)", stat)]
    return [*cpu, *max(rows, default=[0] * len(NETWORK)), *disk], levels


def is_whole_disk(name: str) -> bool:
    return re.fullmatch(r"(x?v|s)d[a-z]+|nvme\d+n\d+", name) is not None


def slow_counters() -> dict[str, int]:
    names, values = (line.split() for line in read("/proc/net/snmp").splitlines() if line.startswith("Tcp:"))
    found = {"retransmits": int(values[names.index("RetransSegs")])}
    for resource in ["cpu", "io", "memory"]:
        some = re.search(r"total=(\d+)", read(f"/proc/pressure/{resource}"))
        found[f"stalled_{resource}_ms"] = int(some[1]) // 1000 if some else 0
    return found


class Roles:
    """Says whose a process is: a node's or the lab's, a worker's, or else the name that the kernel has for it."""

    def __init__(self, logs: Path) -> None:
        self.logs = logs
        self.known: dict[str, str] = {}

    def refresh(self, pids: list[str]) -> None:
        self.known = {pid: self.known[pid] for pid in pids if pid in self.known}
        for file in self.logs.glob("*.pid"):
            self.known[file.read_text().partition(" ")[0]] = file.stem.partition("-")[0]

    def of(self, pid: str) -> str:
        role = self.known.get(pid)
        if role is None:
            name, _, rest = read(f"/proc/{pid}/stat").partition("(")[2].rpartition(") ")
            parent = rest.split()[1] if rest else "0"
            above = "" if parent in ["0", "1"] else self.of(parent)
            if not rest:
                role = "(ended)"
            elif "2" in [pid, parent]:
                role = "(kernel)"
            elif above and not above.startswith("("):
                role = "worker" if above == "executor" else above
            else:
                role = f"({name})"
            self.known[pid] = role
        return role


def kind_of_thread(name: str) -> str:
    """The same for all of a pool."""
    return re.sub(r"[-/:#_ ]*\d.*", "", name) or name


class Threads:
    def __init__(self, roles: Roles) -> None:
        self.roles = roles
        self.before: dict[str, tuple[int, int]] = {}

    def sample(self) -> dict[str, list[int]]:
        """For each kind: how many there are, ms on a core, ms in its queue, the busiest one's ms, and how many await a disk."""
        pids = [it for it in os.listdir("/proc") if it.isdigit()]
        self.roles.refresh(pids)
        kinds: dict[str, list[int]] = defaultdict(lambda: [0] * 5)
        now = {}
        for pid in pids:
            for thread in listed(f"/proc/{pid}/task"):
                times = read(f"/proc/{pid}/task/{thread}/schedstat").split()
                if not times:
                    continue
                now[thread] = (int(times[0]) // 1000, int(times[1]) // 1000)
                ran, queued = (max(0, a - b) for a, b in zip(now[thread], self.before.get(thread, (0, 0)), strict=True))
                if ran and self.before:
                    name, _, rest = read(f"/proc/{pid}/task/{thread}/stat").partition("(")[2].rpartition(") ")
                    key = f"{self.roles.of(pid)}/{kind_of_thread(name)}"
                    count, all_ran, all_queued, most, blocked = kinds[key]
                    is_blocked = rest.startswith("D")
                    kinds[key] = [count + 1, all_ran + ran, all_queued + queued, max(most, ran), blocked + is_blocked]
        self.before = now
        in_ms = {key: [it[0], *(us // 1000 for us in it[1:4]), it[4]] for key, it in kinds.items()}
        return {key: it for key, it in in_ms.items() if it[1] or it[4]}


def record(host: str, logs: Path, disks: list[Path]) -> None:
    signal.signal(signal.SIGTERM, lambda *_: sys.exit())
    roles = Roles(logs)
    threads = Threads(roles)
    (before, _), slow_before = counters(), slow_counters()
    with stacks.recording(host, logs, roles.of), (logs / "machine.jsonl").open("a", buffering=1) as file:
        for second in itertools.count():
            began, tenths = time.time(), []
            for tenth in range(1, 11):
                time.sleep(max(0, began + tenth / 10 - time.time()))
                after, levels = counters()
                tenths.append([late - early for early, late in zip(before, after, strict=True)] + levels)
                before = after
                if tenth == 1 and second % THREADS_EVERY_S == 0:
                    sampled = {"threads_at": round(time.time(), 2), "threads": threads.sample()}
            spent = dict(zip(CPU, map(sum, zip(*tenths, strict=True)), strict=False))
            percent = {it: round(100 * spent[it] / max(1, sum(spent.values()))) for it in ["idle", "iowait", "steal"]}
            memory = dict(it.split()[:2] for it in read("/proc/meminfo").splitlines())
            slow = slow_counters()
            line = {
                "host": host,
                "at": round(time.time(), 2),
                "cores": os.cpu_count(),
                "busy": 100 - sum(percent.values()),
                "iowait": percent["iowait"],
                "steal": percent["steal"],
                "free_mb": int(memory["MemAvailable:"]) // 1024,
                "disk_free_mb": [shutil.disk_usage(disk).free >> 20 for disk in disks],
                "tenths": tenths,
                **{name: slow[name] - slow_before[name] for name in slow},
                **(sampled if second % THREADS_EVERY_S == 0 else {}),
            }
            print(json.dumps(line, separators=(",", ":")), file=file)
            slow_before = slow
