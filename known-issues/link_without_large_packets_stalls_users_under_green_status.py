"""A link that loses large packets stalls users for good, under a green status.

Promises 8 and 20: no stall of over 30 s, and `status` is green only if all is well.

Steps: the path between one executor and one anchor loses packets of over 1,400 bytes, as a tunnel
with a wrong MTU does. Users send messages of 4 KB. The other two executors reach that anchor.

What shows: the link times out every few seconds, and is dialled again at once, since a handshake is
small. Each new link clears the executor's account of the anchor as unreachable, so the program is
never moved. Its user waits for as long as the fault lasts, and `status` has no problems. (A full
cut of the same path costs 9 s.)

Takes about 110 s.
"""

import time

from support.hosts import Hosts, prepare_network
from support.users import Users
from support.verdict import broken, held

prepare_network()
with Hosts(replicated=False) as hosts, Users(hosts, padding=2000) as users:
    user = users.all[0]
    owner = hosts.inspect(user.program)["executor"]
    hosts.cut(owner, user.anchor, only="meta length > 1400")
    green = []
    for _ in range(45):
        time.sleep(1)
        green.append(hosts.is_green())
    stall = users.worst()
    breaks = hosts.log(owner).count("lost the link")
if stall > 30:
    broken(
        f"a user has waited {stall} s; the link broke {breaks} times; status was green in {sum(green)} of {len(green)} calls"
    )
held(f"the worst stall was {stall} s")
