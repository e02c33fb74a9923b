"""A cluster on one machine, in which each node has a network namespace and a link of its own.

Nodes keep their files in memory. A node's name is its role's first letter and a number. A script
that uses this runs as root, under `ISOLATE`.
"""

import json
import os
import signal
import subprocess
import time
import urllib.request
from collections.abc import Callable
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, TypeVar

ROLES = {it[0]: it for it in ["metadata", "journal", "store", "controller", "anchor", "executor"]}
# The script's own address on the switch.
OUTSIDE = "10.88.0.1"
# No process, link or mount outlives the command that follows this.
ISOLATE = ["unshare", "--net", "--pid", "--kill-child", "--mount-proc"]
BEGAN = time.time()
T = TypeVar("T")


def say(text: str) -> None:
    print(f"[{time.time() - BEGAN:5.1f}] {text}", flush=True)


def sh(script: str, stdin: str = "") -> None:
    subprocess.run(["sh", "-ec", script], check=True, input=stdin, text=True)


def until(condition: Callable[[], T], seconds: float) -> T:
    """The condition's first true value, or its last."""
    deadline = time.time() + seconds
    while not (value := condition()) and time.time() < deadline:
        time.sleep(0.3)
    return value


@dataclass
class Topology:
    """The tables are by role: "e" for executors, and so on."""

    counts: dict[str, int]
    racks: int
    # Each node's link. A role that is absent, or has 0, has no limit.
    mbit: dict[str, int] = field(default_factory=dict)
    # More flags, by role or by a node's name.
    flags: dict[str, str] = field(default_factory=dict)
    env: dict[str, str] = field(default_factory=dict)
    # The roles that keep their files in the folder `disk`, and not in memory.
    on_disk: str = ""
    # The nodes that are not dealt over the racks, with the rack of each.
    apart: dict[str, str] = field(default_factory=dict)

    def names(self, roles: str = "mjscae") -> list[str]:
        return [f"{role}{n}" for role in roles for n in range(self.counts[role])]

    def address(self, name: str) -> str:
        high, low = divmod(int(name[1:]), 250)
        return f"10.88.{10 * (1 + list(ROLES).index(name[0])) + high}.{1 + low}"

    def rack(self, name: str) -> str:
        return self.apart.get(name, f"{name[0]}-rack-{int(name[1:]) % self.racks}")

    def listed(self, role: str, form: str) -> str:
        return ",".join(form % self.address(it) for it in self.names(role))


class Cluster:
    def __init__(self, binary: Path, work: Path, topology: Topology) -> None:
        """Starts every node. Their logs go to `work`."""
        self.binary, self.work, self.topology = binary, work, topology
        self.data = work / "data"
        self.token = os.urandom(16).hex()
        self.nodes: dict[str, subprocess.Popen[bytes]] = {}
        self.lost: set[str] = set()
        peers = topology.listed("m", "%s:2181")
        self.env = {
            **os.environ,
            "DRIFTWOOD_METADATA": f"zk://{peers}",
            "DRIFTWOOD_JOURNAL": f"bk://{peers}",
            "DRIFTWOOD_STORE": f"bk://{peers}",
            "DRIFTWOOD_CONTROLLERS": topology.listed("c", "%s:7001"),
            "DRIFTWOOD_API": topology.listed("c", "http://%s:7000"),
            "DRIFTWOOD_TOKEN": self.token,
            "DRIFTWOOD_INSECURE": "1",
            "NO_PROXY": "*",
            **topology.env,
        }
        # With no address of its own, a bridge takes one of its ports', and changes it on a loss.
        sh(f"""mkdir {self.data}; mount -t tmpfs -o mode=755 tmpfs {self.data}
               (umask 077; head -c 32 /dev/urandom > {self.data}/key)
               ip link set dev lo up
               ip link add name switch address 02:00:00:00:00:01 up type bridge
               ip addr add {OUTSIDE}/16 dev switch""")
        for name in topology.names():
            self._plug_in(name)
            self.start(name)

    def _inside(self, name: str) -> str:
        return f"nsenter --net={self.data}/{name}.net"

    def _plug_in(self, name: str) -> None:
        net, inside = f"{self.data}/{name}.net", self._inside(name)
        sh(f"""touch {net}; unshare --net={net} true
               ip link add name to-{name} master switch up type veth peer name eth0 netns {net}
               {inside} sh -ec 'ip addr add {self.topology.address(name)}/16 dev eth0
                                ip link set dev eth0 up; ip link set dev lo up'""")
        self.limit_link(name)

    def limit_link(self, name: str) -> None:
        if rate := self.topology.mbit.get(name[0]):
            limit = f"root tbf rate {rate}mbit burst 128k latency 10ms"
            sh(f"tc qdisc add dev to-{name} {limit}; {self._inside(name)} tc qdisc add dev eth0 {limit}")

    def start(self, name: str) -> None:
        topology, role = self.topology, name[0]
        at = topology.address(name)
        listen = {
            "m": f"{at}:2181 --peers {topology.listed('m', '%s:2181')}",
            "j": f"{at}:3181",
            "s": f"{at}:9000",
            "c": f"{at}:7000 --control-listen {at}:7001 --secrets-key-file {self.data}/key",
            "a": f"{at}:8000 --link-listen {at}:8001",
            "e": f"{at}:7400",
        }[role]
        folder = self.work / "disk" if role in topology.on_disk else self.data
        line = f"""{self._inside(name)} {self.binary} node {ROLES[role]} --name {name}
                   --rack {topology.rack(name)} --dir {folder}/{name} --listen {listen}
                   {topology.flags.get(role, "")} {topology.flags.get(name, "")}"""
        with open(self.work / f"{name}.log", "a") as log:
            self.nodes[name] = subprocess.Popen(
                line.split(), env=self.env, stdout=log, stderr=log, start_new_session=True
            )

    def api(self) -> str:
        """That of a controller which has not been lost."""
        name = next(it for it in self.topology.names("c") if it not in self.lost)
        return f"http://{self.topology.address(name)}:7000"

    def ask(self, path: str, body: Any = None) -> Any:
        """The API's answer, or None if it gives none."""
        headers = {"Authorization": f"Bearer {self.token}", "Content-Type": "application/json"}
        data = json.dumps(body).encode() if body else None
        request = urllib.request.Request(f"{self.api()}/v1/{path}", data, headers)
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        try:
            return json.load(opener.open(request, timeout=10))
        except OSError:
            return None

    def cli(self, *arguments: str) -> None:
        command = [str(self.binary), *arguments]
        if not until(lambda: subprocess.run(command, env=self.env, stdout=subprocess.DEVNULL).returncode == 0, 30):
            raise SystemExit(f"error: `{' '.join(arguments)}` keeps failing")

    def is_up(self) -> bool:
        status, counts = self.ask("status"), self.topology.counts
        found = status and (status["executors_up"], status["anchors_up"], status["problems"])
        return found == (counts["e"], counts["a"], [])

    def cut_power(self, *names: str) -> None:
        """The machines vanish together, and send no reset."""
        sh("ip -batch -", "".join(f"link set dev to-{it} nomaster\n" for it in names))
        for name in names:
            os.killpg(self.nodes[name].pid, signal.SIGKILL)
        self.lost.update(names)
        say(f"lost {' and '.join(names)}")

    def freeze(self, *names: str) -> None:
        for name in names:
            os.killpg(self.nodes[name].pid, signal.SIGSTOP)
        say(f"stopped {' and '.join(names)}")

    def processes(self, name: str) -> list[int]:
        """All that run on the node's machine."""
        net, found = os.stat(self.data / f"{name}.net").st_ino, []
        for process in Path("/proc").glob("[0-9]*"):
            try:
                if os.stat(process / "ns/net").st_ino == net:
                    found.append(int(process.name))
            except OSError:
                continue  # It has ended.
        return found

    def sent_mb(self, role: str) -> float:
        """By all nodes of the role, since they started."""
        lines = Path("/proc/net/dev").read_text().splitlines()
        rows = (line.replace(":", " ").split() for line in lines)
        return sum(int(row[1]) for row in rows if row[0].startswith(f"to-{role}")) / 1e6
