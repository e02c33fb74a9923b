"""Promises 20 and 8: green means that one more fault can be borne.

Steps: two controllers. The follower is restarted with another --secrets-key-file than the cluster's, as on a machine that
was set up anew. With --cut it has the right key, but loses its links to the metadata nodes. `status` is asked for 20 s. Then
the leader's machine dies, and an executor with it.

Expected: `status` names the follower, or that exits at once, since it knows that it cannot read the records.
Got: `status` is green, and counts two controllers. When the leader dies, the follower takes the lease and exits, again at each
restart. With --cut it just waits. Nothing is failed over, and the dead executor's users wait without limit.

Cause: a follower looks at what it could not decode only after it has won the lease (crates/controller/src/controller.rs,
verify), and calls itself warm all the same (mirror.rs, keep_up). All that the leader asks of it is that it answers pings
(cluster/controllers.rs, is_up), and one that has stopped reading the metadata stays warm.

--control restarts the follower with the right key.
"""

import os
import sys
import time

from _rig import CONTROL, Hosts, lib, load

CUT = "--cut" in sys.argv


class Cluster(Hosts):
    wrong = None

    def _command(self, name):
        return [
            it.replace("secrets.key", "other.key") if name == self.wrong else it
            for it in super()._command(name)
        ]


lib.isolate()
with Cluster(replicated=CUT, flags={"c": "--evict-after-ms 2000"}) as hosts:
    hosts.app()
    url, leader, follower = hosts.launch("p"), hosts.leader(), hosts.follower()
    owner = hosts.owner("p")
    lib.get(f"{url}/inc")
    with open(os.open(f"{hosts.dir}/other.key", os.O_CREAT | os.O_WRONLY, 0o600), "wb") as key:
        key.write(os.urandom(32))
    hosts.env["DRIFTWOOD_API"] = f"http://{leader}:7000"
    if CUT:
        CONTROL or hosts.cut(follower, "m")
    else:
        hosts.wrong = None if CONTROL else follower
        hosts.stop(follower), hosts.start(follower)
    time.sleep(10)
    is_green = all(lib.until(hosts.is_green, 1) and not time.sleep(1) for _ in range(10))
    lib.say(f"green: {is_green}; {hosts.problems()}")
    if not is_green:
        lib.held(f"status says {hosts.problems()}")
    hosts.power_off(f"{leader} {owner}")
    began, answer = time.time(), lib.get(f"{url}/inc", timeout=40)
    lib.say(
        f"{answer!r} after {time.time() - began:.0f} s; {load()};",
        hosts.log(follower).splitlines()[-3:],
    )
if answer != "2":
    lib.broken(
        "status was green, but the only follower could not lead, and after one machine's loss a user got no answer in 40 s"
    )
lib.held("the follower took over")
