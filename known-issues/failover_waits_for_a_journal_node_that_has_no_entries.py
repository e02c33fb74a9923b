"""A failover waits for a dead journal node that has none of the entries.

Promises 8 and 10: with a quorum, a failover stalls a connection for at most 30 s, and any one
journal node can be lost.

Steps: journal node j0 is lost, and the cluster runs on for 35 s without it. Then the machine of j1
and of an executor loses power, and is back a second later with its disks. Two of three journal
nodes are up.

What shows: the executor's log cannot be sealed until j0 returns, so its users wait for ever. Yet
the open ledgers were made after j0 was lost, and their metadata says that it has no copy: every
confirmed entry is on j2, which has never restarted.

Takes about 260 s.
"""

import time

from support.hosts import Hosts, prepare_network
from support.users import Users
from support.verdict import broken, held, say

prepare_network()
with Hosts() as hosts, Users(hosts, programs=3, padding=8000) as users:
    hosts.stop("j0")
    time.sleep(35)  # Busy logs begin a ledger every 15 s.
    users.forget()
    owner = hosts.inspect("p0")["executor"]
    hosts.power_off(f"j1 {owner}")
    time.sleep(1)
    hosts.power_on(f"j1 {owner}")
    time.sleep(45)
    stall = users.worst()
    problems = hosts.problems()
    say(
        *[
            line
            for name in hosts.pick("c")
            for line in hosts.log(name).splitlines()
            if "cannot seal" in line
        ][-1:]
    )
if stall > 30 or users.breaches:
    broken(f"a user has waited {stall} s with two journal nodes up: {problems} {users.breaches}")
held(f"the worst stall was {stall} s")
