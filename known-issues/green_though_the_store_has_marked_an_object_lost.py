"""The store's own repair finds an object with no copy left, counts that as done, and `status` turns
green.

Promise 20: green only if every program has all its copies; docs/guarantees.md: "Damage to the store
counts from when it is found". docs/recovering.md tells the operator to wait for green, and to keep
the executors' disks only until then.

Steps: 200 sleepers. One copy of one layer has a flipped bit, and the node with the other copy gets
a new disk.

What shows: that node's log says "every copy is lost", and it reports that nothing is left to do.
The controller learns of it only from its next listing: it samples one program a second, and lists
all every five minutes. `status` is green meanwhile.

Takes about 80 s.
"""

import os
import time

from support.cluster import DROWSY, Cluster
from support.guests import guest
from support.store import STORES, store_files, store_index
from support.verdict import broken, held, say
from support.waiting import until

with Cluster("--replicated", env=DROWSY) as c:
    c.deploy("counter", guest("counter"))
    urls = c.sleepers(200)
    c.outlive_fallbacks(list(urls)[-4:])
    assert c.turns_green()
    index = store_index(c)
    key = max((it for it in index if "/layer-" in it), key=lambda it: int(it.split("/")[1]))
    file, members = index[key]
    damaged, replaced = [node for node in STORES if c.address(node) in members]
    with open(f"{store_files(c, damaged)}/{file}", "r+b") as copy:
        os.pwrite(copy.fileno(), bytes([os.pread(copy.fileno(), 1, 1000)[0] ^ 1]), 1000)
    c.replace_disk(replaced)
    assert c.turns_green()

    def is_lost():
        return store_index(c)[key][0] == file

    say("green;", *[line for line in c.log(replaced).splitlines() if "every copy is lost" in line])
    began = time.time()
    if not is_lost():
        held("the layer had been written back by the time that status was green")
    until(lambda: c.problems() or not is_lost(), 30, 1)
    broken(
        f"status was green for at least {time.time() - began:.0f} s while the store had no good copy of {key}"
    )
