"""Journal and store nodes exit when the metadata nodes falter.

Promise 24: no healthy node exits.

Steps: (1) The metadata nodes are silent for 25 s, and come back. Four seconds later their leader is
killed, and another is elected. (2) A journal node is restarted, and cannot reach the metadata nodes
for 15 s while its JVM starts.

What shows: (1) The journal and store nodes all exit together, with status 0. Each has begun a new
session, and waits just 10 s for the registration of its old one to expire, which an election puts
off. (2) That node exits too. The systemd unit starts them again, as this test does. Under
`driftwood up` they stay down.

Takes about 260 s.
"""

import time

from support.hosts import Hosts, prepare_network
from support.users import Users
from support.verdict import broken, held
from support.waiting import until

prepare_network()
with Hosts() as hosts, Users(hosts, programs=3) as users:

    def bookie_exits():
        return [(name, code) for name, code in hosts.exits if name[0] in "js"]

    hosts.cut("m")
    hosts.stop("m")
    time.sleep(25)
    hosts.start("m")
    hosts.heal()
    until(lambda: list(map(hosts.metadata_mode, hosts.pick("m"))).count("follower") == 2, 30)
    time.sleep(4)
    hosts.kill(hosts.metadata_leader())
    time.sleep(15)
    if not users.settle(60):
        broken(f"no recovery: {hosts.problems()}")
    running = bookie_exits()
    stall = users.worst()

    starts = hosts.log("j0").count("starting BookKeeper")
    hosts.stop("j0")
    hosts.exits.clear()
    hosts.start("j0")
    until(lambda: hosts.log("j0").count("starting BookKeeper") > starts, 20, 0.01)
    hosts.cut("j0", "m")
    time.sleep(15)
    hosts.heal()
    users.settle(30)
    starting = bookie_exits()
if running or starting:
    broken(
        f"exits while running: {running}, with a stall of {stall} s; exits while starting: {starting}"
    )
held("no journal or store node exited")
