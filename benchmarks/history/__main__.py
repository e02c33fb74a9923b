"""Checks what `[history]` promises, from outside, on local clusters. It needs the Python of `make test-deps`:

    .deps/known-issues/bin/python -m benchmarks.history faults python --turns 1000 --read 100 --forks 20
    .deps/known-issues/bin/python -m benchmarks.history retention
    .deps/known-issues/bin/python -m benchmarks.history readings --minutes 25

  faults     An agent talks through kills, moves, upgrades and sleeps. Its trace must agree with its user and its provider,
             and a fork before a turn must have that moment. The history must then come through a backup, and go with `rm`.
  retention  A history stays within `size`, and goes with `keep`.
  readings   How long it takes to list 10,000 turns, and to read the turns of a program that computes for so many minutes.
  rewinds    How long it takes to rewind five programs at once, two of them hung.

It exits with 1 at the first promise that is broken.
"""

import argparse
import contextlib
import json
import random
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from tempfile import TemporaryDirectory
from urllib.request import ProxyHandler, Request, build_opener

from . import conversation
from .cluster import FRAMEWORKS, REPOSITORY, TEMPLATES, Cluster, build, require, until
from .conversation import NAME
from .provider import Provider

# Each segment has a Zstandard frame near its start, under its encryption.
ZSTD_MAGIC = b"\x28\xb5\x2f\xfd"
SPIN_ROUNDS = 5_000_000

http = build_opener(ProxyHandler({}))


def faults(args: argparse.Namespace, folder: Path) -> None:
    module, provider = build(args.binary, args.agent), Provider()
    with Cluster(args.binary, folder / "cluster", SLEEP_AFTER_MS=2000, STORE_ONLY_AFTER_MS=2000) as cluster:
        turns = conversation.talk(cluster, provider, module, args.turns)
        listing_s, calls = conversation.check_listing(cluster, turns), sum(len(it.calls) for it in turns)
        print(f"{len(turns)} turns and {calls} calls, amid {conversation.FAULTS}, are listed in {listing_s:.2f} s")

        troubled = [index for index, it in enumerate(turns) if it.fault]
        calm = [index for index, it in enumerate(turns) if not it.fault]
        read = sorted({len(turns) - 1, *troubled, *random.sample(calm, min(len(calm), max(0, args.read - len(troubled))))})
        times = conversation.check_readings(cluster, [turns[it] for it in read])
        print(f"{len(read)} agree byte for byte: {times}")

        others = random.sample(troubled, len(troubled)) + random.sample(calm, len(calm))
        forked = [0, len(turns) - 1, *[it for pair in zip(others, reversed(others), strict=True) for it in pair]]
        forked = list(dict.fromkeys(forked))[: args.forks]
        for index in forked:
            conversation.check_fork(cluster, provider, turns, index)
        print(f"{len(forked)} forks have their moments' heaps and files, and send nothing until they are released")

        program_id = cluster.program(NAME)["id"]
        segments = cluster.objects(program_id, "records-")
        require(segments and not any(ZSTD_MAGIC in it.read_bytes()[:256] for it in segments), "a segment is plain")
        print(f"{len(segments)} segments, of {sum(segments.values()) >> 10} KiB in all, are encrypted")

        (key := folder / "key").write_bytes(random.randbytes(32))
        backup = [f"file://{folder}/backups", f"--key-file={key}"]
        cluster.cli("backup", "create", *backup)
        with Cluster(args.binary, folder / "restored") as restored:
            restored.cli("backup", "restore", *backup)
            conversation.check_listing(restored, turns)
            conversation.check_readings(restored, [turns[0], *random.sample(turns, 8), turns[-1]])
        print("a restored backup lists all, and shows ten alike")

        conversation.check_rewind(cluster, turns, random.randrange(len(turns)))
        cluster.cli("stop", NAME)
        cluster.cli("rm", NAME)
        until("its objects to go", lambda: not cluster.objects(program_id))
        print("a rewind has its moment, its fork has the rest, and `rm` leaves nothing")


def start_spinner(cluster: Cluster, name: str) -> str:
    url: str = cluster.json("start", "app", "--name", name)["urls"]["anchor-0"]
    return url.replace("ws://", "http://")


def spin(url: str, body: str) -> str:
    answer: str = http.open(url, body.encode(), timeout=300).read().decode()
    # A request that comes before the guest has waited would join the last turn.
    time.sleep(0.02 if body != "0" else 0)
    return answer


def retention(args: argparse.Namespace, folder: Path) -> None:
    module, size_bytes = build(args.binary, "spinner"), 64 << 20
    with Cluster(args.binary, folder / "cluster", CHECKPOINT_AFTER_MS=500) as cluster:
        cluster.deploy(module, size="64MiB")
        url, program_id = start_spinner(cluster, "large"), cluster.program("large")["id"]
        for _ in range(600):
            # It is no number, so the guest does not compute.
            spin(url, random.randbytes(200_000).hex())
        cluster.cli("stop", "large")
        until("a history within its size", lambda: sum(cluster.objects(program_id).values()) <= size_bytes * 1.01)
        done = cluster.run("trace", "large", "--json")
        kept = json.loads(done.stdout)
        require(kept and "turns 1 to" in done.stderr and kept[0]["missing_before"], done)
        cluster.cli("trace", "large", "--turn", kept[1]["turn"])
        print(f"of 120 MB, the last {len(kept)} turns are kept in {sum(cluster.objects(program_id).values()) >> 10} KiB")

        cluster.deploy(module, keep="30s")
        url, program_id = start_spinner(cluster, "brief"), cluster.program("brief")["id"]
        spin(url, "0")
        began = time.time()
        until("a segment", lambda: cluster.objects(program_id, "records-"))
        cluster.cli("stop", "brief")
        until("its age to end it", lambda: not cluster.objects(program_id, "records-"))
        require(not cluster.json("trace", "brief"), "a turn has outlived its `keep`")
        print(f'with `keep = "30s"`, a turn has left the store after {time.time() - began:.0f} s')


def read_with_progress(cluster: Cluster, name: str, number: int) -> tuple[str, float, float]:
    """Returns the turn's output, the time that took, and the longest that its percentage stood still."""
    info, query, percent = cluster.info(), "", -1
    began = changed = time.time()
    still_s = 0.0
    while True:
        url = f"{info['api']}/v1/programs/{name}/turns/{number}?progress=true{query}"
        response = http.open(Request(url, headers={"Authorization": f"Bearer {info['token']}"}))
        body, still_s = json.load(response), max(still_s, time.time() - changed)
        if response.status == 200:
            return body["output"], time.time() - began, still_s
        if body["percent"] != percent:
            percent, changed = body["percent"], time.time()
        query = f"&reading={body['reading']}"


def readings(args: argparse.Namespace, folder: Path) -> None:
    module = build(args.binary, "spinner")
    with Cluster(args.binary, folder / "cluster") as cluster:
        cluster.deploy(module)
        url = start_spinner(cluster, "many")
        answers = [spin(url, "0") for _ in range(10_000)]
        for _ in range(3):
            began = time.time()
            listed = cluster.json("trace", "many")
            listing_s = time.time() - began
            output, reading_s, _ = read_with_progress(cluster, "many", listed[-1]["turn"])
            require(output.endswith(answers[-1]), f"the last turn shows {output}")
            print(f"{len(listed)} turns are listed in {listing_s:.2f} s, and the last is read in {reading_s:.2f}")

        url, answers, began = start_spinner(cluster, "busy"), [], time.time()
        for minutes in args.minutes:
            while time.time() < began + 60 * minutes:
                answers.append(spin(url, str(SPIN_ROUNDS)))
            paused_at = time.time()
            listed = cluster.json("trace", "busy")
            require([it["turn"] for it in listed] == list(range(1, len(listed) + 1)), "turns are missing")
            requests, times = [it["turn"] for it in listed if it["cause"] == "request"], []
            for index in random.sample(range(len(requests)), min(args.read, len(requests))):
                output, took_s, still_s = read_with_progress(cluster, "busy", requests[index])
                near = answers[index : index + 1 + len(answers) - len(requests)]
                require(any(output.startswith(it) for it in near), f"turn {requests[index]} shows {output}")
                times.append((round(took_s, 1), round(still_s, 1)))
            print(f"after {minutes} minutes, {len(answers)} requests are listed as {len(requests)} turns. Seconds to read one, and without progress:")
            print(sorted(times))
            began += time.time() - paused_at


def rewinds(args: argparse.Namespace, folder: Path) -> None:
    module = build(args.binary, "spinner")
    with Cluster(args.binary, folder / "cluster", SLEEP_AFTER_MS=2000, CHECKPOINT_AFTER_MS=1000) as cluster:
        cluster.deploy(module)
        urls = {name: start_spinner(cluster, name) for name in "abcde"}

        def rewind_once(name: str) -> float:
            """Two of the five hang. Returns how long it took from the command to the program's next answer."""
            url, before = urls[name], []
            state = spin(url, "1")
            if name in "ab":
                with contextlib.suppress(TimeoutError):
                    http.open(url, b"1e18", timeout=random.uniform(2, 8))
            else:
                spin(url, "1")
                before = ["--before", cluster.json("trace", name)[-1]["turn"]]
                time.sleep(random.uniform(0, 4))
            began = time.time()
            left = cluster.json("rewind", name, *before)["fork"]
            require(spin(url, "-1") == state, f"{name} is not as it was")
            took_s = time.time() - began
            cluster.run("stop", left)
            cluster.cli("rm", left)
            return round(took_s, 1)

        with ThreadPoolExecutor(len(urls)) as pool:
            for _ in range(args.rounds):
                print("seconds:", *pool.map(rewind_once, urls))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--binary", type=lambda it: Path(it).resolve(), default="target/release/driftwood")
    parser.add_argument("--seed", type=int, default=1)
    checks = parser.add_subparsers(required=True)
    it = checks.add_parser("faults")
    it.add_argument("agent", choices=TEMPLATES + FRAMEWORKS)
    it.add_argument("--turns", type=int, default=1000)
    it.add_argument("--read", type=int, default=100, help="how many, among them all that had a fault")
    it.add_argument("--forks", type=int, default=20)
    it.set_defaults(check=faults)
    checks.add_parser("retention").set_defaults(check=retention)
    it = checks.add_parser("readings")
    it.add_argument("--minutes", type=float, nargs="+", default=[5.0], help="of computing, after each of which turns are read")
    it.add_argument("--read", type=int, default=12)
    it.set_defaults(check=readings)
    it = checks.add_parser("rewinds")
    it.add_argument("--rounds", type=int, default=16)
    it.set_defaults(check=rewinds)
    args = parser.parse_args()
    random.seed(args.seed)
    (REPOSITORY / "target/history").mkdir(parents=True, exist_ok=True)
    with TemporaryDirectory() as folder:
        args.check(args, Path(folder))


if __name__ == "__main__":
    main()
