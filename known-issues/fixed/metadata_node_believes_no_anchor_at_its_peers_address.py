"""SECURITY.md: whoever dials checks a certificate's name and role, and an anchor's key opens no store.

Steps: two metadata nodes are killed. Somebody listens on the election port of one, and shows the
certificate of an anchor on another machine, or on the same. The third node used to greet that listener
as its peer. It must still greet one that has the dead node's own certificate.

Takes about 20 s.
"""

import contextlib
import socket
import ssl

from support.cluster import Cluster
from support.verdict import broken, held, unsure
from support.waiting import until

# ZooKeeper says who is calling before anything is checked. This is what follows, in ClusterCheck.java.
GREETING_BYTES = 9216


def listen(port):
    with contextlib.suppress(OSError):
        return socket.create_server(("127.0.0.1", port))


def next_call(listener, tls):
    """What a caller does after its handshake, or nothing if none got as far as saying who it is."""
    heard = b""
    try:
        caller, _ = listener.accept()
        caller.settimeout(10)
        with tls.wrap_socket(caller, server_side=True) as secure:
            while len(heard) < GREETING_BYTES and (more := secure.recv(GREETING_BYTES)):
                heard += more
    except TimeoutError:
        return None
    except OSError:
        pass
    return heard and ("greets" if len(heard) >= GREETING_BYTES else "hangs up")


def answer(listener, key):
    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    tls.load_cert_chain(key)
    return until(lambda: next_call(listener, tls), 120) or unsure("nobody dialled the election port")


with Cluster("--replicated", "--executors", 1, "--anchors", 1) as cluster:
    certs = f"{cluster.dir}/certs"
    cluster.cli("certs", certs, "--role", "anchor", "elsewhere")
    cluster.cli("certs", certs, "--role", "anchor", "127.0.0.1")
    election_port = cluster.node("metadata-0")["ports"][2]
    # Without a quorum, the last node keeps dialling.
    cluster.kill("metadata-0")
    cluster.kill("metadata-1")
    listener = until(lambda: listen(election_port), 60) or unsure("the election port stayed in use")
    listener.settimeout(1)
    if answer(listener, f"{certs}/elsewhere/node.pem") == "greets":
        broken("a metadata node took an anchor's certificate for another machine as its peer's")
    if answer(listener, f"{certs}/127.0.0.1/node.pem") == "greets":
        broken("a metadata node took an anchor's certificate for its peer's machine as its peer's")
    if answer(listener, f"{certs}/metadata-0/node.pem") != "greets":
        broken("a metadata node refused its peer's own certificate")
held("the anchor's certificate was refused, and the peer's accepted")
