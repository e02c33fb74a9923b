"""While the store takes no writes, a large program's drafts go on, to its holders' disks, even if they
have no memory to spare. So a failover does not replay the whole outage.

Steps: a program keeps changing a heap of 40 MiB, with most of a core, on executors of 300 MiB. Make
the store read-only, as when it is full. After 80 s, kill the program's executor, and send a request.

Takes about 105 s.
"""

# Module: on_disk

import subprocess
import time

from support.cluster import Cluster
from support.guests import guest
from support.machine import isolate
from support.verdict import broken, held
from support.waiting import until
from support.web import Request, get, is_answer

module = guest("heap.c")
isolate()
with Cluster("--executors", "2", "--anchors", "1", env={"DRIFTWOOD_MEMORY_MIB": "300"}) as c:
    c.deploy("app", module)
    url = c.start_program("app", "p")
    get(url + "/grow/40/100")
    get(url + "/tick/1/2000")
    assert until(lambda: c.inspect("p")["history"]["fallback"] and not c.problems(), 60)

    store = f"{c.dir}/embedded/store"
    subprocess.run(["mount", "--bind", "-o", "ro", store, store], check=True)
    try:
        time.sleep(80)
        assert is_answer(get(url + "/ping", timeout=5))
        c.kill(c.owner("p"))
        request = Request(url + "/ping", timeout=150)
        request.join()
        recovery = c.inspect("p")["recovery"]
    finally:
        subprocess.run(["umount", "--lazy", store])

facts = f"the answer {request.answer!r} took {request.took:.0f} s; {recovery}"
if request.took > 30 or not is_answer(request.answer):
    broken(facts)
held(facts)
