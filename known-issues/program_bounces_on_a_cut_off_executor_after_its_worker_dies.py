"""After its worker dies, a program bounces for ever on an executor that is cut off.

Promises 8 and 13: a dead worker costs its program a restore, and no stall is over 30 s.

Two executors. executor-1 cannot reach anchor-1, which the controller knows. The program runs on
executor-0, which is healthy throughout, and its user is at anchor-0, which both executors reach.
The program's worker is killed once.

The controller will not offer the program to executor-0 again, so it assigns it to executor-1. At
the next tick it takes the restore back, because executor-1 is cut off, and assigns it to executor-1
again: about 20 epochs a second, for as long as the partition lasts. If a `Release` overtakes its
`Assign`, the loop ends, but the program is then `moving` for ever, even after the network has
healed: `status` is never green, and `migrate` and `drain` never return.

Takes about 70 s.
"""

import subprocess
import time

from support.cluster import Cluster
from support.guests import guest
from support.machine import isolate, need_tools
from support.paths import BIN
from support.verdict import broken, held, say, unsure
from support.waiting import until
from support.web import get

GROUP = 4242  # Only executor-1 has it, so that a filter can tell its sockets.
module = guest("counter")
need_tools("nft")
isolate()
with Cluster("--executors", "2") as c:
    c.kill("executor-1")
    time.sleep(0.5)
    subprocess.run(
        [BIN, "up", "--detach", "--only", "executor-1"], env=c.env, group=GROUP, check=True
    )
    c.deploy("counter", module)
    c.cli("start", "counter", "--name", "p")
    if c.inspect("p")["executor"] != "executor-0":
        c.cli("migrate", "p", "--to", "executor-0")
    url = c.url("p")
    rules = f"table inet t {{ chain o {{ type filter hook output priority 0; meta skgid {GROUP} tcp dport {c.node('anchor-1')['ports'][1]} drop; }}; }}"
    subprocess.run(["nft", rules], check=True)
    if not until(
        lambda: get(f"{url}/inc") and "unable to reach an anchor" in c.cli("status", check=False),
        30,
        1,
    ):
        unsure("the controller did not notice the partition")

    get(f"{url}/fill?mb=64")  # So that a restore takes longer than one tick of 50 ms.
    count = int(get(f"{url}/inc"))
    epoch = c.inspect("p")["epoch"]
    [worker] = c.workers("executor-0")
    worker.kill()
    began = time.time()
    answer = get(f"{url}/inc", timeout=35)
    stall = time.time() - began
    now = c.inspect("p")
    say(
        f"after {stall:.1f} s: {answer}; epoch {epoch} -> {now['epoch']}, {now['state']} on {now['executor']}"
    )

    subprocess.run(["nft", "delete table inet t"], check=True)
    is_green = until(lambda: not c.problems(), 25, 1)
    say("after the network has healed:", c.problems() or "green")
    if answer != str(count + 1) or stall > 30:
        broken(
            f"one dead worker stalled its user for {stall:.0f} s, through {now['epoch'] - epoch} epochs, beside a healthy executor"
        )
    if not is_green:
        broken(
            f"the program stays `{c.inspect('p')['state']}` after the network has healed, and `migrate` says: {c.cli('migrate', 'p', check=False, timeout=20)}"
        )
    held(f"the user waited {stall:.1f} s")
