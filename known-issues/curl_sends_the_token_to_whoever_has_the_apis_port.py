"""Without `--tls`, a plain HTTP client gives the token to another user who has taken the API's port.

SECURITY.md: only the operator has the token. Nothing in plain HTTP tells a client who is listening.

Steps: the cluster is stopped, and a stranger listens on the port in cluster.json's `api`. A script
polls `GET /v1/programs` as usual. The stranger leaves, and the cluster is started again.

What shows: the token that the stranger was sent opens the API.

Takes about 2 s.
"""

import re
import socket
import urllib.request
from concurrent.futures import ThreadPoolExecutor

from support.cluster import Cluster
from support.verdict import broken, held
from support.web import get


def ps(api, token):
    headers = {"Authorization": f"Bearer {token}"}
    return get(urllib.request.Request(f"{api}/v1/programs", headers=headers))


with Cluster("--executors", 1, "--anchors", 1) as c, ThreadPoolExecutor() as pool:
    api, token = c.info()["api"], c.info()["token"]
    c.cli("down")
    with socket.create_server(("127.0.0.1", int(api.rsplit(":", 1)[1]))) as stranger:
        pool.submit(ps, api, token)
        with stranger.accept()[0] as caller:
            stolen = re.search(r"Bearer (\w+)", caller.recv(4096).decode())[1]
    c.cli("up", "--detach")
    answer = ps(api, stolen)

if answer == "[]":
    broken("the token that was sent to a stranger's listener opens the API")
held(f"the stolen token is refused: {answer}")
