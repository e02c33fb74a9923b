"""After a power cut, two of three journal or metadata nodes are not enough.

Promises 1, 8 and 10: what is durable survives a power cut of the whole cluster, any one journal or
metadata node can be lost, and Driftwood waits only while it has no quorum.

Steps: all machines lose power. All come back with their disks, but for one metadata node and one
journal node. After 40 s the metadata node comes back too, and after 40 s more the journal node.

What shows: no program runs while two of three metadata nodes are up, nor while two of three journal
nodes are. If the third machine is gone for good, it takes an operator. Nothing is lost.

Takes about 280 s.
"""

from support.hosts import Hosts, prepare_network
from support.users import Users
from support.verdict import broken, held, say
from support.waiting import until

prepare_network()
with Hosts() as hosts, Users(hosts, programs=3) as users:
    hosts.stop("a")
    hosts.power_off("*")
    until(lambda: len(users.resets) == 3 and not users.are_served(), 10)
    found = []
    for back, lacking in [(set(hosts.names) - {"m2", "j2"}, "metadata"), ("m2", "journal")]:
        hosts.power_on(back)
        if not until(users.are_served, 40):
            say(hosts.problems())
            found.append(f"no program ran within 40 s with two of three {lacking} nodes")
    hosts.power_on("j2")
    if not users.settle(90) or users.breaches:
        broken(f"no recovery even with all nodes: {hosts.problems()} {users.breaches}")
if found:
    broken("; ".join(found))
held("the programs went on with two of three")
