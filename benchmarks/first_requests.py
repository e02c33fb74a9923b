#!/usr/bin/env python3
"""Measures how much longer a request takes when it has to create its program.

    benchmarks/first_requests.py . --names 500 --rate 20

It starts a replicated cluster on this machine. Each name gets a ticket beforehand, and then three
requests on new connections: the first, one at an anchor that has not heard of it, and one more.
First requests are sent on schedule, however slow the earlier ones are. Every answer is checked.

It needs `make build .deps/known-issues/.complete` and a JDK.
"""

import argparse
import asyncio
import json
import os
import shutil
import subprocess
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from urllib.parse import urlsplit

REPOSITORY = Path(__file__).resolve().parents[1]
KINDS = ["first", "first at another anchor", "later"]
MANIFEST = 'name = "counter"\nmodule = "counter.wasm"\ningress.create = "on-first-request"\n'


def build_counter(work: Path) -> None:
    zig = [f"{REPOSITORY}/.deps/known-issues/bin/python", "-m", "ziglang", "cc", "-O2", "-s"]
    caches = {f"ZIG_{it}_CACHE_DIR": f"{REPOSITORY}/target/zig" for it in ("GLOBAL", "LOCAL")}
    files = [f"{REPOSITORY}/benchmarks/sleepers/counter.c", "-o", f"{work}/counter.wasm"]
    subprocess.run([*zig, "--target=wasm32-wasi", *files], env=os.environ | caches, check=True)


async def time_request(url: str, expected: bytes) -> float:
    began, parts = time.perf_counter(), urlsplit(url)
    reader, writer = await asyncio.open_connection(parts.hostname, parts.port)
    headers = f"Host: {parts.netloc}\r\nConnection: close\r\n"
    writer.write(f"GET {parts.path}?{parts.query} HTTP/1.1\r\n{headers}\r\n".encode())
    head, body = await reader.readuntil(b"\r\n\r\n"), await reader.readexactly(len(expected))
    writer.close()
    if not head.startswith(b"HTTP/1.1 200") or body != expected:
        raise RuntimeError(f"{parts.path} got {head + body!r}")
    return 1000 * (time.perf_counter() - began)


async def visit_all(names: list[list[str]], args: argparse.Namespace) -> list[list[float]]:
    async def visit(index: int, urls: list[str]) -> list[float]:
        await asyncio.sleep(index / args.rate)
        bodies = [b"" if args.module else b"%09d" % count for count in (1, 2, 3)]
        return [await time_request(urls[turn % 2], body) for turn, body in enumerate(bodies)]

    return await asyncio.gather(*(visit(index, urls) for index, urls in enumerate(names)))


def measure(args: argparse.Namespace, work: Path) -> None:
    def driftwood(*words: str) -> str:
        line = [f"{args.checkout}/target/release/driftwood", "--dir", f"{work}/cluster", *words]
        return subprocess.check_output(line, text=True)

    def urls_of(index: int) -> list[str]:
        ticket = driftwood("ticket", f"counter/{index}", "--ttl", "1h", "--json")
        return list(json.loads(ticket)["urls"].values())

    if args.module:
        shutil.copy(args.module, work / "counter.wasm")
    else:
        build_counter(work)
    (work / "driftwood.toml").write_text(MANIFEST)
    try:
        driftwood("up", "--detach", "--replicated")
        driftwood("deploy", str(work))
        with ThreadPoolExecutor(8) as pool:
            names = list(pool.map(urls_of, range(args.warm_up + args.names)))
        times = asyncio.run(visit_all(names, args))
    finally:
        driftwood("down")
    print(f"the cluster's very first request: {times[0][0]:.1f} ms")
    for kind, column in zip(KINDS, zip(*times[args.warm_up :], strict=True), strict=True):
        p50, p99, worst = (sorted(column)[(len(column) - 1) * it // 100] for it in (50, 99, 100))
        print(f"{kind}, in ms: p50 {p50:.1f}, p99 {p99:.1f}, worst {worst:.1f}")


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("checkout", type=lambda it: Path(it).resolve())
    parser.add_argument("--names", type=int, default=500)
    parser.add_argument("--warm-up", type=int, default=100, help="names that are not counted")
    parser.add_argument("--rate", type=float, default=20, help="first requests a second")
    parser.add_argument("--module", help="another guest, which must answer / with a 200")
    args = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="first-requests-") as work:
        measure(args, Path(work))


if __name__ == "__main__":
    main()
