"""Promises 27 and 8 (known: journal/review-of-the-seal-and-slow-executors.md).

Steps: just after a commit, two of the three metadata nodes die, and one executor begins to be paused for 70 ms of each 80,
for three seconds. It is never silent for long enough to count as dead.

Expected: its users are slow for three seconds.
Got: it is evicted as slow, and its users wait until the metadata store is back.

Cause: a commit of up to a second ago is taken to show that the next will land (crates/controller/src/cluster/failover.rs,
evict_a_slow_executor), and the executor is told to drop its programs before one has.

--control begins the pauses three seconds into the outage.
"""

import signal
import time

import psutil
from _rig import CONTROL, Hosts, lib, load
from _users import Users

lib.isolate()
with Hosts() as hosts, Users(hosts, programs=3, tools=False) as users:
    victim, leader = hosts.owner("p0"), hosts.leader()
    executor = psutil.Process(hosts.processes[victim].pid)

    def throttle(seconds):
        began = time.time()
        while time.time() < began + seconds:
            executor.suspend(), time.sleep(0.07), executor.resume(), time.sleep(0.01)

    hosts.dw("nodes")
    hosts.kill("m0 m1", signal.SIGSTOP)
    time.sleep(3 * CONTROL)
    throttle(3)
    hosts.stop("m0 m1")
    users.forget()
    lib.until(lambda: users.worst() > 35, 40, 1)
    stalls, evictions = (
        users.stalls(),
        [
            line[-160:]
            for line in hosts.log(leader).splitlines()
            if "evict" in line or "slow" in line
        ],
    )
    lib.say(f"stalls {stalls}; {evictions}; {load()}")
if max(stalls.values()) > 30:
    lib.broken(
        f"an executor that was slow for 3 s as the metadata went down was evicted, and its users waited for over {max(stalls.values()):.0f} s"
    )
lib.held(f"the longest wait was {max(stalls.values())} s")
