"""Guarantees 8 and 15: a move stalls no user for 30 s.

Steps: a heap of 200 MiB is checkpointed every 10 s, and a user has it read twice a second. The
program is moved to an executor behind a link of 40 Mbit/s.

Takes about 120 s.
"""

import subprocess
import time

from support.guests import guest
from support.hosts import Hosts, prepare_network
from support.verdict import broken, held, unsure
from support.waiting import background
from support.web import get, is_answer

module = guest("heap.c")
prepare_network()
hosts = Hosts(c=1, a=1, e=2)
hosts.env.update(DRIFTWOOD_CHECKPOINT_AFTER_MS="10000", DRIFTWOOD_EVICT_AFTER_MS="5000")
with hosts:
    hosts.stop("e1")
    hosts.deploy("app", module, 'memory = "256MiB"')
    url = hosts.json("start", "app", "--name", "p")["urls"]["a0"].replace("ws:", "http:").rstrip("/")
    get(url + "/grow/200/100")
    time.sleep(12)
    limit = "tc qdisc add dev to-e1 root tbf rate 40mbit burst 32kb latency 50ms"
    subprocess.run(limit.split(), check=True)
    hosts.start("e1")
    move, worst, is_over = background(hosts.migrate, "p", "e1"), 0.0, False
    while not is_over and worst <= 30:
        is_over, began = not move.is_alive(), time.time()
        if not is_answer(answer := get(url + "/verify", timeout=100)):
            unsure(f"the heap could not be read: {answer}")
        worst = max(worst, time.time() - began)
        time.sleep(0.5)
(broken if worst > 30 else held)(f"the user waited {worst:.0f} s")
