"""A journal node whose index is damaged does not start, until it is given an empty disk.

Promise 24: recovery needs no operator, beyond starting dead nodes. Nothing is lost.

Steps: kill a journal node, spoil the file that names its RocksDB's manifest, and start it again.

Takes about 70 s.
"""

import time

from support.cluster import Cluster
from support.verdict import broken, held, say, unsure
from support.waiting import until

with Cluster("--replicated", "--executors", 1, "--anchors", 1) as c:
    c.kill("journal-0")
    time.sleep(1)
    with open(f"{c.dir}/journal-0/ledgers/current/locations/CURRENT", "r+b") as file:
        file.write(bytes(8))
    say(c.cli("up", "--detach", "--only", "journal-0", check=False, timeout=20))
    if until(c.is_green, 30, 1):
        held("it started, and caught up")
    if not any("journal-0 is down" in it for it in c.problems()):
        unsure(f"it runs, but there are problems: {c.problems()}")
broken("journal-0 stays down")
