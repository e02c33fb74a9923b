"""A long sleeper's only copy has a bad sector. The scrub meets the error on every pass, and `status` stays green for ever.

Promises 20 and 10d ("Lost redundancy is reported"); docs/sleep.md: `status` "names any long sleeper whose checkpoint is bad".

Steps: a program is put away. Reads of its layer in the store now give EIO. Two passes of the scrub go by. Then a user asks for it.
With --control a bit of the layer flips instead, and `status` names the program within one pass.

Expected: `status` names the program while a backup of the object may still exist. Got: green. Once the user asks, it says instead that
executors are "unable to reach the checkpoint store", and healthy programs are moved off them. It never says which object is bad.

Cause: executor/src/repair.rs turns `Reading::GivenUp` into `Condition::Unknown`, and with no holder nothing is rewritten. The leader
then drops the wait and remembers nothing (controller/src/cluster/audit/case.rs, `handle_all_asked`: "The scrub does not wait for an object
that nobody can read"). executor/src/retry.rs takes one object's error for an outage of the store.
"""

import os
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
    cached,
    drop_files,
    get,
    guest,
    held,
    problems,
    programs,
    say,
    spoil,
    start,
    store,
    stored,
    until,
)

lib.isolate()
with Cluster(
    "--anchors",
    "1",
    name=NAME,
    env={**CALM, "DRIFTWOOD_SLEEP_AFTER_MS": "500", "DRIFTWOOD_STORE_ONLY_AFTER_MS": "500"},
) as c:
    c.dw("down")
    with Disk(store(c)) as disk:
        c.dw("up", "--detach")
        c.deploy("app", guest())
        url = start(c, "app", "p")
        get(url + "/grow/4/100")
        drop_files(c, 1)
        assert until(lambda: programs(c)["p"]["executor"] is None and not cached(c, 1), 30), (
            "it is not put away"
        )
        layer = max(stored(c, 1), key=os.path.getsize)
        spoil(layer) if CONTROL else disk.set("bad", os.path.basename(layer))

        def about_the_store():
            return [it for it in problems(c) if "checkpoint" in it or "object" in it]

        told = until(about_the_store, 140, 2)
        say(f"status: {told or problems(c) or 'green'}")
        if not told:
            user = Request(url + "/verify")
            time.sleep(15)
            say(f"a user has waited for 15 s, and got {user.answer}; status: {problems(c)}")
        c.dw("down", check=False)

if not told:
    broken(
        "status was green through two passes of the scrub, while the only copy of a long sleeper could not be read"
    )
held(f"status said: {told[0][:120]}")
