"""Promise 8: a failover ends, though the leader's orders are too large for its network.

Steps: the leader's paths to the executors lose packets of over 1,400 bytes, and an executor is
killed. Its programs have 2 KB of environment, so the orders that move them are large. Heartbeats
are small, so the leader used to think that all was well.

Takes about 30 s.
"""

from support.hosts import Hosts, prepare_network
from support.users import Users
from support.verdict import held

prepare_network()
flags = ["--env", "PROMPT=" + "x" * 2000]
with Hosts(replicated=False) as hosts, Users(hosts, flags=flags) as users:
    leader, owner = hosts.leader(), hosts.owner("p0")
    hosts.cut(leader, "e", only="meta length > 1400")
    hosts.stop(owner)
    users.expect_service("after the kill")
held(f"the longest stall was {users.worst()} s")
