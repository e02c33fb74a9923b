"""Under heavy overload, no executor is evicted while nothing else is wrong with it.

Its programs would fail over to an executor that is as overloaded, and their users could wait for longer
than the 30 s of promise 8.

Steps: on one core, 80 programs compute without end, 20 more keep changing their heaps and answering
their users, and 40 other processes compete with them. Make no fault, and wait.

Takes about 230 s.
"""

# Module: longest

import re
import time

from support.cluster import Cluster
from support.guests import guest
from support.machine import confine, isolate, other_work
from support.verdict import broken, held
from support.waiting import background, until
from support.web import get, raw

COMPUTING, SERVING, OTHERS = 80, 20, 40
OVERLOAD_S = 170

confine(1)
module = guest("heap.c")
isolate()
flags = "--executors", "2", "--anchors", "1"
with Cluster(*flags, env={"DRIFTWOOD_CHECKPOINT_AFTER_MS": "500"}) as c:
    c.deploy("app", module)
    urls = [c.start_program("app", f"p{n}") for n in range(COMPUTING + SERVING)]
    for url in urls:
        get(url + "/grow/2/100")

    def use(url):
        get(url + "/tick/20/100")
        while True:
            if get(url + "/ping").startswith("FAILED"):
                time.sleep(1)

    def eviction():
        return re.search(r"executor-\d was evicted: .*", c.log("controller-0"))

    for url in urls[COMPUTING:]:
        background(use, url)
    with other_work(OTHERS):
        began = time.time()
        computations = [raw(url + "/await") for url in urls[:COMPUTING]]
        evicted = until(eviction, OVERLOAD_S, 1)
        took = time.time() - began

if evicted:
    broken(f"with no fault, after {took:.0f} s of overload, {evicted[0]}")
held(f"no executor was evicted in {OVERLOAD_S} s of overload")
