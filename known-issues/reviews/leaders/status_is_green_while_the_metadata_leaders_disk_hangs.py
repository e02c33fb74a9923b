"""Promises 20, 10d and 8: green means that every copy is there, and that the next node may be taken down.

Steps: the disk of the metadata node that leads hangs: no sync of it returns (strace holds them). `status` is asked for 20 s.
It is green, so the operator reboots another metadata node, which is back within seconds. Then an executor dies.

Expected: `status` names the node, as it does if the disk of a following metadata node, a journal node or a store node hangs.
Got: it is green for as long as the disk hangs, while every write has two copies. After the reboot nothing can be committed,
and the rebooted node waits for ever for the other two to commit without it. The executor's users wait without limit, and
`status` blames the sound node.

Cause: ZooKeeper's leader needs no acknowledgement of its own, and only its followers' are timed. `status` asks a metadata node only
for its mode (crates/driftwood/src/node/store_health.rs, ask_metadata), and none tests its disk as store nodes do.

--control leaves the disk alone.
"""

import subprocess
import time

from _rig import CONTROL, Hosts, lib, load
from _users import Users

lib.isolate()
with (
    Hosts(flags={"c": "--evict-after-ms 2000"}) as hosts,
    Users(hosts, programs=3, tools=False) as users,
):
    leader, owner = hosts.metadata_leader(), hosts.owner("p0")
    other = next(it for it in hosts.pick("m") if it != leader)
    hang = [
        "strace",
        "-f",
        "-qq",
        "-o",
        "/dev/null",
        "-e",
        "trace=fsync,fdatasync",
        "-e",
        "inject=fsync,fdatasync:delay_enter=300000000",
    ]
    tracer = subprocess.Popen(
        ["sleep", "300"] if CONTROL else [*hang, "-p", str(hosts.processes[leader].pid)]
    )
    try:
        time.sleep(25)
        problems = lib.until(hosts.problems, 5, 1)
        if tracer.poll() is not None:
            lib.unsure("strace could not attach")
        if problems:
            lib.held(f"status says {problems}") if leader in str(problems) else lib.unsure(
                f"status says {problems}"
            )
        lib.say(f"green, 30 s after {leader}'s disk began to hang; rebooting {other}")
        hosts.power_off(other), hosts.power_on(other)
        time.sleep(10)
        users.forget()
        hosts.kill(owner)
        time.sleep(3)
        lib.until(lambda: users.are_served() or users.worst() > 35, 40, 1)
        stalls = users.stalls()
        lib.say(f"stalls {stalls}; {hosts.problems()}; {load()}")
    finally:
        tracer.kill(), tracer.wait()
if max(stalls.values()) > 30:
    lib.broken(
        f"status was green beside a metadata node whose disk hung; after one node's reboot, a failover waited for over {max(stalls.values()):.0f} s"
    )
lib.held(f"the longest wait was {max(stalls.values())} s")
