"""Another user of the machine gets a default cluster's token, and with it every secret, by
listening on its API port while it is down.

SECURITY.md: "With embedded stores, no port of a local cluster tells a caller without credentials
anything", and "Secrets cannot be read back". net/src/shared_key.rs counts on other users who "take
over a port that a dead node has left".

Steps: `up`, a secret, a program, `down` (or a reboot, or a controller that has died). A stranger
listens on the API's port, which `ps` showed. The operator runs `driftwood status`, and then `up`.

What shows: the command sends its bearer token to whoever listens. The token lasts for the cluster's
life and is also the nodes' key, so the stranger lists programs' URLs, and joins as an anchor, which
is sent the secrets.

Takes about 120 s.
"""

import json
import socket
import time
import urllib.request

from support.cluster import Cluster
from support.guests import guest
from support.machine import STRANGER, as_user, need_root
from support.verdict import broken, held, say, unsure
from support.web import get
from support.wire import collect_token, secrets_for

need_root("to be another user")
with Cluster() as c:
    c.cli("secret", "set", "MODEL_KEY", "sk-of-the-operator")
    c.deploy("app", guest("ping.c"))
    c.cli("start", "app", "--name", "p")
    api, control = c.node("controller-0")["ports"][:2]
    c.cli("down")

    squatter = as_user(STRANGER, lambda: collect_token(socket.create_server(("127.0.0.1", api)), 8))
    time.sleep(1)
    c.cli("status", check=False, timeout=5)
    token = squatter()
    say("the stranger was sent the token:", token == c.info()["token"])
    c.cli("up", "--detach")

    def loot():
        request = urllib.request.Request(
            f"http://127.0.0.1:{api}/v1/programs", headers={"Authorization": f"Bearer {token}"}
        )
        return f"programs {get(request)[:160]}, secrets {json.dumps(secrets_for(token, [control]))}"

    taken = as_user(STRANGER, loot)()

if (
    taken.startswith("FAILED")
    or token.startswith("FAILED")
    and "Address already in use" not in token
):
    unsure(f"{token} {taken}")
if '"urls"' in taken or "sk-of-the-operator" in taken:
    broken(f"user {STRANGER} has {taken}")
held("the stranger got no token that works")
