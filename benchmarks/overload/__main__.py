"""Offers a cluster more turns than it can serve, and checks every answer.

    cd benchmarks; sudo python3 -m overload sweep --capacity 80
    sudo taskset -c 0-5 python3 -m overload twice --capacity 80 --seconds 25    # about a minute

Executors get four cores each. All other nodes, the users and the model share the rest, of which
there must be two. Settings are the defaults, and files are in memory.

Questions arrive at random, and a few users ask far more often than the rest. A user who is refused
waits as Retry-After says, and one whose answer is 6 s late hangs up. Each makes three tries.

  good      Answers a second with no token 2 s later than in a call to the model when the try was sent.
  since     The same, counted from the user's first try, so that a retry is seldom good.
  unsent    Questions a second that found every user busy. If there are many, raise --programs.
  p50, p99  Tokens' delay in ms, from the model to the user.
  503 in    The slowest refusal, in seconds. `silence` is the longest within an answer.

The run fails if an answer is wrong or breaks off, if a refused request reaches its program, or if a
question reaches it twice or never.
"""

import argparse
import json
import os
import resource
import shutil
import signal
import subprocess
import sys
import tempfile
from pathlib import Path

from namespaces import ISOLATE, say

from . import builds
from .cluster import Cluster
from .generator import Generator
from .run import Run
from .scenarios import MODES, Scenarios

SHARED_CORES_MIN = 2
PATIENCE_S, TRIES = 6, 3
# Of the Go harness, for each turn, as in workloads/one-executor.json.
PROMPT_BYTES, CHURN_KB = 100_000, 512
# An answer's mean length and its pace. Python's events cost several times as much.
ANSWERS = {"go": (400, 200), "python": (200, 100)}
# For each turn a second of the capacity. Questions must find an idle user while others wait and retry.
PROGRAMS = {"sweep": 20, "twice": 20, "spike": 20, "flood": 20, "loss": 6, "join": 8}
EXECUTORS = {"loss": 3, "join": 2}


def parse() -> argparse.Namespace:
    modes = "\n".join(f"  {name:9} {it.__doc__}" for name, it in MODES.items())
    parser = argparse.ArgumentParser(
        description=__doc__,
        epilog=f"modes:\n{modes}\n  build     Only builds the agent and the users.",
        formatter_class=argparse.RawDescriptionHelpFormatter,
    )
    add = parser.add_argument
    add("mode", choices=[*MODES, "build"])
    add("--binary", type=Path, default=builds.REPOSITORY / "target/release/driftwood")
    add("--agent", choices=list(ANSWERS), default="go", help="the lab's harness, or the official SDK")
    add("--transport", choices=["http", "ws"], default="http")
    add("--capacity", type=float, help="turns a second of all executors; a guess will do for a sweep")
    add("--seconds", type=int, help="of each step of a sweep, or of the mode's main part")
    add("--percents", type=int, nargs="+", default=[25, 50, 70, 85, 100, 120, 150, 200])
    add("--executors", type=int, help="by default, as many as there are cores for")
    add("--cores", type=int, default=4, help="of each executor")
    add("--programs", type=int, help="by default, 6 to 20 times the capacity")
    add("--heap-mb", type=int, default=2, help="of each Go agent")
    add("--replicated", action="store_true", help="with BookKeeper and ZooKeeper")
    add("--out", type=Path, help="a file for the figures, in JSON")
    add("--logs", type=Path, help="a folder for the nodes' logs")
    args = parser.parse_args()
    args.binary = args.binary.resolve()
    if args.mode == "build":
        return args
    if not args.capacity or args.capacity <= 0:
        parser.error("--capacity must be a positive number")
    spare = len(os.sched_getaffinity(0)) - SHARED_CORES_MIN
    args.executors = args.executors or EXECUTORS.get(args.mode) or max(1, spare // args.cores)
    if args.executors < EXECUTORS.get(args.mode, 1):
        parser.error(f"{args.mode} needs {EXECUTORS[args.mode]} executors")
    if args.executors * args.cores > spare:
        parser.error(f"this needs {args.executors * args.cores + SHARED_CORES_MIN} cores")
    args.programs = args.programs or round(PROGRAMS[args.mode] * args.capacity)
    return args


def set_up(args: argparse.Namespace, folder: Path, module: Path, users: Path) -> Run:
    cores = sorted(os.sched_getaffinity(0))
    own = [cores[it * args.cores :][: args.cores] for it in range(args.executors)]
    shared = cores[args.executors * args.cores :]
    cluster, generator = Cluster(args.binary, folder, own, shared), Generator(users, shared)
    apps = {"main": args.programs} | ({"quiet": args.programs // 10} if args.mode == "flood" else {})
    env = {"HARNESS": "0", "HEAP_KB": str(args.heap_mb << 10), "CHURN_KB": str(CHURN_KB)}
    env |= {"MODEL_URL": generator.model, "OPENAI_BASE_URL": generator.model}

    cluster.up(args.replicated)
    for app in apps:
        cluster.deploy(app, module, generator.model, env | {"TRANSPORT": args.transport})
    say("deployed")
    cluster.pin()
    os.sched_setaffinity(0, shared)
    if args.mode == "join":
        cluster.kill(last := list(cluster.cores)[-1])
        cluster.run("forget", last)
    tokens, pace = ANSWERS[args.agent]
    for app, count in apps.items():
        generator.add(
            app,
            cluster.start_programs(app, count),
            HTTP=args.transport == "http",
            Tokens=tokens,
            TokensPerSecond=pace,
            PromptBytes=PROMPT_BYTES,
            Patience=PATIENCE_S,
            Tries=TRIES,
        )
        say(f"{count} programs of {app} have started")
        generator.greet(app)
        generator.settle(60)
    cluster.wait_until_green(0 if args.mode == "join" else 20)
    return Run(cluster, generator)


def main() -> None:
    args = parse()
    module, users = builds.agent(args.binary, args.agent), builds.users()
    if args.mode == "build":
        return
    if os.getpid() != 1:
        # No process or mount outlives the namespace.
        with tempfile.TemporaryDirectory(prefix="overload-") as outer:
            done = subprocess.run([*ISOLATE, *sys.orig_argv], env=os.environ | {"TMPDIR": outer})
        sys.exit(done.returncode)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    files = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (files, files))
    folder = Path(os.environ["TMPDIR"])
    subprocess.run(["mount", "-t", "tmpfs", "-o", "mode=700", "tmpfs", folder], check=True)
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)

    try:
        run = set_up(args, folder / "cluster", module, users)
        summarise = MODES[args.mode](Scenarios(run, args))
        record = run.finish()
    finally:
        if args.logs:
            shutil.copytree(folder / "cluster/logs", args.logs, dirs_exist_ok=True)
    rows, summary, broken = run.rows(record), summarise(record), record.broken_promises()
    print(", ".join(f"{name} {value:.3g}" for name, value in summary.items()))
    if args.out:
        kept = {it: getattr(args, it) for it in ("mode", "agent", "transport", "capacity")}
        args.out.write_text(json.dumps(kept | {"rows": rows, "broken": broken, **summary}))
    if broken:
        sys.exit(f"error: promises were broken: {broken}")
    if run.has_lacked_memory():
        sys.exit("error: the machine ran out of memory, so these figures are not the cluster's")
    print(f"all {len(record.tries)} tries were checked")


main()
