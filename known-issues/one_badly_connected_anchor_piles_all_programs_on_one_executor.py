"""One badly connected anchor piles all programs on one executor.

Promises 10 and 20: lost redundancy is restored, and every program has a standby. And one anchor's
fault is local (9).

Steps: there are four executors. Only e0 reaches anchor a1, as when a new anchor's port is open to
its own rack alone. All users are on a0, which everybody reaches, so no program needs a1.

What shows: the other three executors count as cut off. All their programs are moved to e0, and are
left without standbys while three healthy executors stand empty. In a fleet, that sends every
program to the one rack that reaches the anchor, for an evacuation does not ask whether its
destination has room.

Takes about 120 s.
"""

import collections
import time

from support.hosts import Hosts, prepare_network
from support.users import Users
from support.verdict import broken, held, say

prepare_network()
with Hosts(replicated=False, e=4) as hosts, Users(hosts, programs=16, anchors="a0") as users:

    def places():
        programs = [hosts.inspect(user.program) for user in users.all]
        return dict(collections.Counter(program["executor"] for program in programs)), sum(
            not it["standby"] for it in programs
        )

    say("programs on each executor, and programs without a standby:", *places())
    hosts.cut("a1", "e1 e2 e3")
    time.sleep(25)
    owners, unprotected = places()
    say("afterwards:", owners, unprotected, hosts.problems())
if owners.get("e0", 0) > 12:
    broken(
        f"{owners['e0']} of 16 programs are on e0, though none has a user on a1, and {unprotected} have no standby"
    )
held(f"the programs are on {owners}")
