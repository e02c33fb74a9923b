"""With TLS, one program that starts many children with long tasks stalls every other app's children and tickets at its anchor.

Steps: `up --tls`. A program starts and deletes children, 200 at a time, each with 60 KB in `env`. All that is within its limits.
  A program of another app, whose user is at the same anchor, asks for a ticket and starts a child every few seconds.
Promise: 13b (a guest that floods harms no neighbour), 37.
Expected: the neighbour waits for a moment at most. The anchor's memory stays within its pools.
Got: its waits grow without bound, past 30 s, and so does the anchor's memory. `status` says nothing of it.
Cause: an anchor sends each unanswered request again, whole, every 500 ms or sooner (anchor/src/egress/children.rs:211-217), into one
  unbounded queue for all programs. The leader reads 10 MB a second from an anchor's key (controller/src/leader_term/quota.rs:27). Once
  the repeats alone exceed that, the longer the queue, the more repeats there are.
--control: the children get 60 bytes.
"""

import json
import os
import threading
import time

import lib
import psutil
from _common import CONTROL, build, do, many, start

module = build()
with lib.Cluster("--tls") as c:
    c.deploy("busy", module, '[[egress]]\nto = "http://busy.app.driftwood"')
    c.deploy(
        "other", module, '[ingress]\ntickets = true\n[[egress]]\nto = "http://other.app.driftwood"'
    )
    busy, other = start(c, "busy", "p"), start(c, "other", "neighbour")
    anchor = psutil.Process(c.node("anchor-0")["pid"])
    task = json.dumps({"env": {"TASK": "x" * (60 if CONTROL else 60_000)}})
    threading.Thread(
        target=many,
        args=(busy, "PUT,DELETE", "http://busy.app.driftwood/c@", 10**6, task),
        kwargs=dict(at_once=200),
        daemon=True,
    ).start()
    worst, end = 0, time.time() + 130
    while time.time() < end and worst <= 30:
        time.sleep(3)
        began = time.time()
        ticket = do(other, "POST", "http://self.driftwood/tickets", '{"ttl": "1h"}', timeout=45)
        between = time.time()
        child = do(other, "PUT", f"http://other.app.driftwood/c{int(began)}", timeout=45)
        worst = max(worst, between - began, time.time() - between)
        lib.say(
            f"ticket {ticket[:6]} {between - began:.1f} s, child {child[:6]} {time.time() - between:.1f} s, anchor {anchor.memory_info().rss >> 20} MiB, load {os.getloadavg()[0]:.0f}"
        )
    lib.say(c.js("status")["problems"])
    outcome = f"the other app's longest wait was {worst:.1f} s, and the anchor has {anchor.memory_info().rss >> 20} MiB"
    lib.broken(outcome) if worst > 30 else lib.held(outcome)
