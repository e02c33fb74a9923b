"""Promises 27 and 8: programs run on without the metadata store, and the journal bears the loss of one node at a time.

Steps: two of the three metadata nodes are killed. Two journal nodes are then paused for 5 s each, in turn, twice over, with
6 s between the pauses. There is never more than one paused.

Expected: users wait for a few seconds at most.
Got: after the fourth pause every user waits until the metadata store is back, though all three journal nodes are well.

Cause: a ledger's writer never takes back a node that it has given up (crates/bookkeeper/src/proto/quorum.rs:3), so each two
pauses use up a ledger. There is one spare, and no other can be made without the metadata (crates/journal/src/writer/pipeline.rs).

--control leaves the metadata nodes up.
"""

import signal
import time

from _rig import CONTROL, Hosts, lib, load
from _users import Users

lib.isolate()
with (
    Hosts(flags={"c": "--evict-after-ms 2000"}) as hosts,
    Users(hosts, programs=3, tools=False) as users,
):
    CONTROL or hosts.stop("m0 m1")
    time.sleep(4)
    users.forget()
    for node in "j0", "j1", "j0", "j1":
        (
            hosts.kill(node, signal.SIGSTOP),
            time.sleep(5),
            hosts.kill(node, signal.SIGCONT),
            time.sleep(6),
        )
        lib.say(f"after {node}'s pause: {users.stalls()}")
    lib.until(lambda: users.are_served() or users.worst() > 42, 45, 1)
    stalls = users.stalls()
    hosts.start("m0 m1")
    lib.say(
        f"stalls {stalls}; {load()}; served once the metadata is back:",
        bool(lib.until(users.are_served, 60)),
        "breaches:",
        users.breaches,
    )
if max(stalls.values()) > 30:
    lib.broken(
        f"with all three journal nodes well again, users waited for over {max(stalls.values()):.0f} s, until the metadata outage ended"
    )
lib.held(f"the longest wait was {max(stalls.values())} s")
