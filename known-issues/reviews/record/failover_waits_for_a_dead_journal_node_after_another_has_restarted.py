"""A rack is lost while a journal node of another rack restarts. The programs of that rack wait until the rack is back.

Steps: a replicated cluster with a program on the executor of rack-0. journal-1 is killed and started again, as in a rolling restart. As it
goes down, rack-0 is lost: its executor and journal-0. Two of three journal nodes are then up, each with its own disk, and so is every other quorum.
Promise: 8a ("rack loss included"), 8e, 24. docs/known-issues.md lists it, with a test only in the simulation.
Expected: the user's next request is answered within 30 s of journal-1's return.
Got: no answer in 45 s, in most rounds: it depends on which journal nodes the log's open ledger has. `status` says that the executor's log cannot be sealed. The answer comes once journal-0 is started again.
Cause: a bookie that has restarted is not believed when it lacks an entry, as it might have an old disk, so one believed bookie of three is left and
the seal cannot find the log's end (crates/journal/src/seal.rs; journal/bugs/a-seal-waits-for-a-dead-journal-node.md). Five copies cure it, and are not the default.
--control: journal-1 is not restarted.
"""

import sys
import time

import _common
from _common import lib

module = _common.guest()
with lib.Cluster("--replicated") as c:
    c.deploy("app", module)
    c.dw("start", "app", "--name", "p")
    url, restarts = c.url("p", 1) + "/", "--control" not in sys.argv
    for round in range(3):
        if not lib.until(lambda: not c.js("status")["problems"], 60, 1):
            lib.unsure("not green before the faults")
        c.dw("migrate", "p", "--to", "executor-0", check=False)
        _common.op(url, kind="note", id=f"before {round}")
        lib.until(lambda: not c.js("status")["problems"], 30, 1)
        for name in ["journal-1"] * restarts + ["journal-0", "executor-0"]:
            c.kill(name)
        if restarts:
            c.revive("journal-1")
        began = time.time()
        answer = _common.op(url, 45, kind="note", id=f"after {round}")
        waited, problems = time.time() - began, c.js("status")["problems"]
        lib.say(f"round {round}, after {waited:.1f} s:", answer)
        c.dw("up", "--detach")
        if not isinstance(answer, dict) or waited > 30:
            lib.say("with journal-0 back:", _common.op(url, 60, kind="note", id="last"))
            lib.broken(
                f"no answer for {waited:.0f} s with two of three journal nodes up: {[p for p in problems if 'seal' in p][:1]}"
            )
    lib.held("answered within 30 s in each of 3 rounds")
