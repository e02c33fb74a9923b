"""A turn whose answer comes through an anchor that goes silent waits for over 30 s for its error.

Promise 8: a stall lasts at most 30 s.

Steps: a user on one anchor begins a turn while a newer one is connected to the other, so the call
leaves through that. Its answer has begun when that anchor is paused.

What shows: the answer cannot be moved, and the anchor is declared dead only after more than 30 s,
so that its own users outlive any shorter stall. The first user waits for all of that.

Takes about 50 s.
"""

import socket
import threading
import time
from urllib.parse import urlparse

from support.cluster import Cluster
from support.guests import guest
from support.verdict import broken, held, unsure
from support.web import raw, read_head, serve

has_begun = threading.Event()


def model(connection):
    read_head(connection)
    connection.sendall(b"HTTP/1.1 200 OK\r\nContent-Type: text/event-stream\r\n\r\ndata: one\n\n")
    has_begun.set()
    time.sleep(120)


server = f"http://127.0.0.1:{serve(model)}"
with Cluster() as c:
    c.deploy("app", guest("http-client"), f'[[egress]]\nto = "{server}"')
    url = urlparse(c.start_program("app", "p"))
    # The program begins the turn once it has the request's one byte of body.
    user = socket.create_connection((url.hostname, url.port), timeout=90)
    head = f"POST {url.path}/post?url={server} HTTP/1.0\r\nContent-Length: 1\r\n\r\n"
    user.sendall(head.encode())
    time.sleep(2)
    newer = raw(c.url("p", 1) + "/socket")
    read_head(newer)
    user.sendall(b"?")
    if not has_begun.wait(30):
        unsure("the program made no call")
    time.sleep(2)
    c.pause("anchor-1")
    began = time.time()
    user.recv(1)
    waited = time.time() - began

if waited > 30:
    broken(f"the user at the other anchor waited for {waited:.0f} s")
held(f"the user waited for {waited:.0f} s")
