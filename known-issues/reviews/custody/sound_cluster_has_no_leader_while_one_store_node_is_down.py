"""Promises 10a, 24, 26, 8a. Nothing is ever copied. One store node is gone. While the controllers are down, each metadata node
in turn gets an empty disk and is refilled by the others. Then the controllers start.
Expected: one leads. --control replaces only two disks. Put another driftwood on PATH to try that release.
"""

import shutil
import time

import lib
from _kit import CONTROL, MODULE, C, Cluster, M, get, say, until

with Cluster() as c:
    c.deploy("app", MODULE)
    p = c.start("p")
    say(get(p + "/inc"))
    time.sleep(4)
    for it in ["store-2", *C]:
        c.kill(it)
    for m in M[:2] if CONTROL else M:
        c.kill(m)
        time.sleep(0.5)
        shutil.rmtree(f"{c.dir}/{m}")
        say(m, c.dw("up", "--detach", "--only", m, check=False, timeout=15)[:80])
        time.sleep(5)
    for it in C:
        say(it, c.dw("up", "--detach", "--only", it, check=False, timeout=5)[:80])

    def leads():
        return "running" in (o := c.dw("ps", check=False, timeout=5)) and "app" in o or "sleep" in o

    led = until(leads, 50, 1)
    say(led, c.problems(), [line for line in c.log(C[0]).splitlines() if "copy" in line][-1:])
    if not led:
        c.dw("up", "--detach", "--only", "store-2", check=False, timeout=20)
        say("with store-2 back:", until(leads, 25, 1))
lib.held("a controller leads") if led else lib.broken(
    "no controller leads a sound cluster with every quorum up"
)
