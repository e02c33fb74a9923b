"""Promises 8 and 10: any one metadata node can be lost, even one whose small packets still pass.

Steps: the leading metadata node loses packets of over 1,400 bytes, and an executor is killed. Votes
are small, so its followers used to elect it again and again, and the failover was never committed.

Takes about 50 s.
"""

from support.hosts import Hosts, prepare_network
from support.users import Users
from support.verdict import held

prepare_network()
with Hosts() as hosts, Users(hosts, programs=9) as users:
    owner = hosts.owner("p0")
    hosts.cut(hosts.metadata_leader(), only="meta length > 1400")
    hosts.stop(owner)
    users.expect_service("after the kill")
held(f"the longest stall was {users.worst()} s")
