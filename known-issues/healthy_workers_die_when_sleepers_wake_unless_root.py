"""With no fault at all, healthy programs lose their workers whenever many neighbours are restored
at once.

Promise 13 (no harm to neighbours). It shows only when the executor is not root, which is how
deploy/driftwood@.service runs it. Linux refuses to pass a descriptor (ETOOMANYREFS) while more of
one user's are in flight than the sender's RLIMIT_NOFILE. A worker's is 256, it passes each draft of
over 32 KiB as a descriptor, and a restore has one in flight for each layer of the chain.

Steps: on one executor, give 130 programs long chains and let them sleep, while 20 others keep
working. Wake the 130 together, up to ten times.

What shows: "Too many references: cannot splice" in the executor's log, and the 20 are given up one
after another.

Takes about 200 s.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from support.cluster import Unprivileged
from support.guests import guest
from support.verdict import broken, held, unsure
from support.waiting import until
from support.web import get, is_answer, raw

SLEEPERS, BUSY = 130, 20
settings = {"DRIFTWOOD_CHECKPOINT_AFTER_MS": "500", "DRIFTWOOD_SLEEP_AFTER_MS": "1000"}
module = guest("heap.c")
with (
    Unprivileged("--executors", "1", "--anchors", "1", env=settings) as c,
    ThreadPoolExecutor(8) as pool,
):

    def ask(urls, path):
        assert all(map(is_answer, pool.map(lambda url: get(url + path), urls)))

    c.deploy("app", module)
    urls = list(pool.map(lambda i: c.start_program("app", f"p{i}"), range(SLEEPERS + BUSY)))
    sleepers, busy = urls[:SLEEPERS], urls[SLEEPERS:]
    ask(sleepers, "/grow/2/100")
    ask(sleepers, "/tick/200/1")
    until(
        lambda: len(c.inspect("p0")["history"]["latest"]["checkpoint"]["layers"]) >= 30, 60, step=1
    )
    ask(sleepers, "/tick/-1/0")
    ask(busy, "/grow/16/100")
    ask(busy, "/tick/100/10")

    for _ in range(10):
        until(
            lambda: sum(it["state"] == "sleeping" for it in c.programs().values()) >= SLEEPERS, 20
        )
        for user in [raw(url + "/mutate/1") for url in sleepers]:
            user.settimeout(60)
            user.recv(999)
            user.close()
        time.sleep(1)
    restarted = [name for name, it in c.programs().items() if it["epoch"] > 1]
    refusals = c.log("executor-0").count("Too many references")

if refusals:
    broken(
        f"{refusals} workers died of ETOOMANYREFS; {len(restarted)} programs were given up with no fault"
    )
if restarted:
    unsure(f"{len(restarted)} programs changed epoch for some other reason")
held("no program lost its worker")
