"""The users of one program that computes can make its anchor hold 2 MiB each, up to 8 GiB, under no
budget.

Promise 13: a guest that spins harms no neighbour. docs/programs.md: 128 users may wait to be
accepted, a program has 256 connections, and `--requests-mib` is the only memory that an operator
can set aside on an anchor.

The guest computes without a host call, so it admits nobody and turns nobody away. 600 users each
post 3 MB, and then hang up. The anchor takes 2 MiB from each, the worker 1 MiB, and both keep it
after the users have gone. The anchor's only bound is 4,096 users for each program. This stops at
about 2 GB in all.

Takes about 30 s.
"""

import socket
import time
from urllib.parse import urlparse

import psutil

from support.cluster import Cluster
from support.guests import guest
from support.verdict import broken, held, say
from support.web import raw

USERS = 600
module = guest("http-client")
with Cluster(env={"DRIFTWOOD_REQUESTS_MIB": "64"}) as c:
    c.deploy("app", module, 'memory = "64MiB"')
    c.cli("start", "app", "--name", "p")
    url = urlparse(c.url("p"))
    owner = psutil.Process(c.node(c.inspect("p")["executor"])["pid"])
    anchor = psutil.Process(c.node("anchor-0")["pid"])

    def megabytes(*processes):
        return sum(process.memory_info().rss for process in processes) >> 20

    spinner = raw(url.geturl() + "/spin")
    time.sleep(3)
    before = megabytes(anchor), megabytes(owner, *owner.children(recursive=True))
    for _ in range(USERS):
        with socket.create_connection((url.hostname, url.port), timeout=0.2) as user:
            try:
                user.sendall(
                    f"POST {url.path}/ping HTTP/1.1\r\nContent-Length: 3000000\r\n\r\n".encode()
                    + bytes(3_000_000)
                )
            except OSError:
                pass
    time.sleep(5)
    after = megabytes(anchor), megabytes(owner, *owner.children(recursive=True))
    say(
        f"with all {USERS} users gone: anchor {before[0]} -> {after[0]} MB, executor and worker {before[1]} -> {after[1]} MB"
    )
    say("problems:", c.problems())
# 256 connections of 2 MiB each are what the documented limits allow.
if after[0] - before[0] > 700:
    broken(
        f"one program's departed users hold {after[0] - before[0]} MB of the anchor's memory, 2 MiB for each"
    )
held(f"the anchor grew by {after[0] - before[0]} MB")
