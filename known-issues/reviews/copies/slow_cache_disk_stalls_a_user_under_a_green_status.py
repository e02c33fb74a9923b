"""One executor's disk becomes slow to read. A user waits for a minute, beside two ready standbys and under a green `status`.

Promises 23 ("Nothing waits for what can be recomputed: caches"), 8e ("Slow executors and restores stalled for 8 s are worked around") and 20.

Steps: three executors, as shipped. A program with a heap of 64 MiB sleeps on one of them. That one's disk now reads 1 MB a second, as one
does that is failing or has used up its burst. A user's request makes the program read its heap, as a garbage collector would.
With --control the disk hangs instead, which is the worse fault.

Expected, and what the control gets: the program goes to a standby, and answers within 30 s. Got: it answers after over a minute, and `status` says nothing.

Cause: a woken program is `running` as soon as its layers' indexes are read, and loads each page from the disk as it touches it. So does one that
is awake, since cold pages are evicted by default. Nothing times that. The worker's watchdog (worker/src/watchdog.rs) never calls a worker stuck that
"waits for a slow disk", races (controller/src/cluster/policies/races.rs) are only for restores, and `Cache::watch_disk` (checkpoint/src/cache.rs) sees only
a call that does not return for 10 s.
"""

import os
import time

import lib
from _common import (
    CALM,
    CONTROL,
    NAME,
    Cluster,
    Disk,
    Request,
    broken,
    get,
    guest,
    held,
    is_answer,
    problems,
    programs,
    say,
    start,
    unsure,
    until,
)

lib.isolate()
with Cluster("--anchors", "1", name=NAME, env={**CALM, "DRIFTWOOD_SLEEP_AFTER_MS": "2000"}) as c:
    c.deploy("app", guest())
    c.kill("executor-0")
    time.sleep(0.5)
    with Disk(f"{c.dir}/executor-0/cache") as disk:
        c.revive("executor-0")
        url = start(c, "app", "p")
        if programs(c)["p"]["executor"] != "executor-0":
            c.dw("migrate", "p", "--to", "executor-0")
        before = get(url + "/grow/64/100")
        assert until(lambda: programs(c)["p"]["state"] == "sleeping" and not problems(c), 60), (
            problems(c)
        )
        time.sleep(2)
        program = c.prog("p")
        assert program["executor"] == "executor-0" and program["ready_standbys"], program

        disk.hang() if CONTROL else disk.set("slow", 1)
        user, seen = Request(url + "/verify", timeout=120), set()
        while user.is_alive():
            seen.update(problems(c))
            user.join(2)
        say(
            f"the user got {user.answer!r} after {user.took:.1f} s, from {programs(c)['p']['executor']}; status said: {seen or 'nothing'}; load {os.getloadavg()[0]:.0f}"
        )
        disk.go_on(), disk.set("slow", "")
        c.dw("down", check=False)

if user.took > 30:
    broken(
        f"a user waited {user.took:.0f} s for one executor's slow cache, beside ready standbys {program['ready_standbys']}; status said {seen or 'nothing'}"
    )
held(f"the user was answered after {user.took:.1f} s") if is_answer(user.answer) else unsure(
    user.answer
)
