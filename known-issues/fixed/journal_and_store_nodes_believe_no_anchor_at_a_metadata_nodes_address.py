"""SECURITY.md: whoever dials checks a certificate's name and role.

Steps: the metadata nodes are killed. Somebody listens on the client port of one, and shows the certificate of an
anchor on the same machine. Journal and store nodes used to ask that listener for their sessions. They must still
ask one that has the dead node's own certificate.

Takes about 20 s.
"""

import contextlib
import socket
import ssl

import psutil
from support.cluster import Cluster
from support.verdict import broken, held, unsure
from support.waiting import until


def listen(port):
    with contextlib.suppress(OSError):
        return socket.create_server(("127.0.0.1", port))


def is_bookies(address):
    """Whether the JVM of a journal or store node has dialled from there."""
    pids = [it.pid for it in psutil.net_connections("tcp") if it.laddr and it.laddr.port == address[1] and it.pid]
    return any("driftwood.Main" in psutil.Process(pid).cmdline() for pid in pids)


def next_call(listener, tls):
    """What the next caller does, if that is a bookie."""
    try:
        caller, address = listener.accept()
    except TimeoutError:
        return None
    with caller:
        if not is_bookies(address):
            return None
        caller.settimeout(10)
        try:
            with tls.wrap_socket(caller, server_side=True) as secure:
                return "asks" if secure.recv(1) else None
        except ssl.SSLError as error:
            return "refuses" if "ALERT" in str(error) else None
        except OSError:
            return None


def answer(listener, key):
    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    tls.load_cert_chain(key)
    return until(lambda: next_call(listener, tls), 120) or unsure("no bookie dialled the client port")


with Cluster("--replicated", "--executors", 1, "--anchors", 1) as cluster:
    certs = f"{cluster.dir}/certs"
    cluster.cli("certs", certs, "--role", "anchor", "127.0.0.1")
    client_port = cluster.node("metadata-0")["ports"][0]
    for name in "metadata-0", "metadata-1", "metadata-2":
        cluster.kill(name)
    listener = until(lambda: listen(client_port), 60) or unsure("the client port stayed in use")
    listener.settimeout(1)
    if answer(listener, f"{certs}/127.0.0.1/node.pem") != "refuses":
        broken("a bookie took an anchor's certificate for a metadata node's")
    # A call that began meanwhile may have been given up.
    if not any(answer(listener, f"{certs}/metadata-0/node.pem") == "asks" for _ in range(20)):
        broken("a bookie refused a metadata node's own certificate")
held("the anchor's certificate was refused, and the metadata node's accepted")
