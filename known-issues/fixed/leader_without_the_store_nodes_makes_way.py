"""Promises 24 and 26: commands work while every quorum is up, and recovery needs no operator.

Steps: the leader loses its links to the store nodes, which the other controller still reaches.
It used to stay in office, and every deploy failed.

Takes about 40 s.
"""

from support.guests import guest
from support.hosts import Hosts, prepare_network
from support.verdict import broken, held
from support.waiting import PATIENCE_S, until

prepare_network()
with Hosts(a=1, e=2) as hosts:
    leader = hosts.leader()
    hosts.cut(leader, "s")
    if not until(lambda: hosts.leader() != leader, PATIENCE_S, 1):
        broken(f"{leader} still leads: {hosts.problems()}")
    hosts.deploy("chain", guest("chain"))
held("the other controller took over, and deployed")
