"""Promises 27 and 8: programs run on without the metadata store, and a stall lasts 30 s at most.

Steps: users talk to programs on three executors, with every setting as shipped. Two of the three metadata nodes are
killed, and the users are served as before. Once `status` reports the outage, one executor is paused for 0.6 s, as by a
busy host or a VM's migration, and goes on.

Expected: its users wait for 0.6 s. The leader knows that no failover can finish, and the executor is well again.
Got: the leader evicts it. It drops all its programs, and its users wait until the metadata store is back, however long that
takes. It cannot even join again. Each executor that has one such hiccup, or one reset of its control connection, is lost so.

Cause: check_executors (crates/controller/src/cluster/failover.rs:91) evicts if any other executor is eligible, and
handle_disconnected (:37) always does. Neither looks at metadata_outage(), as evict_a_slow_executor does. end_boot
(cluster/sessions.rs:107) then sends `Evicted` at once, though neither the end of the boot nor the seal can be saved.

--control leaves the pause out. --leave-metadata leaves the outage out.
"""

import signal
import sys
import time

from _rig import CONTROL, Hosts, lib, load
from _users import Users

lib.isolate()
with Hosts() as hosts, Users(hosts, programs=3, tools=False) as users:
    victim = hosts.owner("p0")
    if "--leave-metadata" not in sys.argv:
        hosts.stop("m0 m1")
        if not lib.until(lambda: "metadata store has not answered" in str(hosts.problems()), 30, 1):
            lib.unsure("status does not report the outage")
    time.sleep(3)
    if not users.are_served():
        lib.unsure(f"users were stalled before the pause: {users.stalls()}; {load()}")
    users.forget()
    if not CONTROL:
        hosts.kill(victim, signal.SIGSTOP)
        time.sleep(0.6)
        hosts.kill(victim, signal.SIGCONT)
    lib.until(lambda: users.worst() > 40, 45, 1)
    stalls, was_evicted = users.stalls(), "evicted; dropping every program" in hosts.log(victim)
    lib.say(f"stalls {stalls}; {victim} evicted: {was_evicted}; {load()}; {hosts.problems()}")
    hosts.start("m0 m1")
    lib.say(
        "served again once the metadata is back:",
        bool(lib.until(users.are_served, 60)),
        "breaches:",
        users.breaches,
    )
if max(stalls.values()) > 30:
    lib.broken(
        f"after a pause of 0.6 s in a metadata outage, a living executor's users waited for over {max(stalls.values()):.0f} s, until the outage ended"
    )
lib.held(f"the longest wait was {max(stalls.values())} s")
