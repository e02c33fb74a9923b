"""One executor's cache disk hangs in the middle of a write. `key rotate` does not return for as long as that lasts.

Promises 23 ("Nothing waits for what can be recomputed: caches"), 26 and 34.

Steps: three executors hold a program that changes. One's cache disk hangs, and `status` says so. `key rotate` is run. With --control that executor
is killed instead, which is the worse fault.

Expected, and what the control gets: the key is rotated. Got: no answer in 60 s, nor in 150.

Cause: a write to the cache holds a `WriteKey` (checkpoint/src/cache.rs, `write`), as one to the store does, so the executor's `KeyProgress::writes` stays behind,
and `Keys::check_rotated` (controller/src/cluster/keys.rs) waits for it. `Keys::rotate` adds no further key meanwhile either. Files under old keys
are already counted apart, in `old_key_on_disk`.
"""

import glob
import time

import lib
from _common import (
    CALM,
    CONTROL,
    NAME,
    Cluster,
    Disk,
    broken,
    get,
    guest,
    held,
    problems,
    say,
    start,
    until,
)

lib.isolate()
with Cluster("--anchors", "1", name=NAME, env={**CALM, "DRIFTWOOD_SLEEP_AFTER_MS": "500"}) as c:
    c.deploy("app", guest())
    c.kill("executor-0")
    time.sleep(0.5)
    with Disk(f"{c.dir}/executor-0/cache") as disk:
        c.revive("executor-0")
        url = start(c, "app", "p")
        get(url + "/grow/48/100")
        assert until(lambda: glob.glob(f"{disk.backing}/.*"), 30, 0.002), "nothing is being written"
        c.kill("executor-0") if CONTROL else disk.hang()
        say(until(lambda: [it for it in problems(c) if "hangs" in it or "is down" in it], 30))
        rotated = c.dw("key", "rotate", check=False, timeout=60)
        say("key rotate:", rotated)
        disk.go_on()
        c.dw("down", check=False)

if "are now encrypted with" not in rotated:
    broken(f"key rotate waits for one executor's hung cache: {rotated.splitlines()[0]}")
held("the key was rotated")
