"""Users go on waiting long after the network has healed.

Promise 8: Driftwood waits only while it has no quorum, and otherwise a stall lasts at most 30 s.

Steps: the network between all nodes fails for 60 s, and heals. No process dies.

What shows: users go on waiting for about 50 s more, although every node reaches every other.
ZooKeeper's servers send their votes over the connections from before the cut, whose retransmission
timers have backed off to a minute, and nothing makes them dial again. Without a metadata quorum no
log gets a new ledger, so all programs wait. A cut of 28 s costs 56.

Takes about 250 s.
"""

import time

from support.hosts import Hosts, prepare_network
from support.users import Users
from support.verdict import broken, held, say
from support.waiting import until

prepare_network()
with Hosts() as hosts, Users(hosts) as users:
    hosts.cut("*", "*")
    time.sleep(60)
    hosts.heal()
    healed_at = time.time()
    say("healed")
    until(lambda: "follower" in map(hosts.metadata_mode, hosts.pick("m")), 130)
    quorum_after = time.time() - healed_at
    until(users.are_served, 30)
    waited = time.time() - healed_at
    if users.breaches or users.resets:
        broken(f"{users.breaches} {users.resets}")
verdict = f"after the heal, the metadata nodes took {quorum_after:.0f} s to elect a leader, and users waited {waited:.0f} s more"
if waited > 30:
    broken(verdict)
held(verdict)
