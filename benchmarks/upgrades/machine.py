"""What a step has cost the machine."""

import json
import os
import shutil
import time
from pathlib import Path


class Meter:
    def __init__(self, cluster: Path) -> None:
        self.cluster = cluster
        self.began, self.ticks = time.monotonic(), self.count_ticks()

    def count_ticks(self) -> dict[str, int]:
        """Of the whole machine, and of each role's nodes without their workers."""
        user, nice, system = map(int, Path("/proc/stat").read_text().split()[1:4])
        ticks = {"machine": user + nice + system}
        for node in json.loads((self.cluster / "cluster.json").read_text())["nodes"]:
            if (stat := Path(f"/proc/{node['pid']}/stat")).exists():
                ticks[node["name"]] = sum(map(int, stat.read_text().rpartition(")")[2].split()[11:13]))
        return ticks

    def read(self) -> str:
        seconds = time.monotonic() - self.began
        cores: dict[str, float] = {}
        for name, ticks in self.count_ticks().items():
            role = name.partition("-")[0]
            cores[role] = cores.get(role, 0) + (ticks - self.ticks[name]) / os.sysconf("SC_CLK_TCK") / seconds
        busy = ", ".join(f"{role} {it:.1f}" for role, it in cores.items() if it >= 0.1)
        return f"{seconds:.0f} s (cores: {busy}; disk {shutil.disk_usage(self.cluster).used / 1e9:.0f} GB)"
