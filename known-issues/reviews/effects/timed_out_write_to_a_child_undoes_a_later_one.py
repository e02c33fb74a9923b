"""Steps: a parent has started its child through anchor-1. The controller is killed. A write to the child through
anchor-0 times out, and a second one through anchor-1 gets its 200. The controller is started again.

Expected: the second write is the last (docs/programs.md: later requests to a child wait for a closed one).
Got: the first lands after it.

--control leaves the controller alone.
"""

import time

from _common import CALM, CONTROL, KID, do, lib, start_parent

with lib.Cluster(env=CALM) as c:
    urls = start_parent(c)
    if not CONTROL:
        c.kill("controller-0")
    lib.say(lib.get(urls[0] + do("POST", f"{KID}/a/note?old", timeout="1s")))
    time.sleep(2)
    if not lib.get(urls[1] + do("POST", f"{KID}/a/note?new")).startswith("200"):
        lib.unsure("the second write failed")
    c.dw("up", "--detach")
    lib.until(lambda: "old" in lib.get(c.url("p.a") + "/notes"), 30, 1)
    notes = lib.get(c.url("p.a") + "/notes")
(lib.broken if notes == "new old" else lib.held)(f"the child got: {notes}")
