"""An anchor that is cut off from the cluster says that it is healthy.

Promises 8 and 9: a stall lasts at most 30 s, rack loss included, and the users of an anchor that
has died get an error.

Steps: one anchor is cut off from the controllers and executors for 60 s, as when its rack loses the
private network. Its users still reach it.

What shows: after 20 s the cluster declares it dead, and tells the programs that these users are
gone. The anchor tells its users nothing for as long as the cut lasts. It answers their pings, so a
client's heartbeat does not help, and its /healthz says 200, so a load balancer goes on sending it
users. When the network heals, they are all reset after all.

An anchor cannot tell this from an outage of everything else, which its connections must outlive
(promise 8). So it may keep the users that it has, but must not attract more.

Takes about 120 s.
"""

import time

from support.hosts import Hosts, prepare_network
from support.users import Users
from support.verdict import broken, held, say, unsure
from support.web import get

prepare_network()
with Hosts(replicated=False) as hosts, Users(hosts) as users:
    user = next(user for user in users.all if user.anchor == "a0")
    hosts.cut("a0", "c e")
    time.sleep(45)
    was_told = bool(users.resets)
    health = get("http://a0:9100/healthz", timeout=3).strip()
    pong_age = time.time() - user.pong_at
    say(
        f"after 45 s: told of an error: {was_told}; last pong {pong_age:.1f} s ago; /healthz: {health}; status: {hosts.problems()}"
    )
    time.sleep(15)
    hosts.heal()
    time.sleep(8)
    say(f"{len(users.resets)} users were reset, and the longest wait was {users.worst()} s")
if health == "ok":
    broken("/healthz said ok after 45 s without any executor or controller")
if health.startswith("HTTP 503"):
    held("/healthz did not say ok")
unsure(f"/healthz: {health}")
