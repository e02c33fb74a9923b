"""The faults of stall.py, and what they need to know of the cluster."""

import collections
import contextlib
import os
import random
import signal
import threading
import time
from collections.abc import Iterable
from pathlib import Path
from typing import Any, TypeVar

from namespaces import Cluster, say

FAULTS = {
    "none": "nothing happens",
    "one": "an executor is lost",
    "rack": "two executors of one rack are lost",
    "anchor": "the same, with an anchor that has none of the users",
    "leader": "the same, with the leading controller of three",
    "second": "a rack is lost, and N seconds later (5) the executor with the most programs",
    "pair": "some programs' owner and first standby are lost together",
    "holders": "a program's owner and all its standbys are lost, just before its checkpoint is due",
    "slow": "an executor is held to N% of a core (25)",
    "zone": "three of nine executors are lost, with the leader and one node of every other role",
    "requests": "nothing happens, and the store is an S3 server that counts requests",
}
COMPLICATIONS = {
    "store": "the store nodes are stopped just before",
    "slow": "two of the other executors are paused for a part of every 100 ms, as by a busy host",
    "moves": "programs are being moved between executors at random, six at a time",
}
# The last two begin so long before the fault, and end as long after it.
COMPLICATED_FOR_S = 8
MOVES_AT_ONCE = 6
PAUSE_EVERY_S = 0.1
ZONES = 3
Program = dict[str, Any]
T = TypeVar("T")


def most_common(items: Iterable[T]) -> T:
    return collections.Counter(items).most_common(1)[0][0]


def layers(program: Program) -> list[dict[str, int]]:
    return program["history"]["latest"]["checkpoint"]["layers"]


def holders(program: Program) -> tuple[str, ...]:
    return (program["executor"], *program.get("standbys", [program["standby"]]))


class Programs:
    """The lab's harnesses, as the controller sees them."""

    def __init__(self, cluster: Cluster, count: int) -> None:
        self.cluster, self.count = cluster, count

    def inspect(self) -> list[Program]:
        answers = (self.cluster.ask(f"programs/lab-{n}") for n in range(self.count))
        return [it for it in answers if it]

    def have_all_standbys(self) -> bool:
        status = self.cluster.ask("status")
        words = ["standby", "recovering"]
        return bool(status) and not any(word in it for it in status["problems"] for word in words)

    def have_a_standby(self) -> bool:
        if self.have_all_standbys():
            return True
        answers = (self.cluster.ask(f"programs/lab-{n}") for n in range(self.count))
        return all(it and it["state"] != "recovering" and it.get("ready_standbys") for it in answers)

    def have_two_usable_standbys(self) -> bool:
        """Before level 4, only a ready standby could take over."""
        usable = (it.get("usable_standbys") or it.get("ready_standbys") or [] for it in self.inspect())
        return sum(len(it) >= 2 for it in usable) == self.count

    def are_settled(self) -> bool:
        if not self.have_all_standbys():
            return False
        stored = [sum(layer["bytes"] for layer in layers(it)) for it in self.inspect()]
        return sum(it > 1e6 for it in stored) == self.count

    def wait_for_oldest_checkpoints(self) -> list[Program]:
        """Once all but a few have stored a checkpoint, those few are about to."""
        while True:
            began, overdue = time.time(), self.inspect()
            before = {it["name"]: layers(it) for it in overdue}
            while len(overdue) > max(2, self.count // 16):
                time.sleep(0.5)
                overdue = [it for it in self.inspect() if layers(it) == before.get(it["name"])]
            if overdue:
                say(f"{len(overdue)} checkpoints are over {time.time() - began:.0f} s old")
                return overdue


def first_victims(fault: str, programs: Programs) -> tuple[str, ...]:
    """Waits for the fault's moment, and says which machines to lose then."""
    topology = programs.cluster.topology
    executors = topology.names("e")
    rack = tuple(it for it in executors if topology.rack(it) == topology.rack("e0"))
    match fault:
        case "one":
            return ("e0",)
        case "rack" | "second":
            return rack
        case "anchor":
            return (*rack, "a1")
        case "leader":
            return (*rack, programs.cluster.ask("status")["leader"])
        case "pair":
            return most_common(holders(it)[:2] for it in programs.inspect())
        case "holders":
            return most_common(map(holders, programs.wait_for_oldest_checkpoints()))
        case "zone":
            others = [it for it in topology.names("mjsae") if int(it[1:]) % ZONES == 1]
            return (*others, programs.cluster.ask("status")["leader"])
    return ()


def complicate(kinds: list[str], programs: Programs, doomed: tuple[str, ...], paused_percent: float) -> None:
    """Begins those of the `COMPLICATIONS` that go on by themselves, and returns when it is time for the fault."""
    cluster, is_over = programs.cluster, threading.Event()
    executors = cluster.topology.names("e")

    def pause(name: str, phase_s: float) -> None:
        time.sleep(phase_s)
        while not is_over.wait(PAUSE_EVERY_S * (1 - paused_percent / 100)):
            os.killpg(cluster.nodes[name].pid, signal.SIGSTOP)
            time.sleep(PAUSE_EVERY_S * paused_percent / 100)
            os.killpg(cluster.nodes[name].pid, signal.SIGCONT)

    def move() -> None:
        while not is_over.wait(0.05):
            to = random.choice([it for it in executors if it not in cluster.lost])
            cluster.ask(f"programs/lab-{random.randrange(programs.count)}/migrate", {"to": to})

    threads = [threading.Thread(target=move, daemon=True) for _ in range(MOVES_AT_ONCE) if "moves" in kinds]
    if "slow" in kinds:
        slow = [it for it in executors if it not in doomed][:2]
        threads += [threading.Thread(target=pause, args=(it, at / 30), daemon=True) for at, it in enumerate(slow)]
        say(f"{' and '.join(slow)} lose {paused_percent:g}% of their time")
    for thread in threads:
        thread.start()
    time.sleep(COMPLICATED_FOR_S if threads else 0)
    threading.Timer(COMPLICATED_FOR_S, is_over.set).start()


def chill(folder: Path) -> None:
    """Takes its files out of the page cache, as if they had been written long ago."""
    for path in folder.glob("*/cache/*"):
        with contextlib.suppress(OSError), path.open("rb") as file:
            os.fdatasync(file.fileno())
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


class Throttle:
    """A control group that gets a part of one core."""

    def __init__(self, name: str) -> None:
        root = Path("/sys/fs/cgroup")
        self.is_version_1 = (root / "cpu/cpu.cfs_quota_us").exists()
        self.group = (root / "cpu" if self.is_version_1 else root) / name

    def hold(self, processes: list[int], percent: float) -> None:
        self.group.mkdir()
        quota = self.group / ("cpu.cfs_quota_us" if self.is_version_1 else "cpu.max")
        quota.write_text(f"{percent * 1000:.0f}")  # Microseconds in each 100 ms.
        for pid in processes:
            (self.group / "cgroup.procs").write_text(str(pid))

    def remove(self) -> None:
        """Its processes must have ended."""
        if self.group.exists():
            self.group.rmdir()
