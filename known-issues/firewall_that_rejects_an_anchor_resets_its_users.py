"""A firewall that rejects connections to an anchor for some seconds passes for the anchor's death.

Promise 8: a connection is not reset while its anchor lives.

Steps: for 10 s, an anchor's machine answers the controllers and executors with TCP resets. Its
users still reach it.

What shows: a port that refuses for 5 s is taken for a process that has gone. The anchor is declared
dead, and resets its users when it hears so.

Takes about 40 s.
"""

import time

from support.hosts import Hosts, prepare_network
from support.users import Users
from support.verdict import broken, held
from support.waiting import until

prepare_network()
with Hosts(replicated=False) as hosts, Users(hosts) as users:
    hosts.cut("a0", "c e", reject=True)
    time.sleep(10)
    hosts.heal()
    until(lambda: users.resets, 10)
    resets = len(users.resets)
if resets:
    broken(f"{resets} users of a living anchor were reset")
held("nobody was reset")
