"""`migrate` prints nothing and hangs, if every other executor is cordoned. With the others drained it fails at once.

Steps: all executors but the program's are cordoned, and it is migrated. No fault.
Promise: 26 and 81: no command hangs while every quorum is up, and one that fails says what to do.
Expected: a refusal that names the cordons, as `start` gives. Got: no answer in 60 s. The command gives up after 5 minutes.
Cause: `advance_move` (controller/src/cluster/goals.rs) calls every obstacle `Pending`, and `check_somewhere_to_go`
(commands.rs) knows nothing of cordons.
--control: the others are drained.
"""

import lib
from _common import CONTROL, build, run, start

with lib.Cluster() as c:
    c.deploy("a", build())
    start(c, "a", "p")
    for name in {it["name"] for it in c.nodes("executor")} - {c.prog("p")["executor"]}:
        c.dw("drain" if CONTROL else "cordon", name)
    code, text = run(c, "migrate", "p", timeout=60)
    (lib.broken if code is None else lib.held)(f"`migrate` gave {text!r}")
