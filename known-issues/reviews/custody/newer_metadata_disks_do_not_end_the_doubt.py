"""docs/recovering.md: "If the metadata nodes are put back to an older state, journal and store nodes keep all that is newer ...
You bring the newer disks back". Promises 22, 85, 10b.
Steps: the cluster is stopped, started on older metadata disks for a while, stopped, and started on the newer ones again.
Expected: every program goes on from what it had confirmed, and status is green. --control restarts without the old disks.
"""

import os
import subprocess
import time

import lib
from _kit import CONTROL, MODULE, Cluster, M, get, say

with Cluster() as c:
    c.deploy("app", MODULE)
    p = c.start("p")
    say(get(p + "/inc"))
    time.sleep(4)
    c.dw("down")
    for m in M:
        subprocess.run(["cp", "-a", f"{c.dir}/{m}", f"{c.dir}/{m}.old"], check=True)
    c.up()
    q = c.start("q")
    say([get(u + "/inc") for u in (p, p, q, q, q)])
    time.sleep(7)

    def swap(out, into):
        c.dw("down")
        for m in [] if CONTROL else M:
            os.rename(f"{c.dir}/{m}", f"{c.dir}/{m}.{out}")
            os.rename(f"{c.dir}/{m}.{into}", f"{c.dir}/{m}")
        c.up()

    swap("new", "old")
    time.sleep(20)
    say("on the old disks:", c.problems(), c.dw("ps", check=False, timeout=5))
    swap("old", "new")
    got = [get(u + "/inc", timeout=30) for u in (p, q)]
    say(got)
    ok = c.green(20)
    say(c.dw("ps", check=False, timeout=5))
if got != ["4", "4"]:
    lib.broken(f"with the newer disks back, the counters say {got}, and not 4 and 4")
if not ok:
    lib.broken("the data is there, but status does not turn green")
lib.held("all is back")
