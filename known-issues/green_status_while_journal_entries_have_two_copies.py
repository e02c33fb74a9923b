"""`status` is green while journal entries have only two copies.

Promise 20: `status` is green only if every program has all its copies, which means three of each
journal entry.

Steps: one executor, whose program has a quiet user, is cut off from one journal node. `status` is
called for a minute.

What shows: after 4 s the executor gives that node up, and from then on all that it acknowledges has
two copies. But it writes nothing of that to the ledger's metadata, and keeps the ledger, as no
better ensemble is to be had. So `status` stays green until the ledger is left for its age, which
for a quiet executor takes up to five minutes.

Takes about 190 s.
"""

import time

from support.hosts import Hosts, prepare_network
from support.users import Users
from support.verdict import broken, held, say
from support.waiting import until

prepare_network()
with Hosts() as hosts, Users(hosts, programs=1, padding=1, tools=False) as users:
    owner = hosts.inspect("p0")["executor"]
    hosts.cut(owner, "j0")
    cut_at = time.time()
    answers = users.all[0].answers
    # A busy machine can make `status` call an executor overloaded, which says nothing of copies.
    problems = until(lambda: [it for it in hosts.problems() if "overloaded" not in it], 60, 1)
    green_for, answers = time.time() - cut_at, users.all[0].answers - answers
    say(*[line for line in hosts.log(owner).splitlines() if "j0:3181" in line][:1])
    has_moved = hosts.inspect("p0")["executor"] != owner
if green_for > 15 and not has_moved:
    broken(
        f"status was green for {green_for:.0f} s, in which {answers} messages were answered whose entries j0 never got"
    )
held(f"after {green_for:.0f} s: {problems}")
