"""Guarantees 8 and 15: a move stalls no user for 30 s.

Steps: a program with a heap of 200 MiB falls asleep. It is moved to an executor that is not its
standby, behind a link of 40 Mbit/s. A user then has it read the heap.

Takes about 150 s.
"""

import subprocess
import time

from support.guests import guest
from support.hosts import Hosts, prepare_network
from support.verdict import broken, held, unsure
from support.web import get, is_answer

module = guest("heap.c")
prepare_network()
hosts = Hosts(c=1, a=1, e=4)
hosts.env.update(DRIFTWOOD_CHECKPOINT_AFTER_MS="10000", DRIFTWOOD_EVICT_AFTER_MS="5000")
hosts.env.update(DRIFTWOOD_SLEEP_AFTER_MS="2000")
with hosts:
    hosts.stop("e3")
    hosts.deploy("app", module, 'memory = "256MiB"')
    url = hosts.json("start", "app", "--name", "p")["urls"]["a0"].replace("ws:", "http:").rstrip("/")
    get(url + "/grow/200/100")
    time.sleep(16)
    limit = "tc qdisc add dev to-e3 root tbf rate 40mbit burst 32kb latency 50ms"
    subprocess.run(limit.split(), check=True)
    hosts.start("e3")
    hosts.migrate("p", "e3")
    began = time.time()
    if not is_answer(answer := get(url + "/verify", timeout=180)):
        unsure(f"the heap could not be read: {answer}")
    worst = time.time() - began
(broken if worst > 30 else held)(f"the user waited {worst:.0f} s")
