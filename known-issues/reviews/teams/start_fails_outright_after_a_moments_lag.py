"""`start` fails at once with "no executor can take it", on an idle cluster whose executors lag for three seconds.

Steps: the executors are paused twenty times for 0.14 s, and `--evict-after-ms` is raised so that none is evicted.
`start` is run meanwhile.
Promise: 26: no command fails while every quorum is up. docs/reference.md: `overloaded` means "No executor has room", and a
command goes on trying while its work is under way.
Expected: it waits for a moment, and succeeds. Got: exit code 1 and "add executors, stop some programs", with no program at all.
Cause: three late ticks set `overloaded` (executor/src/boot.rs), a start takes only a `Good` executor (controller/src/
cluster/policies/requests.rs), and the command does not ask again after a 429 (api/client.rs). A first request does wait.
--control: no pauses.
"""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import lib
from _common import CONTROL, build, run

with lib.Cluster(env={"DRIFTWOOD_EVICT_AFTER_MS": "5000"}) as c, ThreadPoolExecutor(30) as pool:
    c.deploy("a", build())
    pids, starts = [it["pid"] for it in c.nodes("executor")], []
    time.sleep(2)
    for n in range(20):
        for how, seconds in (signal.SIGSTOP, 0.14), (signal.SIGCONT, 0.01):
            CONTROL or [os.kill(pid, how) for pid in pids]
            time.sleep(seconds)
        starts.append(pool.submit(run, c, "start", "a", "--name", f"p{n}"))
    failed = [text for code, text in (it.result() for it in starts) if code != 0]
    time.sleep(2)
    lib.say(
        "a moment later:",
        run(c, "start", "a", "--name", "later")[1].splitlines()[0],
        os.getloadavg(),
    )
    lib.broken(f"{len(failed)} of 20 starts failed: {failed[0]}") if failed else lib.held(
        "each start succeeded"
    )
