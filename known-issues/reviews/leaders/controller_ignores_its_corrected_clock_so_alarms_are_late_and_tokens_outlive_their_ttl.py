"""Promises 42, 89 and 21: an alarm that was due in an outage "fires when that ends", and a token ends at its ttl.

Steps: a token is made with a ttl of 30 s. A program sets an alarm for 60 s later, and becomes a long sleeper. The controller's
machine goes down until both times have passed. It comes back with its clock 10 minutes behind, as a machine does that
has no good clock of its own: the unit does not wait for time-sync.target. Two seconds later NTP sets the clock right.
From then on every clock in the cluster is right.

Expected: the alarm rings, and the token is refused, at the latest once the clock is right.
Got: the token goes on working for 10 minutes, and the alarm rings only after as long again as the outage took, under a
green status. The controller stays 10 minutes behind for as long as its process lives, and so do the times in `events` and
in the audit log. A VM that has been suspended has the same fault, since its monotonic clock stood still.

Cause: a controller reads the wall clock once, as it starts (crates/driftwood/src/node/controller.rs:227), and counts on with
the monotonic clock (crates/controller/src/leader_term/mod.rs:47). Alarms (cluster/policies/wakes.rs:66) and tokens
(cluster/teams/tokens.rs, has_expired) are compared with that.

Needs libfaketime, which is given to the controller alone. --control brings it back with a right clock.
"""

import glob
import os
import re
import time

from _rig import CONTROL, SLEEPY, Hosts, lib, load

library = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1") or lib.unsure(
    "needs: apt-get install faketime"
)
lib.isolate()
clock = f"{lib.WORK}/clock-{os.getpid()}"


def set_clock(offset):
    with open(f"{clock}.new", "w") as file:
        file.write(f"{offset}\n")
    os.rename(f"{clock}.new", clock)


set_clock("+0")
faked = dict(
    LD_PRELOAD=library[0],
    FAKETIME_TIMESTAMP_FILE=clock,
    FAKETIME_CACHE_DURATION=1,
    FAKETIME_DONT_FAKE_MONOTONIC=1,
    NO_FAKE_STAT=1,
)
with Hosts(
    replicated=False,
    c=1,
    a=1,
    e=2,
    flags={"c": "--evict-after-ms 2000", "e": SLEEPY},
    envs={"c": faked},
) as hosts:
    hosts.app()
    url = hosts.launch("p")
    token = max(
        re.findall(r"\S{24,}", hosts.dw("token", "create", "--role", "read", "--ttl", "30s")),
        key=len,
    )

    def works():
        return "executor" in hosts.dw("nodes", "--token", token, check=False)

    due = int(lib.get(f"{url}/alarm?s=60")) / 1000
    if not works() or not lib.until(lambda: hosts.is_in_store("p"), 15, 0.5):
        lib.unsure("the token does not work, or the program did not become a long sleeper")
    epoch = hosts.prog("p")["epoch"]
    hosts.stop("c0")
    time.sleep(due + 1 - time.time())
    set_clock("+0" if CONTROL else "-600")
    hosts.start("c0")
    hosts.leader() or lib.unsure("the controller did not come back")
    time.sleep(2)
    set_clock("+0")
    right_at = time.time()
    is_woken = lib.until(lambda: hosts.prog("p")["epoch"] > epoch, 35, 0.5)
    waited, problems, is_honoured = time.time() - right_at, hosts.problems(), works()
    lib.say(
        f"{waited:.0f} s after the clock was set right: woken {is_woken}; the token works {is_honoured}; problems {problems}; {load()}"
    )
os.remove(clock)
found = [
    f"a long sleeper's overdue alarm had not rung {waited:.0f} s after every clock was right"
] * (not is_woken)
found += ["a token with a ttl of 30 s still worked after over 60 s"] * is_honoured
lib.broken("; ".join(found)) if found else lib.held("the alarm rang, and the token was refused")
