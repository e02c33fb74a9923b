"""A store node whose repairer is frozen checks no copies, and nothing says so.

Promises 10 and 20: lost redundancy is reported and restored.

Steps: the pause between scrubs, usually an hour, is 3 s. One node's repairer is paused, and that
node's copies are deleted.

What shows: fifteen pauses later they are still missing, and `status` is green.

Takes about 80 s.
"""

from pathlib import Path

from support.cluster import Cluster
from support.guests import guest
from support.verdict import broken, held, unsure
from support.waiting import until

with Cluster("--replicated", env={"DRIFTWOOD_STORE_SCRUB_PAUSE_MS": "3000"}) as c:
    c.deploy("counter", guest("counter"))
    c.start_program("counter", "p")
    if not until(c.is_green, 60):
        unsure(f"the cluster is not green to begin with: {c.problems()}")
    copies_of = lambda node: list(Path(node["dir"], "ledgers/current/files").glob("[0-9]*"))
    node = max(c.nodes("store"), key=lambda node: len(copies_of(node)))
    (repairer,) = [it for it in c.process(node["name"]).children() if "repairer" in it.cmdline()]
    repairer.suspend()
    copies = copies_of(node)
    for copy in copies:
        copy.unlink()
    is_noticed = until(lambda: all(map(Path.exists, copies)) or c.problems(), 45, 1)
    repairer.resume()

if not is_noticed:
    broken(f"{len(copies)} copies were missing for 45 s under a green status")
held("the copies were made again, or status named a problem")
