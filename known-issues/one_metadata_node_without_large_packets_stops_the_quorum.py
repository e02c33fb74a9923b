"""One metadata node that loses large packets stops the quorum.

Promises 8 and 10: any one metadata node can be lost, and with a quorum a failover takes at most 30
s.

Steps: the machine of the leading metadata node loses packets of over 1,400 bytes, as with a wrong
MTU. The other two are healthy, and reach each other and everybody else. One executor is killed.

What shows: the failover's commit does not get through that leader. Its followers time out one at a
time, find that it still leads, and follow it again, for votes are small. The healthy two never form
a quorum of their own, and users wait for as long as the fault lasts.

Takes about 180 s.
"""

import time

from support.hosts import Hosts, prepare_network
from support.users import Users
from support.verdict import broken, held, say

prepare_network()
with Hosts() as hosts, Users(hosts, programs=9) as users:
    faulty = hosts.metadata_leader()
    owner = hosts.inspect("p0")["executor"]
    hosts.cut(faulty, only="meta length > 1400")
    time.sleep(2)
    hosts.kill(owner)
    time.sleep(50)
    stall = users.worst()
    dropouts = sum(
        hosts.log(name).count("Exception when following the leader") for name in hosts.pick("m")
    )
    say(hosts.problems())
if stall > 30:
    broken(f"users have waited {stall} s, in which the followers lost {faulty} {dropouts} times")
held(f"the worst stall was {stall} s")
