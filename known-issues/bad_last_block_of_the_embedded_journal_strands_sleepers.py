"""One bad block at the end of an embedded ledger strands every program of that executor, and
`status` asks for journal nodes.

Promise 14: bad stored bytes get a clear error. The same damage earlier in the ledger makes the
programs that need it `diverged`.

Steps: two programs have long been asleep, with whole checkpoints. All nodes crash. The last block
of the executor's ledger, which holds nothing of theirs, turns to zeros. `up`.

What shows: the seal gets "the journal is corrupt", and tries again four times a second for ever.
The sleepers stay `recovering`, and their users hang. `status`, `inspect` and `events` never mention
the damage: status says that the seal "needs two journal nodes", of which an embedded cluster has
none. Only the controller's log names the file.

Takes about 100 s.
"""

import glob
import os
import re
import struct

from support.cluster import DROWSY, Cluster
from support.guests import guest
from support.machine import zero_block
from support.verdict import broken, held, say
from support.waiting import each
from support.web import get

with Cluster("--executors", "1", env=DROWSY) as c:
    c.deploy("counter", guest("counter"))
    urls = c.sleepers(2)
    c.outlive_fallbacks(urls)
    c.crash()
    ledger = max(
        glob.glob(f"{c.dir}/embedded/journal/*"),
        key=lambda it: (os.path.getsize(f"{it}/offsets") > 0, int(it.rsplit("-")[-1])),
    )
    zero_block(
        f"{ledger}/entries", struct.unpack("<Q", open(f"{ledger}/offsets", "rb").read()[-8:])[0]
    )
    c.start_again(10)
    answers = each(lambda url: get(f"{url}/inc", timeout=35), urls.values())
    say(answers, c.states(), *c.problems())
    told = " ".join(
        [*c.problems(), c.cli("inspect", "p0", check=False), c.cli("events", check=False)]
    )
    say("`retry p0`:", c.cli("retry", "p0", check=False, timeout=5))
    if answers != ["2", "2"] and not re.search("corrupt|damage|checksum", told):
        broken(
            "the sleepers hang, and nothing but the controller's log says that the journal is damaged"
        )
    held("the sleepers woke, or the damage is reported")
