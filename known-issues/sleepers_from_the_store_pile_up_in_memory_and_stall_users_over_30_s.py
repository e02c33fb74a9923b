"""An executor that adopts sleepers from the store holds them all in memory until its disk has taken
them, and a wake waits for that, although the store is well and the bytes have been downloaded.

Promise 8, within its stated limits: there is a controller, the store, and an executor with room for
the one program that is wanted. The disk here takes 30 MB/s for 1.2 GB, as one of 330 MB/s would for
133 harnesses of 100 MB.

Steps: 30 sleepers of 40 MiB. Their executor is killed, and is replaced by one with an empty disk,
as after the loss of an owner and its standby. One sleeper's user writes.

What shows: the answer takes over 40 s, and the executor's process takes 1.3 GiB, with `--memory-mib
512`. Needs 3 GB of memory and of disk.

Takes about 210 s.
"""

import os
import shutil
import subprocess
import sys
import time

from support.cluster import Cluster
from support.guests import guest
from support.machine import isolate, need_fuse
from support.paths import SUPPORT
from support.verdict import broken, held
from support.waiting import until
from support.web import Request, get, is_answer

SLEEPERS, CAPACITY_MIB = 30, 512
module = guest("heap.c")
settings = {"DRIFTWOOD_SLEEP_AFTER_MS": "1000", "DRIFTWOOD_MEMORY_MIB": str(CAPACITY_MIB)}
isolate()
need_fuse()
with Cluster("--executors", "1", "--anchors", "1", env=settings) as c:

    def awake():
        return sum(it["state"] != "sleeping" for it in c.programs().values())

    c.deploy("app", module)
    urls = [c.start_program("app", f"p{i}") for i in range(SLEEPERS)]
    for url in urls:
        until(lambda: awake() < 6, 30)
        assert is_answer(get(url + "/grow/40/100"))
    assert until(lambda: not awake(), 60)

    c.kill("executor-0")
    time.sleep(0.3)
    cache = c.node("executor-0")["dir"] + "/cache"
    backing = f"{c.dir}/backing"
    shutil.rmtree(cache)
    os.mkdir(cache)
    os.mkdir(backing)
    disk = subprocess.Popen([sys.executable, f"{SUPPORT}/slow_disk.py", backing, cache, "30"])
    try:
        assert until(lambda: os.path.ismount(cache), 20)
        request = Request(urls[SLEEPERS // 2] + "/ping", timeout=120)
        c.revive("executor-0")
        request.join()
        status = open(f"/proc/{c.node('executor-0')['pid']}/status")
        peak_mib = next(int(line.split()[1]) for line in status if "VmHWM" in line) >> 10
        c.kill("executor-0")
    finally:
        disk.kill()
        subprocess.run(["umount", "--lazy", cache])

facts = f"the answer {request.answer!r} took {request.took:.0f} s; the executor's peak was {peak_mib} MiB, of {CAPACITY_MIB}"
if request.took > 30 or peak_mib > 2 * CAPACITY_MIB or not is_answer(request.answer):
    broken(facts)
held(facts)
