"""A `start` just after a short outage of the metadata fails, with "add executors".

Steps: a replicated cluster with default settings. Two metadata nodes are paused for about 4 s. One executor of three is
paused for part of that, so that the others notice the outage. Once all go on, `start` is run ten times in 0.3 s.
It is a race, so there are up to eight rounds.
Promise: 26: no command fails while every quorum is up.
Expected: each start waits for a moment, and succeeds. Got: "no executor can take it", since they are "unable to reach
the metadata store", though that is back. The recorder's storm 29633 met this first.
Cause: as in start_fails_outright_after_a_moments_lag.py, but the passing obstacle is `Fitness::LacksMetadata`.
--control: only the executor is paused.
"""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import lib
from _common import CONTROL, build, run

with lib.Cluster("--replicated") as c, ThreadPoolExecutor(30) as pool:
    c.deploy("a", build())
    list(pool.map(lambda n: run(c, "start", "a", "--name", f"first{n}"), range(12)))
    pids = [it["pid"] for it in c.nodes("metadata")]
    for turn in range(8):

        def send(how):
            CONTROL or [os.kill(pid, how) for n, pid in enumerate(pids) if n != turn % 3]  # noqa: B023

        executor = c.nodes("executor")[turn % 3]["pid"]
        time.sleep(5)
        send(signal.SIGSTOP)
        time.sleep(0.6)
        os.kill(executor, signal.SIGSTOP)
        time.sleep(2.8)
        os.kill(executor, signal.SIGCONT)
        time.sleep(0.2 + turn * 0.15)
        send(signal.SIGCONT)
        starts = []
        for n in range(10):
            starts.append(pool.submit(run, c, "start", "a", "--name", f"p{turn}-{n}"))
            time.sleep(0.03)
        failed = [text for code, text in (it.result() for it in starts) if code != 0]
        if failed:
            lib.broken(f"{len(failed)} of 10 starts failed in round {turn + 1}: {failed[0]}")
    lib.held("each start succeeded")
