"""The controller's metrics keep two series for every app that was ever deployed, as by a pipeline that makes one for each branch.

Steps: twenty apps are deployed and removed.
Promise: 11a, 79.
Expected: `/metrics` names none of them, a minute later at most.
Got: 40 series, until that controller restarts.
Cause: controller/src/cluster/apps.rs `replace` calls `metrics::begin_at_zero`, and nothing removes the labels.
--control: no app is deployed.
"""

import lib
from _common import CONTROL, build

module = build()
with lib.Cluster() as c:
    for i in range(0 if CONTROL else 20):
        c.deploy(f"branch-{i}", module)
        c.dw("app", "rm", f"branch-{i}")

    def series():
        return [
            line
            for line in lib.get(
                c.node("controller-0")["metrics"].rstrip("/") + "/metrics"
            ).splitlines()
            if '"branch-' in line
        ]

    lib.until(lambda: not series(), 65, 2)
    left = series()
    lib.broken(f"{len(left)} series of removed apps, such as {left[0]}") if left else lib.held(
        "no removed app is named"
    )
