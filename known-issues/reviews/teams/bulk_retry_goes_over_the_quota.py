"""`driftwood retry --app` takes an app far over its quota of programs.

Steps: twelve programs fail. The app gets a quota of 2 programs. One command retries them all. No fault.
Promise: 72. docs/teams.md: "A start, first request, child, fork, retry or upgrade that would go over it is refused."
Expected: two run, and ten are refused. Got: all twelve run, or nearly all.
Cause: `check_quota` (controller/src/cluster/teams/quotas.rs) counts by `Program::standing`, which goes by the *saved*
outcome (fleet/catalog.rs). A program that has been retried counts as `failed` until the next commit, and the command
sends 64 retries at a time.
--control: they are retried one by one.
"""

import lib
from _common import CONTROL, build, names, run, start, token

COUNT, QUOTA = 12, 2
with lib.Cluster() as c:
    c.deploy("team", build(), 'memory = "64MiB"')
    for n in range(COUNT):
        start(c, "team", f"p{n}")
        lib.get(c.url(f"p{n}") + "/grow")
    if not lib.until(lambda: len(names(c, "--state", "failed")) == COUNT, 30):
        lib.unsure("they did not fail")
    c.deploy("team", build(), 'memory = "256MiB"')
    c.dw("quota", "set", "team", "--programs", QUOTA)
    team = token(c, "start", "team")["token"]
    for selector in [[f"p{n}"] for n in range(COUNT)] if CONTROL else [["--app", "team"]]:
        lib.say(run(c, "retry", *selector, token=team))
    living = [it["name"] for it in c.js("ps") if not it["outcome"]]
    if len(living) > QUOTA:
        lib.broken(f"{len(living)} programs run under a quota of {QUOTA}")
    lib.held(f"{len(living)} run") if living else lib.unsure("none was retried")
