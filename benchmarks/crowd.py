#!/usr/bin/env python3
"""Overloads three metadata nodes with a fleet's use of the store's index, and sees whether they recover.

    cargo build --release -p driftwood-bookkeeper --example crowd
    unshare --net benchmarks/crowd.py target/release/driftwood target/release/examples/crowd

The three share one core, and speak TLS. Executors store checkpoints calmly, then far too fast, and then calmly again.
In the middle of that comes an election. Store nodes repair and collect garbage, and a leader deletes and commits. It exits with 1 unless the calm returns.
"""

import argparse
import os
import re
import signal
import socket
import ssl
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from contextlib import ExitStack, suppress
from pathlib import Path

HOSTS = ["127.0.73.1", "127.0.73.2", "127.0.73.3"]
SERVERS = ",".join(f"{host}:2181" for host in HOSTS)
PROGRAMS_PER_EXECUTOR = 133
ROW_S = 10


class Rig:
    def __init__(self, args: argparse.Namespace, stack: ExitStack) -> None:
        self.args, self.stack = args, stack
        self.folder = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        self.cores = sorted(os.sched_getaffinity(0))
        self.certs = self.folder / "pki" / HOSTS[0]
        self.servers: list[subprocess.Popen[bytes]] = []
        self.offsets: dict[Path, int] = {}

    def start(self, name: str, cores: list[int], *command: object) -> subprocess.Popen[bytes]:
        with (self.folder / f"{name}.log").open("w") as log:
            words = ["taskset", "-c", ",".join(map(str, cores)), *map(str, command)]
            process = self.stack.enter_context(subprocess.Popen(words, stdout=log, stderr=log))
        self.stack.callback(process.kill)
        return process

    def start_servers(self) -> None:
        certs = [self.args.driftwood, "certs", self.folder / "pki", "--role", "metadata,executor", *HOSTS]
        subprocess.run(certs, check=True, capture_output=True)
        for index, host in enumerate(HOSTS):
            flags = ["--name", f"m{index}", "--dir", self.folder / host, "--listen", f"{host}:2181", "--peers", SERVERS]
            command = [self.args.driftwood, "--certs", self.folder / "pki" / host, "node", "metadata", *flags]
            self.servers.append(self.start(host, self.cores, *command, "--heap-mib", 4096))

    def throttle(self) -> None:
        for server in self.servers:
            subprocess.run(["taskset", "-apc", str(self.cores[0]), str(server.pid)], check=True, capture_output=True)

    def depose(self) -> None:
        """Freezes the node that leads until the others have left it, so that every client loses its session."""
        for host, server in zip(HOSTS, self.servers, strict=True):
            if re.findall(r"- (LEADING|FOLLOWING)", (self.folder / f"{host}.log").read_text())[-1] == "LEADING":
                server.send_signal(signal.SIGSTOP)
                time.sleep(2)
                return server.send_signal(signal.SIGCONT)

    def start_client(self, role: str, number: int) -> subprocess.Popen[bytes]:
        self.offsets[self.folder / f"{role}-{number}.log"] = 0
        command = [self.args.crowd, SERVERS, self.certs, self.folder / "pace", self.args.kept, role, number]
        return self.start(f"{role}-{number}", self.cores[1:], *command)

    def set_pace(self, objects_per_s: int) -> None:
        (self.folder / "pace").write_text(str(1000 * self.args.executors // objects_per_s))

    def counters(self) -> dict[str, int]:
        """Those of the followers, by host and name. One that does not answer has none."""
        context = ssl.create_default_context(cafile=self.certs / "ca.pem")
        context.load_cert_chain(self.certs / "node.pem")
        found = dict[str, int]()
        for host in HOSTS:
            with (
                suppress(OSError),
                context.wrap_socket(socket.create_connection((host, 2181), 2), server_hostname=host) as server,
            ):
                server.sendall(b"mntr")
                page = server.makefile().read()
                found |= {f"{host} {name}": int(value) for name, value in re.findall(r"(?m)^zk_(\w+)\t(\d+)$", page)}
        return found

    def events(self) -> dict[str, list[float]]:
        """How long each thing took that has been done since the last call."""
        found = defaultdict(list)
        for path, offset in self.offsets.items():
            with path.open("rb") as log:
                log.seek(offset)
                text = log.read().rpartition(b"\n")[0]
            self.offsets[path] += len(text)
            for what, took in re.findall(rb"(?m)^[\d.]+ (\w+) ([\d.]+)$", text):
                found[what.decode()].append(float(took))
        return found

    def elections(self) -> int:
        """How often a node has lost its leader or its followers, the start included."""
        return sum((self.folder / f"{host}.log").read_text().count("- LOOKING") for host in HOSTS)

    def describe_tree(self) -> None:
        pid, objects = self.servers[0].pid, self.args.executors * PROGRAMS_PER_EXECUTOR * self.args.kept
        histogram = subprocess.run(["jcmd", str(pid), "GC.class_histogram"], capture_output=True, text=True).stdout
        counters = self.counters()
        znodes = max(value for name, value in counters.items() if name.endswith(" znode_count"))
        print(f"{objects} objects: {znodes} znodes, {int(histogram.split()[-1]) / 1e6:.1f} MB of live heap")

    def play(self, objects_per_s: int, seconds: int) -> bool:
        """Returns whether the last row was calm."""
        self.set_pace(objects_per_s)
        before, is_calm = self.counters(), False
        for _ in range(seconds // ROW_S):
            began = time.time()
            time.sleep(ROW_S)
            after, events, took = self.counters(), self.events(), time.time() - began
            rises = {name: value - before[name] for name, value in after.items() if name in before}
            dials = sum(value for name, value in rises.items() if name.endswith(" connection_request_count"))
            writes = max((value for name, value in rises.items() if name.endswith(" learner_commit_received_count")), default=0)
            commits = sorted(events["committed"]) or [float("inf")]
            rates = "".join(f"{len(events[it]) / took:9.0f}" for it in ["stored", "deleted", "failed"])
            times = f"{commits[len(commits) // 2]:9.2f}{commits[-1]:9.2f}"
            print(f"{objects_per_s:9}{rates}{writes / took:9.0f}{dials:9}{self.elections():10}{times}", flush=True)
            before |= after
            is_calm = commits[-1] < 1 and not events["failed"] and len(events["stored"]) / took > 0.8 * objects_per_s
        return is_calm


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("driftwood", type=Path)
    parser.add_argument("crowd", type=Path)
    parser.add_argument("--executors", type=int, default=150)
    parser.add_argument("--stores", type=int, default=40)
    parser.add_argument("--kept", type=int, default=2, help="how many objects each program keeps")
    parser.add_argument("--calm", type=int, default=100, metavar="OBJECTS_A_SECOND")
    parser.add_argument("--surge", type=int, default=3000, metavar="OBJECTS_A_SECOND")
    parser.add_argument("--seconds", type=int, nargs=3, default=[30, 40, 70], help="of calm, surge and calm")
    args = parser.parse_args()
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    with ExitStack() as stack:
        rig = Rig(args, stack)
        rig.start_servers()
        rig.start_client("enrol", args.stores).wait()
        for first in range(0, args.executors, 6):
            for filler in [rig.start_client("fill", it) for it in range(first, min(first + 6, args.executors))]:
                filler.wait()
        rig.describe_tree()
        if not any(args.seconds):
            return
        rig.set_pace(args.calm)
        for role, count in [("store", args.stores), ("executor", args.executors)]:
            for number in range(count):
                rig.start_client(role, number)
                time.sleep(0.1)
        rig.start_client("leader", args.executors)
        time.sleep(ROW_S)
        rig.throttle()
        rig.events()
        print("  offered   stored  deleted   failed   writes sessions elections   commit, s: median, worst")
        rig.play(args.calm, args.seconds[0])
        rig.play(args.surge, args.seconds[1] // 2)
        rig.depose()
        rig.play(args.surge, args.seconds[1] // 2)
        is_calm = rig.play(args.calm, args.seconds[2])
    sys.exit(0 if is_calm else "it has not recovered")


main()
