"""A cluster of hundreds of nodes on loopback addresses.

So many namespaces would overflow the kernel's table of neighbours. A node is lost by being stopped,
which sends no reset.
"""

import os
import re
import signal
import socket
import subprocess
from dataclasses import dataclass
from pathlib import Path

from namespaces import ROLES, Cluster, Topology

ZONES = 3


@dataclass
class Loopback(Topology):
    # How many of the machine's cores each executor may use, or 0 for all.
    cores: int = 0

    def address(self, name: str) -> str:
        high, low = divmod(int(name[1:]), 250)
        return f"127.{1 + list(ROLES).index(name[0])}.{high}.{1 + low}"

    def zone(self, name: str) -> int:
        return int(name[1:]) % self.racks % ZONES


class LoopbackCluster(Cluster):
    topology: Loopback

    def _inside(self, name: str) -> str:
        ours, count = sorted(os.sched_getaffinity(0)), self.topology.cores
        if name[0] != "e" or not count:
            return ""
        its = (ours[(int(name[1:]) * count + n) % len(ours)] for n in range(count))
        return f"taskset --cpu-list {','.join(map(str, its))}"

    def _plug_in(self, name: str) -> None:
        pass

    def lose(self, names: list[str]) -> None:
        self.lost.update(names)
        for name in names:
            os.killpg(self.nodes[name].pid, signal.SIGSTOP)

    def restart_lost(self) -> None:
        for name in self.lost:
            os.killpg(self.nodes[name].pid, signal.SIGKILL)
        for name in self.lost:
            self.nodes[name].wait()
            self.start(name)
        self.lost.clear()

    def memory_bytes(self, names: list[str]) -> int:
        """Of these nodes' own processes together, without their workers."""
        texts = (Path(f"/proc/{self.nodes[it].pid}/status").read_text() for it in names)
        return sum(int(re.findall(r"RssAnon:\s+(\d+)", it)[0]) << 10 for it in texts)

    def _ask_zookeeper(self, name: str) -> str:
        with socket.create_connection((self.topology.address(name), 2181), 10) as connection:
            connection.sendall(b"srvr")
            return connection.makefile().read()

    def metadata_nodes(self) -> list[str]:
        """Their leader comes first."""
        names = self.topology.names("m")
        return sorted(names, key=lambda it: "Mode: follower" in self._ask_zookeeper(it))

    def metadata_usage(self) -> tuple[int, int]:
        """One metadata node's znodes, and the bytes of its live objects. This pauses it."""
        name = self.metadata_nodes()[-1]
        znodes = int(re.findall(r"Node count: (\d+)", self._ask_zookeeper(name))[0])
        find = ["pgrep", "--session", str(self.nodes[name].pid), "--exact", "java"]
        java = subprocess.check_output(find, text=True).split()[0]
        histogram = subprocess.check_output(["jcmd", java, "GC.class_histogram"], text=True)
        return znodes, int(histogram.split()[-1])
