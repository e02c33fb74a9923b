"""An anchor whose rack has lost the cluster's network answers `/healthz` with 200 for as long as the cut lasts, if an executor shares that rack. It can serve nobody.

Steps: rack 1, which has an anchor, an executor and one node of each store, is cut off from the other racks. Users and the load balancer still reach it. After 50 s,
when the cluster has declared both dead, ask the anchor for `/healthz`, and for a program that the other anchor serves.

Promises 57 and 9b: a balancer must learn that this anchor cannot serve, so that the one URL works again.
Expected: 503. Got: 200 "ok", while a request there hangs. A balancer goes on sending it its share of all users.

Cause: crates/anchor/src/switchboard/links.rs `are_all_missing` asks only whether any link is open. The evicted executor beside it keeps its link, although that
says that it has no leader, and `is_trusted` knows that it may be a zombie.

With --control the executor stays with the rest of the cluster. About 2 minutes.
"""

import os
import sys
import time

from _common import CONTROL, HERE, build, lib

sys.path.insert(0, os.path.join(os.path.dirname(HERE), "partition"))
from _hosts import Hosts

lib.isolate()
module = build()
with Hosts(c=1) as hosts:
    hosts.deploy("app", module)
    hosts.dw("start", "app", "--name", "p")
    sound, cut_off = (
        url.replace("ws", "http", 1) + "ping" for _, url in sorted(hosts.prog("p")["urls"].items())
    )
    lib.get(cut_off) == "pong" or lib.unsure("the program does not answer")
    hosts.cut([name for name in hosts.pick("r1") if name != "e1" or not CONTROL])
    time.sleep(50)
    health, there, elsewhere = (
        lib.get(url, timeout=10).strip() for url in ["http://a1:8000/healthz", cut_off, sound]
    )
    lib.say(
        f"/healthz: {health} | a request there: {there} | at the other anchor: {elsewhere} | {hosts.problems()}"
    )
if elsewhere != "pong":
    lib.unsure("the rest of the cluster does not serve")
lib.broken(
    f"50 s into the cut, /healthz says ok, and a request gets {there}"
) if health == "ok" and there != "pong" else lib.held(f"/healthz says {health}")
