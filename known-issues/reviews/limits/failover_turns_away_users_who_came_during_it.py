"""Requests that arrive during a failover get a 503 once 128 are waiting, although the program would have served each at once.

Steps: a program gets 200 short requests, 100 a second. Just before them its executor freezes, and is evicted after 3 s.
  Then, with no fault, 200 requests come at once to a long sleeper.
Promise: 8b and the brief ("During failover, a connection may stall for up to 30 seconds but is not reset"), 21, 44.
Expected: all are answered, some of them late. 200 is within the 256 connections that a program may have.
Got: each time 128 are answered, and the rest get a 503 the moment that the program is back.
Cause: the anchor has kept them all, and sends them together. The host admits all that is in its inbox before the guest runs
  (runtime/src/recorder/live.rs `admit_inputs`), so the guest has no chance to accept any before `BACKLOG`
  (runtime/src/host/net/streams/arrivals.rs:12) turns the others away.
--control: the executor does not freeze, and the long sleeper gets 100.
"""

import collections
import concurrent.futures
import socket
import time

import lib
from _common import CONTROL, ask, build, start, urlparse

module = build()
with lib.Cluster(
    env={
        "DRIFTWOOD_EVICT_AFTER_MS": "3000",
        "DRIFTWOOD_SLEEP_AFTER_MS": "5000",
        "DRIFTWOOD_STORE_ONLY_AFTER_MS": "1000",
    }
) as c:
    c.deploy("app", module)
    url = start(c, "app", "p")
    ask(url, "count")
    executor = c.prog("p")["executor"]
    if not CONTROL:
        c.pause(executor)
    with concurrent.futures.ThreadPoolExecutor(200) as pool:
        asked = [time.sleep(0.01) or pool.submit(ask, url, "count") for _ in range(200)]
    c.resume(executor)
    answers = collections.Counter(
        "served" if it.result().isdigit() else it.result()[:110] for it in asked
    )

    lib.until(lambda: c.prog("p")["executor"] is None, 60) or lib.unsure(
        "the program was not put away"
    )
    to = urlparse(url)
    users = [
        socket.create_connection((to.hostname, to.port), 40) for _ in range(100 if CONTROL else 200)
    ]
    for user in users:
        user.sendall(f"GET {to.path}/count HTTP/1.1\r\nHost: x\r\n\r\n".encode())
    statuses = collections.Counter(user.recv(100)[9:12].decode() for user in users)
    outcome = f"in a failover: {dict(answers)}; at a wake: {dict(statuses)}"
    lib.held(outcome) if answers["served"] == 200 and set(statuses) == {"200"} else lib.broken(
        outcome
    )
