"""A ledger of the embedded journal whose first entry is damaged strands its executor's programs.

Promise 24: recovery needs no operator.

Steps: a counter sleeps, on a checkpoint that needs nothing from the start of the log. The cluster is
stopped, and a bit is flipped in the ledger's first entry, which says where in the log it starts.

What shows: the log cannot be sealed, so the program never runs again. `status` says why.

Takes about 70 s.
"""

import os
from pathlib import Path

from support.cluster import Cluster
from support.guests import guest
from support.verdict import broken, held
from support.waiting import until
from support.web import get

RECORD_HEADER_BYTES = 16

with Cluster("--executors", 1, env={"DRIFTWOOD_SLEEP_AFTER_MS": "300"}) as c:
    c.deploy("counter", guest("counter"))
    url = c.start_program("counter", "p")
    assert get(f"{url}/inc") == "1"
    until(lambda: c.states()["p"] == "sleeping", 60)
    c.cli("down")

    offsets = max(Path(c.dir, "embedded/journal").glob("*/offsets"), key=os.path.getsize)
    entries = bytearray(offsets.with_name("entries").read_bytes())
    entries[RECORD_HEADER_BYTES] ^= 1
    offsets.with_name("entries").write_bytes(entries)
    c.cli("up", "--detach", *c.flags, check=False, timeout=15)
    answer, problems = get(f"{url}/inc", timeout=35), c.problems()

if answer != "2":
    broken(f"the user got {answer!r}; problems: {problems}")
held("the program went on")
