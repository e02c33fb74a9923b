"""A user's turn fails when an anchor dies that neither they nor any other user of the program is
connected to.

Promise 9: an anchor's death is local, and other anchors' connections are untouched.
docs/guarantees.md admits it for a program with users on two anchors, but one request that has long
been answered is enough.

A user is connected through anchor-0. A single request, such as a health check, comes and goes
through anchor-1. The user then asks for a streamed answer, and anchor-1 is killed. The answer had
been routed through it.

Takes about 30 s.
"""

import socket
import time
from urllib.parse import urlparse

from support.cluster import Cluster
from support.guests import guest
from support.verdict import broken, held, say
from support.web import get, read_head, serve


def model(connection):
    read_head(connection)
    connection.sendall(b"HTTP/1.1 200 OK\r\nContent-Length: 40\r\n\r\n")
    for _ in range(40):
        connection.sendall(b".")
        time.sleep(0.1)


server = f"http://127.0.0.1:{serve(model)}"
module = guest("http-client")
with Cluster() as c:
    c.deploy("app", module, f'[[egress]]\nto = "{server}"')
    c.cli("start", "app", "--name", "p")
    # The program begins the turn once it has the request's one byte of body.
    url = urlparse(c.url("p", 0))
    user = socket.create_connection((url.hostname, url.port), timeout=40)
    user.sendall(
        f"POST {url.path}/post?url={server} HTTP/1.0\r\nContent-Length: 1\r\n\r\n".encode()
    )
    time.sleep(0.5)
    get(c.url("p", 1) + "/ping")
    time.sleep(3)
    user.sendall(b"?")
    time.sleep(1)
    c.kill("anchor-1")
    told = user.makefile().read().split("\n\n")[-1]
say("the user on anchor-0 got:", told)
if "error=<nil>" not in told:
    broken("the turn of the program's only user failed with another anchor")
held("the turn was completed")
