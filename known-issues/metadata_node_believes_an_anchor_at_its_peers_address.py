"""A metadata node does not check the name in the certificate of a peer that it dials.

SECURITY.md means an anchor's key to open no store.

Steps: two metadata nodes are killed. Somebody listens on the election port of one, and shows the
certificate of an anchor on another machine.

What shows: the third node finishes the handshake, and greets the listener as its peer.

Takes about 20 s.
"""

import contextlib
import socket
import ssl
import time

from support.cluster import Cluster
from support.verdict import broken, held, unsure
from support.waiting import until


def listen(port):
    with contextlib.suppress(OSError):
        return socket.create_server(("127.0.0.1", port))


def greetings(listener, tls):
    """What each caller says first. One that refuses the certificate says nothing."""
    deadline = time.monotonic() + 30
    listener.settimeout(1)
    while time.monotonic() < deadline:
        try:
            caller, _ = listener.accept()
        except TimeoutError:
            continue
        caller.settimeout(5)
        try:
            with tls.wrap_socket(caller, server_side=True) as secure:
                yield secure.recv(64)
        except OSError:
            yield b""


with Cluster("--replicated", "--executors", 1, "--anchors", 1) as cluster:
    certs = f"{cluster.dir}/certs"
    cluster.cli("certs", certs, "--role", "anchor", "elsewhere")
    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    tls.load_cert_chain(f"{certs}/elsewhere/node.pem")
    election_port = cluster.node("metadata-0")["ports"][2]
    # Without a quorum, the last node keeps dialling.
    cluster.kill("metadata-0")
    cluster.kill("metadata-1")
    listener = until(lambda: listen(election_port), 10)
    if not listener:
        unsure("the election port stayed in use")
    was_dialled = False
    for greeting in greetings(listener, tls):
        if greeting:
            broken("a metadata node took an anchor's certificate for another machine as its peer's")
        was_dialled = True
if not was_dialled:
    unsure("nobody dialled the election port")
held("the certificate was refused")
