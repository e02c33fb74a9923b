"""Whoever has an anchor's key, and nothing else, keeps every controller from leading, and so stops
all failovers and commands.

SECURITY.md: "Only an anchor's key is contained": it may "be sent the secrets, and carry users' and
programs' bytes". Promises 14 (a bad frame gets an error, and harms nothing) and 8 (a failover
within 30 s).

Steps: `up --tls`. With anchor-0's certificate, a caller greets each leader as an anchor whose name
has 2 MB. Then an executor is killed.

What shows: the leader takes the greeting unchecked into a record, which the metadata store refuses,
and so gives up leading, each time. The dead executor's program is not failed over for as long as
that goes on.

Takes about 160 s.
"""

import socket
import ssl
import threading
import time

from support.cluster import Cluster
from support.guests import guest
from support.verdict import broken, held, say
from support.web import get
from support.wire import VITALS, join_as_anchor

is_over = threading.Event()


def greet(port, tls):
    for _ in range(3_000):
        try:
            with tls.wrap_socket(
                socket.create_connection(("127.0.0.1", port), 2), server_hostname="localhost"
            ) as connection:
                join_as_anchor(connection, "x" * 2_000_000)
                while connection.recv(1 << 16) and not is_over.wait(0.05):
                    connection.sendall(VITALS)
        except OSError:
            pass
        if is_over.wait(0.02):
            return


with Cluster("--tls") as c:
    c.deploy("app", guest("ping.c"))
    owner = c.json("start", "app", "--name", "p")["executor"]
    url = c.url("p")
    tls = ssl.create_default_context(cafile=f"{c.dir}/certs/anchor-0/ca.pem")
    tls.verify_flags = 0
    tls.load_cert_chain(f"{c.dir}/certs/anchor-0/node.pem")
    threading.Thread(
        target=greet, args=(c.node("controller-0")["ports"][1], tls), daemon=True
    ).start()
    time.sleep(3)

    c.kill(owner)
    began = time.time()
    answer = get(f"{url}/ping", timeout=40)
    stall = time.time() - began
    say(
        f"after {stall:.0f} s the user has {answer[:80]!r}; status:",
        c.cli("status", check=False, timeout=20)[:200],
    )
    is_over.set()
    say(
        *[line[:220] for line in c.log("controller-0").splitlines() if "no longer leading" in line][
            :1
        ]
    )

if answer != "pong" or stall > 30:
    broken(f"an anchor's key kept a program from being failed over for {stall:.0f} s")
held(f"the program was failed over in {stall:.1f} s")
