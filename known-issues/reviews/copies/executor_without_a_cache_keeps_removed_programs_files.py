"""An executor that is restarted with `--cache-gib 0` keeps its old files for ever, those of removed programs too.

Promise 11b; docs/encryption.md: in executors' caches a removed program's bytes remain until "about a minute after `rm`". They also take the room
that the setting was to free.

Steps: a program sleeps on three executors. The cluster is restarted with `--cache-gib 0`. The program is stopped and removed. With --control it
is restarted as it was.

Expected: no file of it after 90 s. Got: all are still there.

Cause: `Cache::new` (checkpoint/src/cache.rs) lists the files, and with a budget of 0 then throws the list away, so no holder reports them as leftovers.
"""

import os

from _common import (
    CALM,
    CONTROL,
    NAME,
    Cluster,
    broken,
    cached,
    get,
    guest,
    held,
    problems,
    programs,
    start,
    until,
)

with Cluster("--anchors", "1", name=NAME, env={**CALM, "DRIFTWOOD_SLEEP_AFTER_MS": "500"}) as c:
    c.deploy("app", guest())
    get(start(c, "app", "p") + "/grow/8/100")
    assert until(
        lambda: programs(c)["p"]["state"] == "sleeping" and cached(c, 1) and not problems(c), 30
    ), problems(c)
    c.dw("down")
    CONTROL or c.env.update(DRIFTWOOD_CACHE_GIB="0")
    c.dw("up", "--detach")
    c.dw("stop", "p")
    c.dw("rm", "p")
    until(lambda: not cached(c, 1), 90, 1)
    left, megabytes = len(cached(c, 1)), sum(map(os.path.getsize, cached(c, 1))) >> 20

if left:
    broken(f"90 s after rm, executors still have {left} files of the program, of {megabytes} MiB")
held("the removed program's files are gone")
