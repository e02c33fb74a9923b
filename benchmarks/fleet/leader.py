"""Keeps a controller's metrics in `leader.jsonl`, and says from them how well the leader kept up."""

import json
import re
import threading
import time
from collections import Counter
from collections.abc import Iterator
from itertools import pairwise
from pathlib import Path
from typing import Any

from kit import CONTROLLER_METRICS_PORT, Kit

EVERY_S = 2
KEPT = re.compile(r"^driftwood_((?:leader_|controller_|load\b|evictions_|programs\{)\S*) (\S+)$", re.MULTILINE)
TICK_BUCKET = re.compile(r'leader_tick_seconds_bucket\{le="(.+)"\}')


def record(kit: Kit, host: str, logs: Path) -> None:
    """Goes on in the background."""

    def loop() -> None:
        with (logs / "leader.jsonl").open("a", buffering=1) as file:
            while True:
                time.sleep(EVERY_S)
                page = kit.get(f"https://{host}:{CONTROLLER_METRICS_PORT}/metrics", EVERY_S)
                metrics = {name: float(value) for name, value in KEPT.findall(page)}
                if metrics.get("controller_leading"):
                    line = {"host": host, "at": round(time.time(), 1), "metrics": metrics}
                    print(json.dumps(line, separators=(",", ":")), file=file)

    if "controller" in kit.host(host).roles:
        threading.Thread(target=loop, daemon=True).start()


def describe(run: Any, start: float, end: float) -> Iterator[str]:
    lines = [it for it in run.leaders if start - EVERY_S <= it["at"] <= end + EVERY_S]
    ticks: Counter[float] = Counter()
    for host in {it["host"] for it in lines}:
        for early, late in pairwise(it["metrics"] for it in lines if it["host"] == host):
            for name, count in late.items():
                if bucket := TICK_BUCKET.fullmatch(name):
                    ticks[float(bucket[1])] += max(0, round(count - early.get(name, 0)))
    if not ticks.total():
        return
    p50, p99, longest = (min(it for it in ticks if ticks[it] >= share * max(ticks.values())) for share in [0.5, 0.99, 1])
    lists, wait_s = (max(it["metrics"].get(f"leader_lists_{name}", 0) for it in lines) for name in ["waiting", "wait_seconds"])
    yield (
        f"  the leader's ticks were apart by at most, s: half {p50}, 99% {p99}, all {longest}; "
        f"up to {lists:.0f} lists waited, for up to {wait_s:.2f} s"
    )
