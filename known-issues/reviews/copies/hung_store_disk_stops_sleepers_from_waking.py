"""While the disk of a `file://` checkpoint store hangs, executors leak a thread for every call to it. At 512, no sleeper wakes from its executor's own disk.

Promises 27 ("Programs run on without ... checkpoint store. Only a long sleeper's wake needs them"), 25 and 8a. docs/recovering.md: without the store
programs fail over and wake "as quickly as ever".

Steps: the embedded store is on a disk of its own, which hangs, as a lost NFS server or network volume does. A program sleeps on its executor, with
its files there, and a user wakes it every few seconds. A dozen programs that run are enough to leak 512 threads in six minutes, which --slowly shows.
To be quicker, this stops 100 idle programs, whose consoles are then tried again and again. With --control the store gives errors and does not hang.

Expected, and what the control gets: every wake is answered at once. Got: from some moment on none is, until the disk is back.

Cause: `with_files` (checkpoint/src/store/mod.rs) and `object_store`'s local backend give up on a call after 5 s, but its thread of Tokio's blocking pool
stays in the kernel, and `retry` (executor/src/retry.rs) takes another. The cache's reads (checkpoint/src/files.rs) and urgent restore work
(executor/src/linux.rs, `spawn_blocking`) share that pool of 512. The controller leaks in the same way, beside its embedded metadata store.
"""

import os
import subprocess
import sys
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
    problems,
    process,
    programs,
    say,
    store,
    until,
)

lib.isolate()
SLOWLY = "--slowly" in sys.argv
with Cluster(
    "--executors",
    "1",
    "--anchors",
    "1",
    name=NAME + "-slowly" * SLOWLY,
    env={**CALM, "DRIFTWOOD_SLEEP_AFTER_MS": "1000"},
) as c:
    c.dw("down")
    with Disk(store(c)) as disk:
        c.dw("up", "--detach")
        c.deploy("app", guest())
        c.deploy("other", guest())

        def patiently(app, name):
            return until(
                lambda: "ws://" in c.dw("start", app, "--name", name, check=False), 60, 1
            ) and c.url(name)

        url, others = (
            patiently("app", "p"),
            [patiently("other", f"o{index}") for index in range(12 if SLOWLY else 100)],
        )
        get(url + "/grow/2/100")
        for other in others:
            get(other + ("/tick/500/1" if SLOWLY else "/noop"))
        assert until(lambda: programs(c)["p"]["state"] == "sleeping" and not problems(c), 60), (
            problems(c)
        )

        if CONTROL:
            os.rename(disk.backing, disk.backing + ".away")
            open(disk.backing, "w").close()
        else:
            disk.hang()
        began = time.time()
        SLOWLY or subprocess.Popen(
            [lib.BIN, "stop", "--app", "other"],
            env=c.env,
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
        )
        while time.time() < began + (480 if SLOWLY else 90):
            time.sleep(3)
            asked, user = time.time() - began, Request(url + "/mutate/1")
            user.join(35)
            if user.is_alive():
                break
        is_stalled = user.is_alive()
        say(
            f"{asked:.0f} s into the outage a user got {user.answer!r}; the executor has {process(c, 'executor-0').num_threads()} threads; load {os.getloadavg()[0]:.0f}"
        )
        say(problems(c))
        disk.go_on()
        user.join(30)
        say(f"with the disk back: {user.answer!r}")
        c.dw("down", check=False)

if is_stalled:
    broken(
        f"{asked:.0f} s after the store's disk hung, a sleeper with its files on its executor did not wake in 35 s"
    )
held("every wake was answered")
