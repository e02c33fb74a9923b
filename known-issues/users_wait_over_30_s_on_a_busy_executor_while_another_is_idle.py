"""Busy guests on one executor keep a neighbour's user waiting for over 30 s, while another executor
does nothing.

Promise 13 (guests that spin harm no neighbour). Rebalancing looks only at the number of programs.

Steps: two executors with 60 programs each, and one core for each one's workers. On one, all but one
program compute without end. After 70 s, when rebalancing has had its turn, ask that one for what
took 0.7 s before.

What shows: the answer takes about 40 s, and no program has moved.

Takes about 220 s.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from support.cluster import Cluster
from support.guests import guest
from support.verdict import broken, held
from support.web import Request, raw

module = guest("heap.c")
with Cluster("--executors", "2", "--anchors", "1") as c:
    c.deploy("app", module)
    for node, core in zip(("executor-0", "executor-1"), sorted(os.sched_getaffinity(0)) * 2):
        c.zygotes(node)[0].cpu_affinity([core])
    with ThreadPoolExecutor(4) as pool:
        urls = dict(pool.map(lambda i: (f"p{i}", c.start_program("app", f"p{i}")), range(120)))
    neighbour, *others = [
        urls[name] for name, it in c.programs().items() if it["executor"] == "executor-0"
    ]

    def timed(rounds):
        request = Request(f"{neighbour}/compute/{rounds}", timeout=120)
        request.join()
        return request.took

    rounds = int(0.7 / timed(200) * 200)
    usual = timed(rounds)
    spinning = [raw(url + "/await") for url in others]
    time.sleep(70)
    said = c.problems()
    took = timed(rounds)
    moved = sum(it["epoch"] > 1 for it in c.programs().values())

facts = f"what took {usual:.1f} s takes {took:.0f} s; {moved} programs moved; problems: {said}"
if took > 30:
    broken(facts)
held(facts)
