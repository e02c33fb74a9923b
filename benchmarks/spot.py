#!/usr/bin/env python3
"""Replaces half the executors under load, with 30 s of notice, and prints users' worst stall.

    benchmarks/spot.py . --programs 120 --heap-mb 50-150

It starts a replicated cluster with TLS on this machine. Three of its six executors enrol with a
token. After 30 s they get SIGTERM, and three new ones enrol. Other arguments go to the lab.
It needs `make build`, Go and a JDK.
"""

import json
import os
import subprocess
import sys
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path

NOTICE_S = 30


def measure(checkout: Path, work: Path, cleanup: ExitStack) -> bool:
    binary = checkout / "target/release/driftwood"

    def driftwood(*words: str) -> str:
        return subprocess.check_output([binary, "--dir", work, *words], text=True).strip()

    cleanup.callback(driftwood, "down")
    driftwood("up", "--detach", "--replicated", "--tls")
    cluster = json.loads((work / "cluster.json").read_text())
    env = os.environ | {
        "DRIFTWOOD_API": ",".join(cluster["apis"]),
        "DRIFTWOOD_CERTS": f"{work}/certs",
        "DRIFTWOOD_JOIN": driftwood("token", "create", "--role", "join"),
    }

    def addresses(role: str, port: int) -> str:
        nodes = (it for it in cluster["nodes"] if it["role"] == role)
        return ",".join(f"127.0.0.1:{it['ports'][port]}" for it in nodes)

    def enrol(index: int) -> subprocess.Popen[bytes]:
        metadata = addresses("metadata", 0)
        line = f"""node executor --name spot-{index} --rack rack-{index % 3} --ephemeral
            --listen 127.0.0.1:0 --controllers {addresses("controller", 1)}
            --metadata zk://{metadata} --journal bk://{metadata} --store bk://{metadata}"""
        with (work / f"logs/spot-{index}.log").open("w") as log:
            command = [str(binary), *line.split(), "--dir", f"{work}/spot-{index}"]
            process = subprocess.Popen(command, env=env, stdout=log, stderr=log)
        cleanup.enter_context(process)
        cleanup.callback(process.kill)
        return process

    doomed = [enrol(index) for index in range(3)]
    while json.loads(driftwood("status", "--json"))["executors_up"] < 6:
        if any(it.poll() is not None for it in doomed):
            sys.exit((work / "logs/spot-0.log").read_text())
        time.sleep(0.2)
    line = f"{binary}-lab run {checkout}/workloads/drain.json --no-faults --json".split()
    lab = subprocess.Popen(
        [*line, "--api", env["DRIFTWOOD_API"], *sys.argv[2:]],
        env=env | {"DRIFTWOOD_TOKEN": cluster["token"]},
        stdout=subprocess.PIPE,
        stderr=subprocess.PIPE,
        text=True,
    )
    cleanup.callback(lab.kill)
    for said in lab.stderr or ():
        print(said, end="")
        if "the clock is running" in said:
            break
    else:
        return False
    time.sleep(30)
    noticed_at = time.monotonic()
    for index, process in enumerate(doomed):
        process.terminate()
        enrol(index + 3)
    codes = [it.wait(noticed_at + NOTICE_S - time.monotonic()) for it in doomed]
    print(f"they exited with {codes} after {time.monotonic() - noticed_at:.1f} s")
    output, complaints = lab.communicate()
    report = json.loads(output)
    print(f"{complaints}passed: {report['passed']}; worst stall {report['worst_stall_ms']:.0f} ms")
    print(driftwood("status"))
    return bool(report["passed"])


if __name__ == "__main__":
    with tempfile.TemporaryDirectory(prefix="spot-") as directory, ExitStack() as stack:
        passed = measure(Path(sys.argv[1]).resolve(), Path(directory), stack)
    sys.exit(not passed)
