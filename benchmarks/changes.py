#!/usr/bin/env python3
"""Measures an upgrade of a fleet under faults, the pause of one upgrade, and forks of a large heap.

    changes.py fleet [PROGRAMS]        upgrades that many streaming harnesses while nodes are killed
    changes.py pause [STATE_MB] [N]    the longest wait of a user in each of N upgrades
    changes.py forks [HEAP_MB] [N]     how soon each of N forks serves, and the parent's longest wait

It runs the binaries in target/release, or in the folder that $BINARIES names.
"""

import base64
import json
import os
import socket
import statistics
import subprocess
import sys
import tempfile
import threading
import time
from contextlib import contextmanager
from pathlib import Path
from urllib.parse import urlsplit

ROOT = Path(__file__).resolve().parent.parent
BINARIES = Path(os.environ.get("BINARIES", ROOT / "target/release"))
SCRATCH = ROOT / "target/lab"
ASK_EVERY_S = 0.002


class User:
    """Gives the lab's probe commands. Both they and their answers fit in a short frame."""

    def __init__(self, program):
        url = urlsplit(next(iter(program["urls"].values())))
        self.socket = socket.create_connection((url.hostname, url.port))
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.input = self.socket.makefile("rb")
        self.socket.sendall(
            f"GET {url.path} HTTP/1.1\r\nHost: {url.netloc}\r\nConnection: Upgrade\r\nUpgrade: websocket\r\n"
            f"Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: {base64.b64encode(os.urandom(16)).decode()}\r\n"
            "Sec-WebSocket-Protocol: obey\r\n\r\n".encode()
        )
        while self.input.readline().strip():
            pass

    def ask(self, command):
        self.socket.sendall(bytes([0x81, 0x80 | len(command), 0, 0, 0, 0]) + command.encode())
        return self.input.read(self.input.read(2)[1]).decode()

    @contextmanager
    def counting(self):
        """Has the probe count meanwhile, with no gap or repeat, and yields the list of its waits in ms."""
        waits, is_over, first = [], threading.Event(), int(self.ask("count"))

        def count():
            while not is_over.wait(ASK_EVERY_S):
                began = time.perf_counter()
                if self.ask("count") != str(first + len(waits) + 1):
                    print("a message was lost, or handled twice", file=sys.stderr)
                    os._exit(1)
                waits.append((time.perf_counter() - began) * 1e3)

        thread = threading.Thread(target=count)
        thread.start()
        try:
            yield waits
        finally:
            is_over.set()
            thread.join()


class Cluster:
    def __init__(self, directory):
        self.directory = Path(directory)

    def run(self, *arguments):
        command = [BINARIES / "driftwood", "--dir", self.directory, *arguments]
        return subprocess.run(command, stdout=subprocess.PIPE, text=True, check=True).stdout

    def deploy(self, version):
        manifest = self.directory / "driftwood.toml"
        manifest.write_text(f"name = 'probe'\nmodule = 'probe.wasm'\nargs = ['{version}']")
        self.run("deploy", manifest)


@contextmanager
def probe(heap_mb):
    """Yields a replicated cluster, and the user of a program `parent` whose heap compresses by a half."""
    with tempfile.TemporaryDirectory(dir=SCRATCH) as directory:
        cluster = Cluster(directory)
        build = ["go", "tool", "wasm-build", ROOT / "crates/lab/probe", "-o", cluster.directory / "probe.wasm"]
        subprocess.run(build, cwd=ROOT / "sdk/go", check=True)
        try:
            cluster.run("up", "--detach", "--replicated", "--executors", "3", "--racks", "3")
            cluster.deploy(0)
            user = User(json.loads(cluster.run("start", "probe", "--name", "parent", "--json")))
            user.ask(f"hoard {heap_mb}")
            user.ask("fill")
            yield cluster, user
        finally:
            cluster.run("down")


def summary(times_ms):
    return f"median {statistics.median(times_ms):.0f} ms, worst {max(times_ms):.0f} ms"


def pause(state_mb=1, upgrades=20):
    with probe(state_mb) as (cluster, user):
        longest = []
        for version in range(1, upgrades + 1):
            cluster.deploy(version)
            with user.counting() as waits:
                cluster.run("upgrade", "parent")
            longest.append(max(waits))
        assert user.ask("hoard 0") == str(state_mb)
    print(f"{upgrades} upgrades with {state_mb} MB of state, the longest wait in each: {summary(longest)}")


def forks(heap_mb=100, count=100):
    with probe(heap_mb) as (cluster, user):
        # The first checkpoint of a new heap is no part of forking it.
        with user.counting():
            while not json.loads(cluster.run("inspect", "parent", "--json"))["history"]["latest"]["checkpoint"]["layers"]:
                time.sleep(1)
        with user.counting() as calm:
            time.sleep(5)
        serving, draws = [], set(user.ask("draw").split())
        with user.counting() as waits:
            for index in range(count):
                began = time.perf_counter()
                child = User(json.loads(cluster.run("fork", "parent", "--name", f"fork-{index}", "--json")))
                draws.update(child.ask("draw").split())
                serving.append((time.perf_counter() - began) * 1e3)
                assert child.ask("hoard 0") == str(heap_mb)
        assert len(draws) == 3 * (count + 1), "a random draw was repeated"
    print(f"{count} forks of {heap_mb} MB, from the command to the fork's first answer: {summary(serving)}")
    print(f"the parent's user waited: {summary(waits)}; before the forks: {summary(calm)}")


def fleet(programs=1000):
    """The lab fails on a closed socket, a lost or repeated message, or a conversation that does not go on."""
    workload = json.loads((ROOT / "workloads/upgrade.json").read_text())
    workload["programs"] = workload["faults"][0]["count"] = programs
    with tempfile.NamedTemporaryFile("w", suffix=".json") as file:
        json.dump(workload, file)
        file.flush()
        sys.exit(subprocess.run([BINARIES / "driftwood-lab", "run", file.name, "--replicated"]).returncode)


SCRATCH.mkdir(exist_ok=True)
if len(sys.argv) < 2 or sys.argv[1] not in ("fleet", "pause", "forks"):
    sys.exit(__doc__)
globals()[sys.argv[1]](*map(int, sys.argv[2:]))
