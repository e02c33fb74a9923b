"""A journal whose disks have filled makes room by itself, and users are served again.

Steps: three journal nodes have 600 MB each, and 30 counters get large requests until all three are read-only.
No checkpoint is due for an hour, so only the full journal can bring one about.

Takes about 130 s.
"""

import os
import shutil
import subprocess
import threading

from support.cluster import Cluster
from support.guests import guest
from support.machine import isolate
from support.verdict import broken, held, say, unsure
from support.waiting import background, until
from support.web import get

module = guest("counter")
isolate()
names = [f"p{number}" for number in range(30)]
is_full = threading.Event()
counts: dict[str, int] = {}


def shrink(disk: str) -> None:
    os.rename(disk, f"{disk}.old")
    os.mkdir(disk, 0o700)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=600m", "none", disk], check=True)
    subprocess.run(["cp", "-a", f"{disk}.old/.", disk], check=True)
    shutil.rmtree(f"{disk}.old")


def load(name: str, url: str) -> None:
    """Sets the program's count once its last request, which waits for the journal, has its answer."""
    count = 0
    while not is_full.wait(0.25):
        count += 1
        if get(f"{url}/inc", os.urandom(100_000), timeout=600) != str(count):
            return
    counts[name] = count


with Cluster("--replicated", "--insecure", env={"DRIFTWOOD_CHECKPOINT_AFTER_MS": "3600000"}) as c:
    journals = [it["name"] for it in c.nodes("journal")]
    c.cli("down")
    for journal in journals:
        shrink(f"{c.dir}/{journal}")
    c.cli("up", "--detach")
    c.deploy("app", module)
    urls = {name: c.start_program("app", name) for name in names}
    for name, url in urls.items():
        background(load, name, url)

    def read_only() -> int:
        return str(c.problems()).count("is read-only")

    if not until(lambda: read_only() >= 2, 240, step=1):
        unsure(f"the journal did not fill: {c.problems()}")
    is_full.set()
    say("the journal is full")
    if not until(lambda: len(counts) == len(names), 180, step=1):
        broken(f"{len(counts)} of {len(names)} users got their answers: {c.problems()}")
    say("all users have their answers")
    for name, url in urls.items():
        if (answer := get(f"{url}/inc")) != str(counts[name] + 1):
            broken(f"{name} answered {answer} after {counts[name]}")
held("the full journal made room, and every counter went on")
