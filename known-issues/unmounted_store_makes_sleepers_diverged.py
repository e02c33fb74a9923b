"""A checkpoint store that is not mounted is taken for one that has lost its objects.

Promise 21: a restart may cost time, but never a right answer.

Steps: a counter sleeps, and executors keep no copies. The cluster is started with an empty
directory in the store's place, and then again with the real one.

What shows: the sleeper is declared diverged, and stays so until somebody runs `retry`.

Takes about 90 s.
"""

import os
import shutil

from support.cluster import Cluster
from support.guests import guest
from support.verdict import broken, held, unsure
from support.waiting import until
from support.web import get

with Cluster(env={"DRIFTWOOD_SLEEP_AFTER_MS": "300", "DRIFTWOOD_CACHE_GIB": "0"}) as c:
    c.deploy("counter", guest("counter"))
    url, store = c.start_program("counter", "p"), f"{c.dir}/embedded/store"
    assert get(f"{url}/inc") == "1"
    is_saved = lambda: c.states()["p"] == "sleeping" and not c.inspect("p")["history"]["fallback"]
    if not until(is_saved, 120):
        unsure("the program did not come to rest on its checkpoint")

    c.cli("down")
    os.rename(store, f"{store}.real")
    os.mkdir(store)
    c.cli("up", "--detach", check=False, timeout=60)
    get(f"{url}/inc", timeout=20)

    c.cli("down")
    shutil.rmtree(store)
    os.rename(f"{store}.real", store)
    c.cli("up", "--detach", check=False, timeout=60)
    state = c.states()["p"]

if state == "diverged":
    broken("with the store mounted again, the program is still diverged")
held(f"the program is {state}")
