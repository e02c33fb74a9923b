"""After the cluster has been stopped and started, one bad block on one journal node keeps programs
from running, for ever.

Promise 10: losing one journal node, even with its disk, loses nothing, and the node is repaired.
Promise 8: no stall over 30 s.

Steps: three counters. Controllers and executors stop, and three seconds later the rest. The last
block of journal-0's entry log turns to zeros. `up`. All three journal nodes start and answer, and
two of them have every entry.

What shows: journal-0 answers the fence, which reads its last entry, with an I/O error. Recovery
counts that as no answer, and as all three have restarted it needs all three. Nothing overwrites the
bad entry, since repair first needs the ledger closed. `status` does not name the node: it asks for
"all three" journal nodes, which are up. Only the leader's log says which disk to empty, and that
does help.

Takes about 120 s.
"""

import glob
import os
import time

from support.cluster import Cluster
from support.guests import guest
from support.machine import zero_block
from support.verdict import broken, held, say
from support.waiting import each
from support.web import get

with Cluster("--replicated") as c:
    c.deploy("counter", guest("counter"))
    names = ["a", "b", "c"]
    for name in names:
        c.cli("start", "counter", "--name", name)
        assert get(f"{c.url(name)}/inc") == "1"
    urls = [c.url(name) for name in names]
    assert c.turns_green()
    for node in c.nodes("controller") + c.nodes("executor"):
        c.kill(node["name"])
    time.sleep(3)
    c.cli("down")

    log = max(glob.glob(f"{c.dir}/journal-0/ledgers/current/*.log"), key=os.path.getsize)
    zero_block(log, os.path.getsize(log) - 50)
    say(f"zeroed the end of {os.path.relpath(log, c.dir)}")
    c.start_again(90)
    say("the cluster is up again")
    answers = each(lambda url: get(f"{url}/inc", timeout=35), urls)
    say(answers, *c.problems())
    if stalled := 3 - answers.count("2"):
        broken(
            f"{stalled} of 3 programs do not run, though all three journal nodes are up and two have every entry"
        )
    held("every program went on")
