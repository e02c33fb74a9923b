"""Promises 26 and 21: commands work, and do not hang, while every quorum is up.

Steps: two controllers, and the command line is given both, as docs/deploy.md says. The link between the two controllers
goes dead (packets are dropped). Nothing else is touched: both reach the stores, the nodes and the operator. The leader
keeps its lease. The operator runs `nodes`, a few times at once.

Expected: each returns within 30 s or so, since the leader answers whoever asks it.
Got: a command that happens to pick the follower never returns. It has no timeout, and is still waiting after 60 s; it
should end only when the link is back, or when TCP gives up. `status` does return there, and says that no controller leads.

Cause: the follower passes the call on over a connection from its pool (crates/controller/src/api/forward.rs:48), and
waits with no limit for the answer or for another leader. ELECTION_WAIT is looked at only between attempts. The command
line watches only the follower's /healthz (api/client.rs, exchange_while_alive), which is well.

--control leaves the link alone.
"""

import subprocess
import time

from _rig import CONTROL, Hosts, lib, load

lib.isolate()
with Hosts(replicated=False, flags={"c": "--evict-after-ms 2000"}) as hosts:
    leader, follower = hosts.leader(), hosts.follower()

    def nodes(*apis):
        return subprocess.Popen(
            [lib.BIN, "nodes", "--api", ",".join(f"http://{it}:7000" for it in apis)],
            env=hosts.env,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
        )

    # The cluster has been in use, through both.
    [it.wait() for it in [nodes(follower) for _ in range(4)]]
    if not CONTROL:
        hosts.cut(follower, leader)
    began = time.time()
    commands = [nodes(*apis) for apis in [(follower, leader), (leader, follower)] * 6]
    lib.until(lambda: all(it.poll() is not None for it in commands), 60)
    waited, hung = time.time() - began, [it for it in commands if it.poll() is None]
    direct = nodes(leader).communicate(timeout=20)[0]
    lib.say(
        f"exit codes {[it.poll() for it in commands]}; asked alone, the leader lists {len(direct.splitlines()) - 1} nodes; {load()}"
    )
    [it.kill() for it in hung]
    if hung and "executor" not in direct:
        lib.unsure("the leader does not answer")
if hung:
    lib.broken(
        f"{len(hung)} of {len(commands)} commands, given both controllers, had not returned after {waited:.0f} s, though the leader answers at once"
    )
lib.held(f"all {len(commands)} commands returned within {waited:.0f} s")
