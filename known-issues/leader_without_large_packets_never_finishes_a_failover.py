"""A leader whose large packets are lost keeps its lease, and finishes no failover.

Promise 8: a failover stalls a connection for at most 30 s.

Steps: the leading controller's paths to the executors lose packets of over 1,400 bytes, as with a
wrong MTU on its machine. The other controller is healthy. One executor is killed. (Its programs
have 2 KB of environment, so that an order is large at once. A few checkpoints have the same
effect.)

What shows: heartbeats and vitals are small, so the leader thinks all is well, and keeps the lease.
But its orders do not arrive. The executors hang up on it every second and connect again, and the
programs stay `recovering` for as long as the fault lasts. (With a full cut of the same paths, it
resigns after 5 s.)

Takes about 110 s.
"""

import time

from support.hosts import Hosts, prepare_network
from support.users import Users
from support.verdict import broken, held

prepare_network()
with (
    Hosts(replicated=False) as hosts,
    Users(hosts, flags=["--env", "PROMPT=" + "x" * 2000]) as users,
):
    time.sleep(5)
    leader = hosts.leader()
    owner = hosts.inspect("p0")["executor"]
    hosts.cut(leader, "e", only="meta length > 1400")
    hosts.stop(owner)
    time.sleep(45)
    stall = users.worst()
    status = hosts.status()
    hangups = sum(hosts.log(name).count("lost the leading controller") for name in hosts.pick("e"))
if stall > 30:
    broken(
        f"users have waited {stall} s; executors hung up on {leader} {hangups} times, and {status['leader']} leads: {status['problems']}"
    )
held(f"the worst stall was {stall} s")
