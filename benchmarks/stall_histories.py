"""How stall.py gives its programs full histories. `fleet/ageing.py` has the method."""

import dataclasses
import os
import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from fleet import ageing
from namespaces import Cluster, Topology, say, until

NURSERY_EXECUTORS = 4
AGEING_LIMIT_S = 900
# A program that has moved stores a checkpoint within 15 s. Until that is copied, the nursery's memory has its records.
LAST_COPY_WITHIN_S = 17


def with_nursery(topology: Topology, checkpoint_ms: int) -> Topology:
    """Links have no limit meanwhile."""
    names = [f"e{topology.counts['e'] + it}" for it in range(NURSERY_EXECUTORS)]
    return dataclasses.replace(
        topology,
        counts=topology.counts | {"e": topology.counts["e"] + len(names)},
        flags=topology.flags | dict.fromkeys(names, " ".join(ageing.nursery_flags(checkpoint_ms))),
        apart=dict.fromkeys(names, ageing.NURSERY_RACK),
        mbit={},
    )


def grow_up(cluster: Cluster, topology: Topology, app: ageing.App, points: int, checkpoint_ms: int) -> None:
    """The programs are in the nursery, and the other executors cordoned. It leaves the cluster with this `topology`."""
    nursery = list(cluster.topology.apart)
    api = ageing.Api(cluster.ask, cluster.cli)
    if ageing.age(api, [app], points, checkpoint_ms, AGEING_LIMIT_S, say) < points:
        sys.exit("error: the programs did not get enough points")
    cluster.cli("uncordon", *topology.names("e"))
    cluster.cli("cordon", *nursery)
    with ThreadPoolExecutor() as pool:
        list(pool.map(lambda it: cluster.cli("drain", it, "--force"), nursery))
    say("the programs have left the nursery")
    time.sleep(LAST_COPY_WITHIN_S)
    for name in nursery:
        os.kill(cluster.nodes[name].pid, signal.SIGTERM)
    cluster.topology = topology
    for name in topology.names():
        cluster.limit_link(name)
    if not until(lambda: (cluster.ask("status") or {}).get("executors_up") == topology.counts["e"], 60):
        sys.exit("error: the nursery's executors did not leave")
