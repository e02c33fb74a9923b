"""Promises 28 and 8e: SIGTERM makes an executor move its programs away, and a restore that stalls for 8 s is worked around.

Steps: four executors. A program's first standby loses its links to the metadata nodes, which nobody has noticed yet. The
program's executor gets SIGTERM.

Expected: the move to that standby stalls, and is begun again to one of the two sound executors. The leader knows within about
8 s that the standby is cut off, and empties it of its own programs.
Got: the move is left to wait there. After 60 s the executor exits with 1, its program still on it, and that is a failover,
which goes to the same standby first. A `drain` would wait for as long.

Cause: a replica is abandoned only if its host is retiring or evicted (crates/controller/src/cluster/placement.rs, evacuate), and
`has_stalled` counts only in a race (cluster/policies/races.rs). A move's round has 60 s (cluster/fleet/replica.rs:17), which is all
of --leave-within-s.

--control leaves the standby's links alone.
"""

import time

from _rig import CONTROL, Hosts, lib, load
from _users import Users

lib.isolate()
with (
    Hosts(e=4, flags={"c": "--evict-after-ms 2000"}) as hosts,
    Users(hosts, programs=4, tools=False) as users,
):
    time.sleep(3)
    program = hosts.prog("p0")
    owner, standby = program["executor"], program["standbys"][0]
    if not CONTROL:
        hosts.cut(standby, "m")
    users.forget()
    began, process = time.time(), hosts.term(owner)
    lib.until(lambda: process.poll() is not None, 75)
    took = time.time() - began
    time.sleep(1), lib.until(users.are_served, 40)
    ending = [it["ending"] for it in hosts.prog("p0")["past"] if it["epoch"] == program["epoch"]]
    lib.say(
        f"{owner} ended with {process.poll()} after {took:.0f} s; p0's incarnation: {ending}; stalls {users.stalls()}; {load()}"
    )
if process.poll() != 0:
    lib.broken(
        f"with two sound executors to go to, SIGTERM moved nothing in {took:.0f} s, and the program had to fail over"
    )
lib.held(f"the executor moved its program, and left after {took:.0f} s")
