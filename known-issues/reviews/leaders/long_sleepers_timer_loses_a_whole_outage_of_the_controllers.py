"""Promises 25 and 12 (known: journal/review-of-sleepers-followers-and-answers.md, and the limits of 12).

Steps: a program sets a timer for 45 s later, and becomes a long sleeper. The only controller is down until that time has
passed, and is started again.

Expected: the timer rings as soon as there is a leader. That of a sleeper on an executor rings on time even without one.
Got: it rings about 40 s after that. The whole outage is left out of the program's time, and outages add up.

Cause: long sleepers count by the cluster's clock, which a new leader takes up where the last one saved it
(crates/controller/src/cluster/settings.rs:39, 43).

--control only pauses the controller for as long, so that the leader does not change.
"""

import signal
import time

from _rig import CONTROL, SLEEPY, Hosts, lib, load

lib.isolate()
with Hosts(
    replicated=False, c=1, a=1, e=2, flags={"c": "--evict-after-ms 2000", "e": SLEEPY}
) as hosts:
    hosts.app()
    url = hosts.launch("p")
    due = int(lib.get(f"{url}/timer?s=45")) / 1000
    lib.until(lambda: hosts.is_in_store("p"), 10) or lib.unsure(
        "the program did not become a long sleeper"
    )
    epoch = hosts.prog("p")["epoch"]
    hosts.kill("c0", signal.SIGSTOP) if CONTROL else hosts.stop("c0")
    time.sleep(due + 1 - time.time())
    hosts.kill("c0", signal.SIGCONT) if CONTROL else hosts.start("c0")
    hosts.leader()
    back_at = time.time()
    lib.until(lambda: hosts.prog("p")["epoch"] > epoch, 60, 0.5)
    rings = lib.until(lambda: lib.get(f"{url}/rings"), 20, 1) or lib.broken("the timer never rang")
    late = int(rings) / 1000 - back_at
    lib.say(f"it rang {late:.1f} s after a leader was back; {load()}")
lib.broken(
    f"a timer that was overdue when the controller came back rang {late:.0f} s later"
) if late > 30 else lib.held(f"it rang {late:.1f} s after a leader was back")
