"""If the journal's disks go back, and nothing that survives knows of a later position, programs step back in silence.

That is more than promise 10 allows for, and every disk is as it would be after an earlier power cut.

Steps: a counter answers 1 to 5, all of the cluster's disks are copied, and it answers 6 to 10.
Every node is stopped, the copies are put back, and the cluster is started.

What shows: the counter answers 6 again.

Takes about 20 s.
"""

import shutil
from pathlib import Path

from support.cluster import Cluster
from support.guests import guest
from support.paths import WORK
from support.verdict import broken, held, unsure
from support.waiting import PATIENCE_S, until
from support.web import get


def count(url: str, numbers: range) -> None:
    if [get(f"{url}/inc") for _ in numbers] != [str(it) for it in numbers]:
        unsure("the counter did not count")


module = guest("counter")
with Cluster() as c:
    c.deploy("app", module)
    count(c.start_program("app", "p"), range(1, 6))
    c.cli("down")
    copy = Path(WORK, "copy")
    c.run("cp", "-a", c.dir, copy)
    c.cli("up", "--detach")
    count(c.url("p"), range(6, 11))
    c.cli("down")
    shutil.rmtree(c.dir)
    copy.rename(c.dir)
    c.cli("up", "--detach", check=False, timeout=PATIENCE_S)
    if until(c.is_green, 30) and get(f"{c.url('p')}/inc") == "6":
        broken("the counter answered 6 again under a green status")
held("the counter did not step back in silence")
