"""While an anchor is being replaced, programs have no URL on it for a moment.

Promise 18: nobody notices a replacement. `start`, `fork`, `ps` and `inspect` all print these URLs.

Steps: replace a cluster's only anchor 30 times, and meanwhile list the programs without pause.

What shows: some answers have no URL, between the old process's leaving the controller and the new
one's joining it.

Takes about 20 s.
"""

import collections
import threading

from support.cluster import Cluster
from support.guests import guest
from support.verdict import broken, held
from support.waiting import background

counts, done = collections.Counter(), threading.Event()


def watch():
    while not done.is_set():
        counts[len(c.programs()["p"]["urls"])] += 1


with Cluster("--executors", 1, "--anchors", 1) as c:
    c.deploy("app", guest("ping.c"))
    c.start_program("app", "p")
    watcher = background(watch)
    for _ in range(30):
        c.cli("up", "--detach", "--replace", "anchor-0")
    done.set()
    watcher.join()

if counts[0]:
    broken(f"{counts[0]} of {counts.total()} answers had no URL")
held(f"all {counts.total()} answers had the URL")
