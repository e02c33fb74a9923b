#!/usr/bin/env python3
"""Times a backup, its restore and the release, and checks a sample of the programs that come back.

    benchmarks/backups.py . --programs 10000
    benchmarks/backups.py . --programs 10 --heap-mb 100 --replicated

It starts two clusters on this machine, one after the other. Programs soon become long sleepers.
It needs `make build`, and the Zig that `known-issues/run` installs.
"""

import argparse
import json
import os
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path
from typing import Any
from urllib.error import HTTPError
from urllib.request import Request, urlopen

SAMPLE = 100
SLEEPY = {"DRIFTWOOD_SLEEP_AFTER_MS": "300", "DRIFTWOOD_STORE_ONLY_AFTER_MS": "300"}


class Cluster:
    def __init__(self, checkout: Path, directory: Path) -> None:
        self.directory = directory
        self.command = [f"{checkout}/target/release/driftwood", "--dir", str(directory)]

    def run(self, *words: str) -> str:
        return subprocess.check_output([*self.command, *words], text=True, env=os.environ | SLEEPY)

    def timed(self, *words: str) -> None:
        began = time.monotonic()
        with subprocess.Popen([*self.command, *words]) as process:
            _, status, usage = os.wait4(process.pid, 0)
        if status:
            sys.exit(f"error: {' '.join(words)} failed")
        print(f"  in {time.monotonic() - began:.2f} s, with {usage.ru_maxrss // 1024} MiB", flush=True)

    def call(self, path: str, body: Any = None) -> Any:
        info = json.loads((self.directory / "cluster.json").read_text())
        data = None if body is None else json.dumps(body).encode()
        request = Request(info["api"] + path, data, {"Authorization": f"Bearer {info['token']}"})
        while True:
            try:
                with urlopen(request) as answer:
                    return json.load(answer)
            except HTTPError as error:
                if error.code not in (429, 503):
                    raise
                time.sleep(0.2)

    def visit(self, index: int) -> int:
        url = self.call(f"/v1/programs/p{index}")["urls"]["anchor-0"]
        with urlopen("http" + url.removeprefix("ws")) as answer:
            return int(answer.read())


@contextmanager
def running(args: argparse.Namespace, directory: Path) -> Iterator[Cluster]:
    cluster = Cluster(args.checkout, directory)
    try:
        cluster.run("up", "--detach", *["--replicated"] * args.replicated)
        yield cluster
    finally:
        cluster.run("down")


def fill(args: argparse.Namespace, cluster: Cluster, work: Path) -> None:
    def start(index: int) -> None:
        env = {"HEAP_MB": str(args.heap_mb)} if args.heap_mb else {}
        name = f"p{index}"
        cluster.call("/v1/programs", {"app": "counter", "name": name, "request": name, "env": env})

    zig = [f"{args.checkout}/.deps/known-issues/bin/python", "-m", "ziglang", "cc", "-O2", "-s"]
    files = [f"{args.checkout}/benchmarks/sleepers/counter.c", "-o", f"{work}/counter.wasm"]
    subprocess.run([*zig, "--target=wasm32-wasi", *files], check=True)
    (work / "driftwood.toml").write_text("name = 'counter'\nmodule = 'counter.wasm'\nmemory = '2GiB'")
    cluster.run("deploy", str(work))
    with ThreadPoolExecutor(16) as pool:
        list(pool.map(start, range(args.programs)))


def measure(args: argparse.Namespace, work: Path) -> None:
    sample = range(0, args.programs, max(1, args.programs // SAMPLE))
    (work / "key").write_bytes(os.urandom(32))
    place = [f"file://{work}/backups", f"--key-file={work}/key"]
    with running(args, work / "original") as original:
        fill(args, original, work)
        before = [original.visit(index) for index in sample]
        while any(program["executor"] for program in json.loads(original.run("ps", "--json"))):
            time.sleep(1)
        original.timed("backup", "create", *place)
    with running(args, work / "new") as new:
        new.timed("backup", "restore", *place)
        new.timed("release", "--all")
        if [new.visit(index) - 1 for index in sample] != before:
            sys.exit("error: a program has come back with another count")


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("checkout", type=lambda it: Path(it).resolve())
    parser.add_argument("--programs", type=int, default=100)
    parser.add_argument("--heap-mb", type=int, default=0)
    parser.add_argument("--replicated", action="store_true")
    args = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="backups-") as work:
        measure(args, Path(work))


if __name__ == "__main__":
    main()
