"""A journal node whose entry logs fail every read and write passes for healthy, and its copies are
counted.

Promise 10: lost redundancy is reported and restored. Promise 20: green only if every program has
all its copies.

Steps: a counter counts to 50, and journal-0 moves those entries to its entry log. From then on,
every read, write and sync of its entry logs gives EIO (by strace's fault injection); its
write-ahead log is sound. The counter goes on for a minute.

What shows: the node logs "Exception flushing ledgers" every second and carries on. It can serve
none of the entries that it had flushed. `status` and its /healthz are green throughout: a copy is
doubted only when the node restarts, and nothing scrubs the journal.

Takes about 100 s.
"""

import subprocess
import time

from support.cluster import Cluster
from support.guests import guest
from support.machine import need_root, need_tools
from support.verdict import broken, held, unsure
from support.waiting import until
from support.web import get

CALLS = "fsync,fdatasync,write,pwrite64,pread64"

need_root("to trace a node")
need_tools("strace")
with Cluster("--replicated") as c:
    c.deploy("counter", guest("counter"))
    c.cli("start", "counter", "--name", "a")
    url = c.url("a")
    node = c.node("journal-0")
    assert [get(f"{url}/inc") for _ in range(50)][-1] == "50"
    time.sleep(3)
    assert c.turns_green()
    strace = f"strace -qqq -f -o /dev/null -e trace={CALLS} -e inject={CALLS}:error=EIO".split()
    logs = [f"--trace-path={node['dir']}/ledgers/current/{number:x}.log" for number in range(32)]
    faults = subprocess.Popen([*strace, *logs, "-p", str(node["pid"])])
    try:
        told = until(lambda: get(f"{url}/inc") and c.problems(), 60, 0.5)
        health = get(f"{node['metrics']}/healthz", timeout=5).strip()
    finally:
        faults.terminate()
        faults.wait()
    if told:
        held(f"status says so: {told}")
    if not (failures := c.log("journal-0").count("Exception flushing ledgers")):
        unsure("no fault was injected")
    broken(
        f"green for 60 s, with /healthz {health!r}, while journal-0 failed to flush {failures} times"
    )
