"""Promise 8: a path with a wrong MTU is worked around like one that is cut.

Steps: the path between an executor and its user's anchor loses packets of over 1,400 bytes, while
users send messages of 4 KB. Each new connection used to pass for a recovery, as a greeting was small.

Takes about 30 s.
"""

from support.hosts import Hosts, prepare_network
from support.users import Users
from support.verdict import held

prepare_network()
with Hosts(replicated=False) as hosts, Users(hosts, padding=2000) as users:
    user = users.all[0]
    hosts.cut(hosts.owner(user.program), user.anchor, only="meta length > 1400")
    users.expect_service("without large packets")
held(f"the longest stall was {users.worst()} s")
