"""While the store takes no writes, the drafts of a large, changing heap keep up on a fifth of a core,
so a failover stays within the 30 s of guarantee 8.

Steps: on one core, make the store read-only, and have a program keep changing a heap of 300 MiB. After
20 s, let four other processes compete for the core. After 80 s more, kill the program's executor, and
send a request.

Takes about 130 s.
"""

# Module: on_disk

import subprocess
import time

from support.cluster import Cluster
from support.guests import guest
from support.machine import confine, isolate, other_work
from support.verdict import broken, held, unsure
from support.waiting import until
from support.web import Request, get, is_answer

confine(1)
module = guest("heap.c")
isolate()
with Cluster("--executors", "2", "--anchors", "1") as c:
    c.deploy("app", module, 'memory = "512MiB"')
    url = c.start_program("app", "p")
    get(url + "/grow/300/100")

    def is_stored():
        return get(url + "/ping") and c.inspect("p")["history"]["fallback"] and c.is_green()

    assert until(is_stored, 60, 1)

    store = f"{c.dir}/embedded/store"
    subprocess.run(["mount", "--bind", "-o", "ro", store, store], check=True)
    try:
        get(url + "/tick/1/2000")
        time.sleep(20)
        with other_work(4):
            time.sleep(80)
            assert is_answer(get(url + "/ping", timeout=10))
            c.kill(c.owner("p"))
            request = Request(url + "/ping", timeout=120)
            request.join(35)
        # That is long enough to tell. The rest of the replay has the core to itself.
        request.join()
        recovery = c.inspect("p")["recovery"]
    finally:
        subprocess.run(["umount", "--lazy", store])

facts = f"the answer {request.answer!r} took {request.took:.0f} s; {recovery}"
if not is_answer(request.answer):
    unsure(facts)
if request.took > 30:
    broken(facts)
held(facts)
