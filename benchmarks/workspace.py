#!/usr/bin/env python3
"""What a workspace costs: its files against native ones, and a failover with them against one with none.

The guest checks every file that it reads. Each failover kills the program's executor while one user takes turns
over one connection, and its stall is the longest wait for an answer.
"""

import argparse
import contextlib
import http.client
import json
import os
import shutil
import signal
import statistics
import subprocess
import tempfile
import threading
import time
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

REPOSITORY = Path(__file__).resolve().parent.parent
GUEST = REPOSITORY / "benchmarks/workspace"


class User:
    def __init__(self, url: str) -> None:
        parts = urlsplit(url)
        self.prefix = parts.path.rstrip("/")
        self.connection = http.client.HTTPConnection(parts.netloc, timeout=300)

    def time(self, path: str) -> float:
        began = time.monotonic()
        self.connection.request("GET", self.prefix + path)
        answer = self.connection.getresponse()
        body = answer.read()
        assert answer.status == 200, body
        return time.monotonic() - began


class Cluster:
    def __init__(self, directory: str) -> None:
        self.directory = directory

    def run(self, *args: str) -> str:
        binary = REPOSITORY / "target/release/driftwood"
        return subprocess.check_output([binary, *args], env={**os.environ, "DRIFTWOOD_DIR": self.directory}, text=True)

    def ask(self, *args: str) -> Any:
        return json.loads(self.run(*args, "--json"))

    def settle(self, seconds: float) -> None:
        time.sleep(seconds)
        while self.ask("status")["problems"]:
            time.sleep(0.5)

    def fail_over(self, name: str, user: User, reach: int, wipe: bool) -> float:
        [owner] = [it["executor"] for it in self.ask("ps") if it["name"] == name]
        nodes = json.loads(Path(self.directory, "cluster.json").read_text())["nodes"]
        [node] = [node for node in nodes if node["name"] == owner]
        killer = threading.Timer(2.5, kill, [node["pid"]])
        killer.start()
        began, stall = time.monotonic(), 0.0
        while time.monotonic() < began + 3.5:
            wait = user.time(f"/turn/{reach}")
            stall = max(stall, wait) if time.monotonic() > began + 2.5 else 0
            time.sleep(0.01)
        if wipe:
            shutil.rmtree(node["dir"])
        self.run("up", "--detach", "--only", owner)
        return stall


def kill(pid: int) -> None:
    for member in family(pid):
        with contextlib.suppress(ProcessLookupError):
            os.kill(member, signal.SIGKILL)


def family(pid: int) -> list[int]:
    children = subprocess.run(["pgrep", "-P", str(pid)], capture_output=True, check=False).stdout.split()
    return [pid, *(it for child in children for it in family(int(child)))]


def time_files(label: str, user: User, files: int, verbs: list[str]) -> None:
    print(label + ":", ", ".join(f"{verb} {user.time(f'/{verb}/0/{files}'):.2f} s" for verb in verbs), flush=True)


def native(directory: str, files: int) -> None:
    subprocess.check_call(["go", "build", "-o", f"{directory}/native", "."], cwd=GUEST)
    with tempfile.TemporaryDirectory(dir=directory) as root:
        with subprocess.Popen([f"{directory}/native"], env={"ROOT": root}, stdout=subprocess.PIPE, text=True) as guest:
            try:
                assert guest.stdout
                time_files("native", User(f"http://{guest.stdout.readline().strip()}"), files, ["write", "read", "read", "compare"])
            finally:
                guest.kill()


def measure(cluster: Cluster, files: int, args: argparse.Namespace) -> None:
    name = f"files-{files}"
    user = User(cluster.ask("start", "workspace", "--name", name)["urls"]["anchor-0"])
    user.time("/turn/0")
    if files:
        time_files("workspace", user, files, ["write", "read", "read", "compare"])
        cluster.settle(3 * args.settle_s)
    for reach in (0, 20, files) if files else (0,):
        stalls = []
        for _ in range(args.kills):
            cluster.settle(args.settle_s if files else 0)
            stalls.append(round(1000 * cluster.fail_over(name, user, reach, args.wipe), 1))
        print(f"{files} files, {reach} in use: median stall {statistics.median(stalls)} ms of {stalls}", flush=True)
    if files:
        time_files("after a failover", user, files, ["read", "read", "compare"])
    if args.events:
        print(cluster.run("events"))
    cluster.run("stop", name)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--files", type=int, default=100_000)
    parser.add_argument("--kills", type=int, default=5)
    parser.add_argument("--settle-s", type=float, default=4, help="for holders to catch up before each kill")
    parser.add_argument("--within", help="a directory with room for six times the files")
    parser.add_argument("--wipe", action="store_true", help="restart each killed executor with an empty disk")
    parser.add_argument("--events", action="store_true", help="also print each failover's timeline")
    args = parser.parse_args()
    with tempfile.TemporaryDirectory(dir=args.within) as directory:
        native(directory, args.files)
        cluster = Cluster(f"{directory}/cluster")
        cluster.run("build", str(GUEST))
        cluster.run("up", "--detach", "--executors", "3", "--racks", "3")
        try:
            cluster.run("deploy", str(GUEST))
            for files in (0, args.files):
                measure(cluster, files, args)
        finally:
            cluster.run("down")


if __name__ == "__main__":
    main()
