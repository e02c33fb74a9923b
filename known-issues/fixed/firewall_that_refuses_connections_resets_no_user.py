"""Promise 8: a connection is never reset while its anchor lives.

Steps: an anchor's machine answers the other nodes with resets for 10 s, as a firewall that is being
reloaded does. Then the leader's machine does. Either used to pass for the death of anchors.

Takes about 50 s.
"""

import time

from support.hosts import Hosts, prepare_network
from support.users import Users
from support.verdict import held

prepare_network()
with Hosts(replicated=False) as hosts, Users(hosts) as users:
    for node, others in ("a0", "c e"), (hosts.leader(), "a e"):
        hosts.cut(node, others, reject=True)
        time.sleep(10)
        hosts.heal()
        hosts.expect_green()
        users.expect_service(f"after the refusals at {node}")
held("nobody was reset")
