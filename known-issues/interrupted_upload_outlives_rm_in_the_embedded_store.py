"""With the embedded store, an upload that an executor's death interrupts stays on disk for ever,
even after `rm`.

Promise 11: disk use does not grow with age, and deleting a program deletes its data.

Steps: a program of 100 MB. Its executor is killed while the layer is being written. The program is
stopped and removed.

What shows: the half-written `layer-...#1` is still there after both purges. The backend hides such
files from listings, and every deletion goes by a listing.

Takes about 60 s.
"""

import os
import signal
import time

from support.cluster import DROWSY, Cluster
from support.guests import guest
from support.verdict import broken, held, unsure
from support.waiting import until
from support.web import get

with Cluster(env=DROWSY) as c:
    c.deploy("counter", guest("counter"))
    (url,) = c.sleepers(1).values()
    program = c.inspect("p0")
    folder = f"{c.dir}/embedded/store/programs/{program['id']}"
    owner = c.node(program["executor"])["pid"]

    def left():
        return (
            {it.name: it.stat().st_size for it in os.scandir(folder)}
            if os.path.isdir(folder)
            else {}
        )

    def is_uploading():
        return any("#" in name for name in os.listdir(folder))

    get(f"{url}/fill?mb=100")
    if not until(is_uploading, 30, 0.001):
        unsure("no upload was seen")
    time.sleep(0.02)
    os.kill(owner, signal.SIGKILL)
    assert get(f"{url}/inc") == "2"
    c.cli("stop", "p0")
    c.cli("rm", "p0")
    if until(lambda: not left(), 45, 1):
        held("nothing of the program is left")
    broken(f"45 s after `rm`, the store still has {left()}")
