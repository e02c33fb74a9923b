"""Promise 27: programs run on without controllers, and "users see nothing, even with all of them down".

Steps: users talk to twelve programs, and their executor is drained. In the middle of that, the only controller is killed.
Every executor, the anchors and the stores stay up. A move to even out the load would do as well as the drain, and so would
the loss of the metadata's quorum in place of the controller.

Expected: each program runs on, at its old executor or at its new one.
Got: those that had been told to release are on neither. Their users wait until a controller is back, however long that takes.

Cause: a move releases first and commits afterwards (crates/controller/src/cluster/replicas.rs:7, order_release). The old
owner drops its worker for good (crates/executor/src/incarnation/machine/mod.rs:335), and only a leader's commit can name the next.

--control kills the controller once the drain has ended.
"""

import subprocess
import time

from _rig import CONTROL, Hosts, lib, load
from _users import Users

lib.isolate()
with (
    Hosts(replicated=False, c=1, flags={"c": "--evict-after-ms 2000 --no-rebalance"}) as hosts,
    Users(hosts, programs=12, tools=False) as users,
):
    for attempt in range(6):
        [hosts.move(user.program, "e0") for user in users.all]
        users.settle(30), users.forget()
        seen = len(hosts.log("c0"))
        drain = subprocess.Popen(
            [lib.BIN, "drain", "e0", "--force"],
            env=hosts.env,
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
        )
        drain.wait(60) if CONTROL else lib.until(
            lambda: hosts.log("c0")[seen:].count("runs on") > attempt % 3, 30, 0.0005  # noqa: B023
        )
        hosts.processes["c0"].kill()
        hosts.stop("c0"), drain.kill()
        time.sleep(4)
        if users.worst() > 3:
            lib.until(lambda: users.worst() > 35, 35, 1)
        stalled = {name: wait for name, wait in users.stalls().items() if wait > 30}
        lib.say(f"attempt {attempt + 1}: stalled {stalled}; {load()}")
        hosts.start("c0")
        lib.until(lambda: "error" not in hosts.dw("undrain", "e0", check=False), 30)
        if stalled or CONTROL:
            break
    lib.say(
        "served once the controller is back:",
        bool(lib.until(users.are_served, 30)),
        "breaches:",
        users.breaches,
    )
if stalled:
    lib.broken(
        f"with only the controller down, {len(stalled)} of 12 programs that were being moved served nobody for over 35 s, until it was back"
    )
lib.held("every program ran on")
