"""If every disk that has an entry goes back to before it, programs step back under a green status.

That is more than promise 10 allows for, but nothing reports the loss.

Steps: a counter answers 1 to 5, the journal's disks are copied, and it answers 6 to 10. Every node is
killed, the copies are put back, and the cluster is started. This is done with the embedded journal, and
with two journal nodes while the third is down.

What shows: the counter answers 6 again.

Takes about 90 s.
"""

import shutil
from pathlib import Path

from support.cluster import Cluster
from support.guests import guest
from support.verdict import broken, held, unsure
from support.waiting import PATIENCE_S, until
from support.web import get

module = guest("counter")


def count(url, numbers):
    if [get(f"{url}/inc") for _ in numbers] != [str(it) for it in numbers]:
        unsure("the counter did not count")


def steps_back(c, disks):
    c.deploy("app", module)
    url = c.start_program("app", "p")
    names = [node["name"] for node in c.info()["nodes"]]
    if "journal-2" in names:
        c.kill("journal-2")
    count(url, range(1, 6))
    for disk in disks:
        c.run("cp", "-a", Path(c.dir, disk), Path(c.dir, f"{disk}.old"))
    count(url, range(6, 11))
    for strike in c.pause, c.kill:
        for name in names:
            strike(name)
    c.cli("down", check=False)
    for disk in disks:
        shutil.rmtree(Path(c.dir, disk))
        Path(c.dir, f"{disk}.old").rename(Path(c.dir, disk))
    c.cli("up", "--detach", check=False, timeout=PATIENCE_S)
    return until(c.is_green, 30) and get(f"{c.url('p')}/inc") == "6"


found = []
with Cluster() as cluster:
    if steps_back(cluster, ["embedded/journal"]):
        found.append("the embedded journal")
with Cluster("--replicated") as cluster:
    if steps_back(cluster, ["journal-0", "journal-1"]):
        found.append("two journal nodes")
if found:
    broken(f"the counter answered 6 again under a green status, with {' and with '.join(found)}")
held("the counter did not step back in silence")
