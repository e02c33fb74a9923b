"""Keeps in `hops.jsonl` how long an event's hops take, as far as one machine can see that."""

import json
import re
import statistics
import subprocess
import threading
import time
from collections import Counter, defaultdict
from pathlib import Path

from kit import ANCHOR_METRICS_PORT, Kit

EVERY_S = 5
# By the first two digits of a port that a node listens on.
PEERS = {"31": "journal", "70": "controller", "74": "standby", "80": "anchor", "81": "anchor", "90": "store"}
# The kernel's estimate for a connection that has been quiet for longer is out of date.
ACTIVE_WITHIN_MS = 500


def round_trips_ms() -> dict[str, float]:
    """The median of TCP's estimates, for the connections that this machine has made. It includes delayed acknowledgements."""
    listing = subprocess.run(["ss", "-tinHO"], capture_output=True, text=True).stdout
    found = defaultdict(list)
    for line in listing.splitlines():
        (own, _), (peer, port) = (it.rsplit(":", 1) for it in line.split()[3:5])
        rtt, quiet = re.search(r" rtt:([\d.]+)", line), re.search(r" lastsnd:(\d+)", line)
        if rtt and own != peer and port[:-2] in PEERS and int(quiet[1] if quiet else 0) < ACTIVE_WITHIN_MS:
            found[PEERS[port[:-2]]].append(float(rtt[1]))
    return {name: round(statistics.median(it), 2) for name, it in found.items()}


def anchors_delays(kit: Kit, host: str) -> Counter[str]:
    """The sum and the count of the delays that its anchors have timed, from an input's arrival until its output may leave."""
    totals: Counter[str] = Counter()
    for index in range(len(kit.host(host).nodes("anchor"))):
        page = kit.get(f"https://{host}:{ANCHOR_METRICS_PORT + index}/metrics", EVERY_S)
        for part, value in re.findall(r"added_delay_seconds_(sum|count)\S* (\S+)", page):
            totals[part] += round(float(value) * (1e6 if part == "sum" else 1))
    return totals


def record(kit: Kit, host: str, logs: Path) -> None:
    """Goes on in the background."""

    def loop() -> None:
        with (logs / "hops.jsonl").open("a", buffering=1) as file:
            while True:
                time.sleep(EVERY_S)
                line = {"host": host, "rtt_ms": round_trips_ms(), "delay_us": anchors_delays(kit, host)}
                print(json.dumps(line | {"at": round(time.time(), 1)}, separators=(",", ":")), file=file)

    threading.Thread(target=loop, daemon=True).start()
