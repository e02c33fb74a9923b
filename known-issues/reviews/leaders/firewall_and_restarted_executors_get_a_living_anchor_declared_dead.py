"""Promise 8b (known: journal/bugs/firewall-passes-for-an-anchors-death.md).

Steps: for 20 s a firewall at one anchor rejects the cluster's packets. Meanwhile the executors are restarted, one by one.

Expected: its users wait for 20 s, as they do without the restarts.
Got: it is declared dead after 5 s, exits when it hears of that, and its users are reset.

Cause: only an executor's open lifeline tells a firewall from a dead process, and a new boot has none
(crates/executor/src/lifeline.rs; crates/controller/src/cluster/anchor_states/verdicts.rs:113).

--control leaves the restarts out.
"""

import time

from _rig import CONTROL, Hosts, lib, load
from _users import Users

lib.isolate()
with (
    Hosts(replicated=False, flags={"c": "--evict-after-ms 2000"}) as hosts,
    Users(hosts, programs=2, tools=False) as users,
):
    time.sleep(2)
    hosts.cut("a0", "c e", reject=True)
    began = time.time()
    for executor in [] if CONTROL else hosts.pick("e"):
        hosts.stop(executor), hosts.start(executor), time.sleep(2)
    time.sleep(began + 20 - time.time())
    hosts.heal()
    time.sleep(3)
    users.settle(40)
    lib.say(
        [line for line in hosts.dw("events").splitlines() if "dead" in line], users.stalls(), load()
    )
lib.broken(
    f"a firewall's 20 s reset the users of a living anchor: {users.resets}"
) if users.resets else lib.held("no connection was reset")
