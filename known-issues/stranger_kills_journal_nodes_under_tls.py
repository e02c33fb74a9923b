"""A caller with no certificate kills the journal nodes of a cluster that uses TLS, in seconds.

Promise 14: a bad frame crashes no node. docs/deploy.md: "Every other port takes nobody but the
cluster's own machines". SECURITY.md admits that BookKeeper puts no bound on unauthenticated
connections, but not that it dies of them.

Steps: `up --replicated --tls`. On each of up to 800 plain connections to a journal node, send all
but the last byte of a frame of up to 5 MB.

What shows: BookKeeper gathers whole frames before it asks who is calling, runs out of direct
memory, and exits.

Takes about 210 s.
"""

import socket
import struct

import psutil

from support.cluster import Cluster
from support.guests import guest
from support.verdict import broken, held, say
from support.waiting import until
from support.web import get


def is_dead(node):
    try:
        return psutil.Process(node["pid"]).status() == "zombie"
    except psutil.NoSuchProcess:
        return True


def flood(node):
    """Ever smaller frames take up what room the larger ones leave. The node dies when its own work
    next needs a buffer."""
    callers = []
    for size in [5_000_000] * 200 + [1_000_000] * 200 + [100_000] * 400:
        try:
            callers.append(socket.create_connection(("127.0.0.1", node["ports"][0]), 5))
            callers[-1].sendall(struct.pack(">I", size) + bytes(size - 1))
        except ConnectionRefusedError:
            break
        except OSError:
            pass
    dead = bool(
        until(lambda: is_dead(node) or not get(f"{url}/ping?{'x' * 60_000}", timeout=0.5), 8)
    )
    say(
        f"{node['name']}, after {len(callers)} connections:",
        c.log(node["name"]).splitlines()[-1][:120] if dead else "runs",
    )
    return dead


with Cluster("--replicated", "--tls", "--executors", 2, "--anchors", 1) as c:
    c.deploy("app", guest("ping.c"))
    c.cli("start", "app", "--name", "p")
    url = c.url("p")
    killed = [node["name"] for node in c.nodes("journal") if flood(node)]
    answer = get(f"{url}/ping", timeout=15)

if killed:
    broken(f"a caller without a certificate killed {killed}; a user then got {answer[:60]!r}")
held("every journal node outlived the flood")
