"""Any user of the machine gets the token and the secrets of a healthy `up --replicated` cluster,
and can destroy all its programs.

SECURITY.md admits that without `--tls` other users "can read the journal and the checkpoints, and
change the metadata". Neither it nor `up`'s warning says that this gives them the token and the
secrets, which "cannot be read back", or lets them destroy every program.

Steps: a stranger, with only the ports that `ps` shows, connects to ZooKeeper and writes a lease
that names a port of its own. The operator runs `driftwood status`. Then the stranger deletes the
record of the data keys, and the cluster is restarted.

What shows: the controllers follow the forged lease, and forward the operator's call with its token.
That is also the nodes' key, so the stranger joins as an anchor and is sent the secrets. After the
restart no controller starts, and no checkpoint can ever be decrypted.

Takes about 140 s.
"""

import json
import logging
import socket
import time

import kazoo.client

from support.cluster import Cluster
from support.guests import guest
from support.machine import STRANGER, as_user, need_root
from support.verdict import broken, held, say
from support.waiting import until
from support.wire import collect_token, secrets_for

need_root("to be another user")
logging.disable()


def zookeeper():
    client = kazoo.client.KazooClient(",".join(f"127.0.0.1:{port}" for port in metadata))
    client.start(timeout=10)
    return client


def forge_lease():
    client = zookeeper()
    listener = socket.create_server(("127.0.0.1", 0))
    path = "/driftwood/:cluster/leader"
    prefix, _, lease = client.get(path)[0].partition(b"v1 ")
    lease = json.loads(lease)
    own = listener.getsockname()[1]
    silent = socket.create_server(("127.0.0.1", 0))
    lease["holder"] = {
        "name": "stranger",
        "control_address": f"127.0.0.1:{silent.getsockname()[1]}",
        "api_url": f"http://127.0.0.1:{own}",
    }
    lease["term"] += 10
    return collect_token(
        listener,
        20,
        meanwhile=lambda: client.set(path, prefix + b"v1 " + json.dumps(lease).encode()),
    )


with Cluster("--replicated", "--executors", 2, "--anchors", 1) as c:
    c.cli("secret", "set", "MODEL_KEY", "sk-of-the-operator")
    c.deploy("app", guest("ping.c"))
    c.cli("start", "app", "--name", "p")
    metadata = [node["ports"][0] for node in c.nodes("metadata")]
    control = [node["ports"][1] for node in c.nodes("controller")]

    forger = as_user(STRANGER, forge_lease)
    time.sleep(4)
    c.cli("status", check=False, timeout=10)
    token = forger()
    until(lambda: c.json("status")["leader"], 30)
    secrets = as_user(STRANGER, lambda: secrets_for(token, control))()
    say(
        f"the stranger has the token: {token == c.info()['token']} ({token[:60]}); and the secrets: {secrets or None}"
    )

    deleted = as_user(
        STRANGER, lambda: zookeeper().delete("/driftwood/:cluster/keys", recursive=True)
    )() in ("", "True")
    c.cli("down")
    restart = c.cli("up", "--detach", check=False, timeout=120)
    say(
        f"the stranger deleted the data keys: {deleted}; `up`:",
        *[line for line in restart.splitlines() if "cluster/keys" in line][:1] or ["works"],
    )

if "sk-of-the-operator" in secrets or deleted:
    broken(
        f"user {STRANGER} read {secrets or 'no secret'}, and {'deleted' if deleted else 'could not delete'} the only copy of the data keys"
    )
held("ZooKeeper lets a stranger change nothing")
