"""With every anchor drained `status` is green, and with every anchor dead no alert is critical. No user reaches any program.

Steps: both anchors are drained, as by an operator who forgot the first `undrain` of a rolling restart. They are then
undrained and killed. The rules of deploy/alerts.yml are read against the metrics of the nodes that live.
Promise: 80 and 20. docs/monitoring.md: `critical` is for when "users wait". Losing every executor is `critical`.
Expected: a critical problem, or a refusal to drain the last anchor. Got: drained, no problem at all, so no alert ever.
Dead, only `node_down`, a warning that fires after ten minutes, the same as for one anchor of forty.
Cause: controller/src/cluster/problems.rs has no sentence for a cluster with no anchor that is up, and
`check_somewhere_to_go` (commands.rs) knows only executors.
--control: every executor is killed instead.
"""

import re
import time

import lib
from _common import CONTROL, build, call, run, start

with lib.Cluster() as c:
    c.deploy("a", build())
    start(c, "a", "p")
    urls, silent = [c.url("p", it) for it in (0, 1)], []

    def look(when):
        time.sleep(12)
        metrics = lib.get(c.node("controller-0")["metrics"] + "/metrics")
        problems = re.findall(
            r'^driftwood_problems\{kind="(\w+)",severity="(\w+)"\} [1-9]', metrics, re.M
        )
        answers = [call(it + "/inc", timeout=3)[0] for it in urls]
        lib.say(when, "users get", answers, "; problems:", problems)
        if 200 not in answers and not any(severity == "critical" for _, severity in problems):
            silent.append(f"{when}: {problems}")

    if not CONTROL:
        [run(c, "drain", it["name"], "--deadline", 1) for it in c.nodes("anchor")]
        look("drained")
        [c.dw("undrain", it["name"]) for it in c.nodes("anchor")]
    [c.kill(it["name"]) for it in c.nodes("executor" if CONTROL else "anchor")]
    look("dead")
    lib.broken(
        f"no user gets in, and nothing is critical; {'; '.join(silent)}"
    ) if silent else lib.held("a critical problem says so")
