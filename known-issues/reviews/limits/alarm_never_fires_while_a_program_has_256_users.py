"""An alarm does not fire for as long as its program has 256 connections, however idle, and nothing says so.

Steps: a program sets an alarm for 8 s later. Users then open 256 WebSockets, as many as are allowed, and stay.
Promise: Ea, 42, 65, 20. docs/alarms.md lets an alarm wait only behind 64 others, or for an outage or an upgrade.
Expected: the alarm fires, or `status` says that it cannot.
Got: 40 s after its time it has not fired, and `status` has no problem. It fires when a user leaves.
Cause: runtime/src/host/net/streams/alarm_calls.rs:13 `takes_alarm` needs one of the 256 places, and users may take them all.
--control: 255 users.
"""

import time

import lib
from _common import CONTROL, WebSocket, alarm, build, start, utc

module = build()
with lib.Cluster() as c:
    c.deploy("app", module)
    url = start(c, "app", "p")
    alarm(url, "a", at=utc(8))
    due = time.time() + 8
    time.sleep(1)
    users = [WebSocket(url) for _ in range(255 if CONTROL else 256)]
    users = [user for user in users if "101" in user.status]
    if time.time() > due - 1:
        lib.unsure("the users took too long to connect")
    time.sleep(due + 40 - time.time())
    rings, problems = users[0].say("rings"), c.js("status")["problems"]
    lib.say(f"{len(users)} users, {rings} rings, problems: {problems}")
    if rings == "0":
        users.pop().close()
        time.sleep(2)
        lib.broken(
            f"the alarm was 40 s overdue, with {len(problems)} problems in status; {users[0].say('rings')} rang once a user had left"
        )
    lib.held("it fired") if rings == "1" else lib.unsure(rings)
