"""`systemctl stop` or `restart` of an executor kills its workers at once, so its programs crash
over and do not move.

docs/upgrading.md: "an executor answers SIGTERM by moving its programs away".
deploy/driftwood@.service leaves KillMode at `control-group`, which sends SIGTERM to every process
of the unit, and zygotes and workers do not ignore it.

Steps: run six programs. Send SIGTERM as the unit's KillMode would: to executor-0 and all its
descendants.

What shows: its programs are "given up", because "its worker has gone". Nothing is lost.

Takes about 100 s.
"""

import signal

from support.cluster import Cluster
from support.guests import guest
from support.paths import REPOSITORY
from support.verdict import broken, held
from support.waiting import until
from support.web import get

unit = open(f"{REPOSITORY}/deploy/driftwood@.service").read()
module = guest("heap.c")
with Cluster() as c:
    c.deploy("app", module)
    for i in range(6):
        url = c.start_program("app", f"p{i}")
        get(url + "/grow/4/100")
        get(url + "/tick/20/1")
    if "KillMode=mixed" in unit:
        c.process("executor-0").terminate()
    else:
        c.kill("executor-0", signal.SIGTERM)
    until(
        lambda: all(
            it["executor"] != "executor-0" and it["state"] == "running"
            for it in c.programs().values()
        ),
        30,
    )
    given_up = [line for line in c.cli("events").splitlines() if "could not run it" in line]

if given_up:
    broken(f"{len(given_up)} programs were given up: {' '.join(given_up[0].split())}")
held("its programs moved")
