"""While a program is stalled, a ping that follows a message of over 64 MiB gets no answer.

Promise 8: clients' pings are answered meanwhile.

The executors are paused for 10 s. One user sends 3 MB and a ping, and another 90 MB and a ping. The
anchor stops reading the second at 64 MiB, so a client with a heartbeat gives up on a connection
that is sound. A ping can be found only by reading all that comes before it, so some limit must stay.

Takes about 40 s.
"""

import socket
import struct
from urllib.parse import urlparse

from support.cluster import Cluster
from support.guests import guest
from support.verdict import broken, held
from support.waiting import background
from support.web import read_head

module = guest("http-client")
answered = {}


def send_and_ping(user, size):
    try:
        user.sendall(b"\x82\xff" + struct.pack(">Q", size) + bytes(4 + size) + b"\x89\x80\0\0\0\0")
        answered[size] = user.recv(2) == b"\x8a\x00"
    except TimeoutError:
        answered[size] = False


with Cluster() as c:
    c.deploy("app", module)
    c.cli("start", "app", "--name", "p")
    url = urlparse(c.url("p"))
    users = {}
    for size in (3_000_000, 90_000_000):
        users[size] = socket.create_connection((url.hostname, url.port), timeout=10)
        users[size].sendall(
            f"GET {url.path}/socket HTTP/1.1\r\nHost: x\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n\r\n".encode()
        )
        read_head(users[size])
    executors = [node["name"] for node in c.nodes("executor")]
    for name in executors:
        c.pause(name)
    for thread in [background(send_and_ping, user, size) for size, user in users.items()]:
        thread.join()
    for name in executors:
        c.resume(name)
if not all(answered.values()):
    broken(f"whether the ping after so many bytes was answered within 10 s: {answered}")
held("both pings were answered")
