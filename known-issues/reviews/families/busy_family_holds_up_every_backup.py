"""One parent that keeps starting and removing short-lived children makes `backup create` take 20 times as long or more, with no fault.

Promises 70 and 26; docs/backup.md: "After 100 such tries it is taken as it is".
Steps: a parent runs N jobs side by side (--jobs N, 16). Each starts a child, calls it once, and removes it. A backup is made.
--control: the jobs call children that stay. --replicated: on that kind of cluster. --think S: each child lives for S seconds.
"""

import os
import random
import sys

sys.path.insert(
    0, os.path.join(os.path.dirname(os.path.dirname(os.path.abspath(__file__))), "backups")
)
import os
import time

import lib
from _common import CONTROL, NEW, Cluster, build, counter, folder, threading, urlencode


def flag(name, default):
    return float(sys.argv[sys.argv.index(name) + 1]) if name in sys.argv else default


JOBS, THINK, LIMIT = int(flag("--jobs", 16)), flag("--think", 0), flag("--limit", 90)
binary = NEW
APP = "http://counter.app.driftwood"
flags = ["--replicated"] if "--replicated" in sys.argv else ["--executors", "2", "--anchors", "1"]
with (
    folder(str(os.getpid())) as backups,
    Cluster(*flags, binary=binary, name=str(os.getpid())) as c,
):
    c.deploy("counter", counter())
    c.deploy("g", build(binary), f'[[egress]]\nto = "{APP}"')
    c.start("g", "parent")
    url, over, done = c.url("parent"), threading.Event(), []

    def do(method, path):
        return lib.get(f"{url}/do?" + urlencode({"method": method, "url": APP + path}), None, 30)

    def job(n):
        while not over.is_set():
            do("PUT", f"/k{n}")
            done.append(do("GET", f"/k{n}/inc")[:3])
            over.wait(THINK * random.uniform(0.5, 1.5))
            CONTROL or do("DELETE", f"/k{n}")

    threads = [threading.Thread(target=job, args=[n], daemon=True) for n in range(JOBS)]
    [it.start() for it in threads]
    time.sleep(4)
    began, before = time.time(), len(done)
    answer = c.dw("backup", "create", f"file://{backups}", check=False, timeout=LIMIT)
    took = time.time() - began
    story = f"{(len(done) - before) / took:.0f} jobs a second {set(done)}, problems {c.problems()}; after {took:.1f} s: {answer[:300]!r}"
    over.set(), [it.join() for it in threads]
    (lib.broken if "error" in answer or took > 15 else lib.held)(story)
