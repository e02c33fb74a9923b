"""`driftwood upgrade --app` takes an app over its quota of memory.

Steps: eight programs of 64 MiB have a quota of 576 MiB. A new version is deployed with 128 MiB, and they are upgraded
while each is in a turn. (Idle programs do it too, in some runs.) No fault.
Promise: 72. docs/teams.md: "A start, first request, child, fork, retry or upgrade that would go over it is refused."
Expected: one is upgraded. Got: all eight, which add up to 1,024 MiB.
Cause: the quota is checked as an upgrade is ordered (controller/src/cluster/upgrading.rs, `advance_upgrade`), and the
memory is counted only once it has ended (`adopt_spec`). The command has eight under way at a time.
--control: `--at-once 1`.
"""

import threading
import time

import lib
from _common import CONTROL, build, do, run, server, start, token

tool = server(lambda _: time.sleep(4) or "")
rule = f'[[egress]]\nto = "{tool}"\n'
with lib.Cluster() as c:
    c.deploy("team", build(), 'memory = "64MiB"\n' + rule)
    for n in range(8):
        start(c, "team", f"p{n}")
    c.dw("quota", "set", "team", "--memory", "576MiB")
    c.deploy("team", build(), 'memory = "128MiB"\n[env]\nVERSION = "2"\n' + rule)
    for n in range(8):
        threading.Thread(
            target=lib.get, args=[c.url(f"p{n}") + do("GET", tool)], daemon=True
        ).start()
    time.sleep(0.5)
    lib.say(
        run(
            c,
            "upgrade",
            "--app",
            "team",
            *["--at-once", 1] * CONTROL,
            token=token(c, "deploy", "team")["token"],
        )
    )
    total = sum({1: 64, 2: 128}[it["revision"]] for it in c.js("ps"))
    if total > 576:
        lib.broken(f"the programs' `memory` adds up to {total} MiB, under a quota of 576 MiB")
    lib.held(f"{total} MiB") if total == 576 else lib.unsure("none was upgraded")
