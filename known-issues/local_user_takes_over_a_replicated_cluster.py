"""Any user of the machine can destroy all the programs of `up --replicated`, unless it has `--tls`.

Promise 22: what was confirmed as saved is never lost. ZooKeeper's nodes are open to every caller.

Steps: a stranger, with only the ports that `ps` shows, connects to ZooKeeper and deletes the record
of the data keys. The cluster is restarted.

What shows: no controller starts, and no checkpoint can ever be decrypted.

Takes about 30 s.
"""

import logging

from kazoo.client import KazooClient

from support.cluster import Cluster
from support.guests import guest
from support.machine import STRANGER, as_user, need_root
from support.verdict import broken, held, unsure


def delete_keys(addresses):
    zookeeper = KazooClient(addresses)
    zookeeper.start(timeout=10)
    zookeeper.delete("/driftwood/:cluster/keys", recursive=True)


need_root("to be another user")
logging.disable()
with Cluster("--replicated", "--executors", 1, "--anchors", 1) as c:
    c.deploy("app", guest("ping.c"))
    c.start_program("app", "p")
    addresses = ",".join(c.address(node["name"]) for node in c.nodes("metadata"))
    if refusal := as_user(STRANGER, lambda: delete_keys(addresses))():
        held(f"the stranger could delete nothing: {refusal}")
    c.cli("down")
    restart = c.cli("up", "--detach", check=False, timeout=120)

if "cluster/keys" in restart:
    broken(f"user {STRANGER} deleted the only copy of the data keys")
unsure(f"the keys were deleted, but `up` said: {restart}")
