"""Promises 6, 8 and 10: a partition forks no program, resets no user, and is worked around.

Steps: the leading controller's rack is cut off from the rest, with an executor and a node of each
store. Its programs must go on elsewhere while that lasts, and its executor must do no harm once it
is back. Then both controllers and one executor are cut off for longer than an anchor may be silent.

Takes about 90 s.
"""

import time

from support.hosts import Hosts, prepare_network, rack_of
from support.users import Users
from support.verdict import held

prepare_network()
with Hosts() as hosts, Users(hosts) as users:
    rack = hosts.pick(rack_of(hosts.leader()))
    small_side = [name for name in rack if name not in hosts.pick("a")]
    hosts.migrate("p0", next(name for name in rack if name in hosts.pick("e")))
    hosts.cut(small_side)
    users.expect_service("with the leader's rack cut off")
    hosts.heal()
    hosts.expect_green()
    users.expect_service("with that rack back")

    hosts.cut("c e0")
    time.sleep(40)
    hosts.heal()
    hosts.expect_green()
    users.expect_service("with the controllers back")
held(f"nobody was reset, and the longest stall was {users.worst()} s")
