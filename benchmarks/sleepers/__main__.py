"""Fills a large cluster on one machine with sleeping programs, and measures its control plane.

    cd benchmarks; sudo python3 -m sleepers .. --programs 100000 --executors 60 --anchors 40

It times starts, wakes, `status` and `ps`, and measures the memory for a sleeper. Then it keeps some
programs awake with users, and silently loses the leader together with a rack or a zone. Timeouts
are the defaults, and every answer is checked. A summary comes last.

It needs `make build .deps/known-issues/.complete`, Python 3.11 and a JDK. Nodes keep their files
in memory.
"""

import argparse
import asyncio
import gc
import os
import resource
import signal
import sys
import tempfile
from pathlib import Path

from namespaces import ISOLATE, say, until

from .burst import time_burst
from .causes import complaints
from .counter import deploy
from .loopback import Loopback, LoopbackCluster
from .measurements import Run
from .releases import time_rollbacks, time_rollout, try_canaries

RELEASES = {"rollout": time_rollout, "rollbacks": time_rollbacks, "canaries": try_canaries}
COUNTS = {
    "programs": (100_000, "how many there are in all"),
    "awake": (2_700, "how many have a user during the losses"),
    "executors": (60, "in three zones"),
    "racks": (15, "how many the executors are dealt over"),
    "cores": (0, "how many each executor may use, or 0 for all"),
    "anchors": (40, "at least two"),
    "wakes": (5_000, "how many small programs are woken, for the rate"),
    "large": (20, "how many of 100 MB are each woken five times"),
    "clients": (256, "how many starts or wakes are under way at once"),
    "processes": (6_000, "starts pause while more programs than this are awake"),
    "calm": (10, "seconds to wait before each loss and each measurement of memory"),
    "paused": (0, "how many executors stand still for a moment during a --burst"),
}


def parse() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("checkout", type=lambda it: Path(it).resolve())
    for flag, (default, text) in COUNTS.items():
        parser.add_argument(f"--{flag}", type=int, default=default, help=f"{text} [{default}]")
    parser.add_argument(
        "--rest", choices=["executors", "store"], default="executors", help="where sleepers are"
    )
    parser.add_argument(
        "--store", choices=["nodes", "files"], default="nodes", help="files take no znodes"
    )
    parser.add_argument(
        "--grow",
        action="store_true",
        help="fill the store with one executor in each rack, and only then start the other nodes",
    )
    parser.add_argument(
        "--crowd",
        action="store_true",
        help="before each loss, move every program that has a user to the executors that will go",
    )
    parser.add_argument(
        "--release",
        choices=RELEASES,
        help="instead of the other measurements: upgrade all through the leader's loss, undo two bad releases, or try canaries",
    )
    parser.add_argument(
        "--burst",
        action="store_true",
        help="instead of the other measurements: start and wake programs while the leader lacks CPU",
    )
    losses = ["rack", "zone", "zone+metadata-leader"]
    parser.add_argument("--losses", nargs="*", choices=losses, default=["rack"] * 3)
    return parser.parse_args()


def lay_out(args: argparse.Namespace, work: Path) -> Loopback:
    stores = 3 if args.store == "nodes" else 0
    counts = {"m": 3, "j": 3, "s": stores, "c": 3, "a": args.anchors, "e": args.executors}
    executor = "--memory-mib 65536 --sleep-after-ms 2000"
    executor += " --store-only-after-ms 1000" if args.rest == "store" else ""
    flags = {"m": "--heap-mib 8192", "e": executor}
    topology = Loopback(counts, args.racks, flags=flags, cores=args.cores)
    topology.flags |= {it: f"--zone z{topology.zone(it)}" for it in topology.names("e")}
    if args.store == "files":
        topology.env["DRIFTWOOD_STORE"] = f"file://{work}/data/store"
    if args.grow:
        topology.counts |= {"e": args.racks, "a": 2}
    return topology


async def measure(run: Run) -> None:
    await run.fill()
    if run.args.grow:
        await run.grow()
    if run.args.release:
        return await RELEASES[run.args.release](run)
    if run.args.burst:
        return await time_burst(run)
    await run.time_views()
    if run.args.wakes:
        await run.time_wakes()
    if run.args.large:
        await run.time_large_wakes()
    if run.args.losses:
        await run.time_losses()
    unplanned = (await run.api.ask("status"))["term"] - 1 - len(run.args.losses)
    run.report(f"unplanned changes of leader: {unplanned}; most threads: {run.most_threads}")


def main() -> None:
    args = parse()
    if os.getpid() != 1:
        os.execvp(ISOLATE[0], [*ISOLATE, *sys.orig_argv])
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    files = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (files, files))
    # A full collection would look like a stall of the cluster.
    gc.set_threshold(10_000, 10, 1 << 30)

    work = Path(tempfile.mkdtemp(prefix="sleepers-"))
    say(f"logs are in {work}")
    topology = lay_out(args, work)
    cluster = LoopbackCluster(args.checkout / "target/release/driftwood", work, topology)
    if not until(cluster.is_up, 180):
        sys.exit(f"error: the cluster did not come up: {cluster.ask('status')}")
    deploy(cluster)
    run = Run(args, cluster, topology)
    try:
        asyncio.run(measure(run))
    finally:
        sizes = f"{args.programs} programs, {args.executors} executors, {args.anchors} anchors"
        print(
            f"\n{sizes}; {args.awake} awake, and the rest on the {args.rest}",
            *run.summary,
            *complaints(work, "ERROR", 2),
            *complaints(work, "WARN", 2),
            sep="\n  ",
        )


main()
