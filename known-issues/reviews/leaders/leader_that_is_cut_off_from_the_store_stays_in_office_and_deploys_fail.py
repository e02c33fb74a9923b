"""Promises 26 and 24: commands work while every quorum is up, and recovery needs no operator.

Steps: the leading controller loses its links to the store nodes. The other controller and all executors reach them. Twenty
seconds later an app is deployed, with both controllers given.

Expected: the leader makes way, as it does if it loses the metadata, the executors or the journal, and the deploy succeeds.
Got: it stays in office. The deploy fails, or gets no answer, until an operator restarts the leader or the links are back.
`status`, if it is the other controller that answers, is green meanwhile.

Cause: Controllers::handle_tick (crates/controller/src/cluster/controllers.rs:68) does not look at the store. The store nodes
are asked about by whichever controller was called (api/status.rs).

--control cuts the follower off instead.
"""

import time

from _rig import CONTROL, Hosts, lib, load

lib.isolate()
with Hosts(flags={"c": "--evict-after-ms 2000"}) as hosts:
    leader = hosts.leader()
    hosts.app()
    hosts.cut(hosts.follower() if CONTROL else leader, "s")
    time.sleep(20)
    began = time.time()
    said = hosts.dw("deploy", f"{lib.WORK}/apps/{lib.NAME}-guest.toml", check=False, timeout=75)
    waited = time.time() - began
    lib.say(
        f"after {waited:.0f} s: {said!r}; leader {leader}, then {hosts.leader()}; {hosts.problems()}; {load()}"
    )
if "error" in said or "no answer" in said:
    lib.broken(
        f"with the store sound and the other controller able, `deploy` ended after {waited:.0f} s with {said[:110]!r}"
    )
lib.held(f"the deploy took {waited:.0f} s")
