"""If the journal loses synced entries that hold all of a request, the program goes on without it.

Promise 4: a replay that contradicts what a peer has seen is stopped. The loss itself is beyond what
the guarantees assume of disks, but it is noticed when a connection that is still open shows it.

Steps: a counter falls asleep, and the embedded journal is copied. A user has it count. Its executor
is killed, and the old journal is put back, as by a disk that had lost synced writes.

What shows: the next user gets the same number, and there is no verdict.

Takes about 30 s.
"""

import time
from pathlib import Path

from support.cluster import Cluster
from support.guests import guest
from support.verdict import broken, held, unsure
from support.waiting import until
from support.web import get, is_answer

with Cluster("--executors", 1, "--anchors", 1, env={"DRIFTWOOD_SLEEP_AFTER_MS": "3000"}) as c:
    c.deploy("app", guest("heap.c"))
    url = c.start_program("app", "p")
    get(url + "/ping")
    assert until(lambda: c.states()["p"] == "sleeping", 30)

    files = Path(f"{c.dir}/embedded/journal").glob("*/*")
    copies = {file: file.read_bytes() for file in sorted(files, reverse=True)}
    first = get(url + "/ping")
    assert is_answer(first)

    c.pause("controller-0")
    c.kill("executor-0")
    time.sleep(0.1)
    for file, contents in copies.items():
        file.write_bytes(contents)
    c.resume("controller-0")
    c.revive("executor-0")
    second, state = get(url + "/ping", timeout=30), c.states()["p"]

if second == first:
    broken(f"two users were each told {first.split()[0]}, and p is {state}")
if state == "diverged":
    held("the program is diverged")
unsure(f"the answers were {first!r} and {second!r}, and p is {state}")
