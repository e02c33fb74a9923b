"""With every executor cordoned, each new user waits 30 s for a 503 that says "see `driftwood status`". That is green, and no alert fires.

Steps: all executors are cordoned, as by `cordon -l pool=spot` in a cluster that has no other pool. A first request comes.
Promise: 80 and 79. docs/monitoring.md: `capacity` is critical when programs wait for an executor, and
`longest_wait_seconds` says how long users have been waiting.
Expected: a problem, or a metric that shows the wait. Got: none. `longest_wait_seconds` and `resets_total` stay at 0.
Cause: `Finding::Unplaced` (controller/src/cluster/door/lookups.rs) drops the reason and leaves no trace, and the anchor
counts only users who already have a stream (anchor/src/door/directory.rs).
--control: one executor is left uncordoned.
"""

import re
import time
from concurrent.futures import ThreadPoolExecutor

import lib
from _common import CONTROL, build, call

with lib.Cluster() as c, ThreadPoolExecutor() as pool:
    c.deploy("chat", build(), '[ingress]\ncreate = "on-first-request"')
    c.dw("cordon", *[it["name"] for it in c.nodes("executor")[CONTROL:]])
    user, signs = pool.submit(call, c.js("ticket", "chat/a", "--ttl", "1h")["url"]), set()
    while True:
        is_last = user.done()
        signs.update(
            it["text"]
            for it in c.js("status")["problem_details"]
            if it["kind"] in ("capacity", "program", "restore", "recovering")
        )
        for anchor in c.nodes("anchor"):
            signs.update(
                re.findall(
                    r"^driftwood_anchor_(longest_wait_seconds|awaited_programs|resets_total)\S* (?!0$)",
                    lib.get(anchor["metrics"] + "/metrics"),
                    re.M,
                )
            )
        if is_last:
            break
        time.sleep(2)
    lib.say(user.result()[0], signs, c.js("status")["problems"])
    if user.result()[0] != 200 and not signs:
        lib.broken(
            f"the user got {user.result()}, and neither `status` nor a metric showed anything"
        )
    lib.held("the user got in, or it showed")
