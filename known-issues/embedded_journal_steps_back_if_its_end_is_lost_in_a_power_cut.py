"""After a power cut, the embedded journal takes damage at its end for entries that were never written.

Promise 3: a resumed program never contradicts what a peer saw.

Steps: a counter answers 1 to 60. All nodes die, and the ledger's `offsets`, which is never synced,
loses its last writes. The second half of the entries, which were synced, turns to zeros.

What shows: the counter repeats numbers, and `status` is green.

Takes about 20 s.
"""

import glob
import os
import signal
import struct
import time
from pathlib import Path

from support.cluster import Cluster
from support.guests import guest
from support.verdict import broken, held
from support.web import get

with Cluster("--executors", 1) as c:
    c.deploy("counter", guest("counter"))
    url = c.start_program("counter", "p")
    ledgers = glob.glob(f"{c.dir}/embedded/journal/*/offsets")
    offsets = Path(max(ledgers, key=os.path.getsize))
    written_back = offsets.stat().st_size
    assert [get(f"{url}/inc") for _ in range(60)][-1] == "60"
    for how in signal.SIGSTOP, signal.SIGKILL:
        for node in c.info()["nodes"]:
            c.kill(node["name"], how)
    time.sleep(1)

    starts = [it for (it,) in struct.iter_unpack("<Q", offsets.read_bytes()[written_back:])]
    os.truncate(offsets, written_back)
    entries = offsets.with_name("entries")
    sound = entries.read_bytes()[: starts[len(starts) // 2]]
    entries.write_bytes(sound.ljust(entries.stat().st_size, b"\0"))
    c.cli("up", "--detach", *c.flags, check=False, timeout=30)
    answer, problems = get(f"{url}/inc", timeout=15), c.problems()

if answer.isdigit() and answer != "61":
    broken(f"the counter went back from 60 to {answer}; problems: {problems}")
held(f"the user got {answer!r}; problems: {problems}")
