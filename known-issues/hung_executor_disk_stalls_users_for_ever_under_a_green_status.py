"""One executor's disk stops answering. Its sleepers never wake, nothing moves them, and `status` is
green.

Promises 8 (a stall of at most 30 s) and 20. An executor's disk is meant to be only a cache: the
store and the standby have this program's checkpoint, and two other executors are idle.

Steps: put each executor's `cache` on a FUSE disk. Let a program fall asleep. Stop its owner's disk,
as a dying drive or a lost network volume does. Send the program a request.

What shows: no answer in 60 s. The program is `sleeping` in the same epoch, and `status` has no
problems.

Takes about 180 s.
"""

import os
import signal
import subprocess
import sys
import time

from support.cluster import Cluster
from support.guests import guest
from support.machine import isolate, need_fuse
from support.paths import SUPPORT
from support.verdict import broken, held, say
from support.waiting import until
from support.web import Request, get, is_answer

module = guest("heap.c")
disks = {}
isolate()
need_fuse()
with Cluster(env={"DRIFTWOOD_SLEEP_AFTER_MS": "1000"}) as c:
    try:
        for node in c.nodes("executor"):
            backing, mount = f"{c.dir}/backing-{node['name']}", f"{node['dir']}/cache"
            os.makedirs(backing)
            os.makedirs(mount, exist_ok=True)
            disks[node["name"]] = (
                subprocess.Popen([sys.executable, f"{SUPPORT}/slow_disk.py", backing, mount]),
                mount,
            )
            assert until(lambda: os.path.ismount(mount), 20)
        c.deploy("app", module)
        url = c.start_program("app", "p")
        # Two checkpoints, so that there is one to fall back on.
        for path in "/grow/1/50", "/mutate/5":
            get(url + path)
            time.sleep(0.5)
            assert until(lambda: c.states()["p"] == "sleeping", 30), "it does not sleep"
        assert until(lambda: not c.problems(), 30)

        owner = c.programs()["p"]["executor"]
        disks[owner][0].send_signal(signal.SIGSTOP)
        say(f"the disk of {owner} hangs")
        request = Request(url + "/verify")
        request.join(60)
        answer = request.answer
        took = request.took
        program = c.programs()["p"]
        said = c.problems()
    finally:
        for disk, mount in disks.values():
            disk.kill()
            subprocess.run(["umount", "--lazy", mount])

if not is_answer(answer) or took > 30:
    waited = f"the answer took {took:.0f} s" if answer else "no answer in 60 s"
    broken(
        f"{waited}; p is {program['state']} on {program['executor']} in epoch {program['epoch']}; problems: {said}"
    )
held(f"answered after {took:.1f} s")
