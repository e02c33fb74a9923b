"""An expired ticket, which never had a connection, wakes a long sleeper, and keeps its program from `[lifetime] idle` for as long as its holder likes.

Steps: a ticket for 1 s expires. Its program goes to the store. Its holder then sends an `open` with `is_new` false and a fresh secret every 3 s, for 35 s. `idle` is 15 s.

Promises Cb, 53 and 55.
Expected: the program stays in the store, and is removed. Got: each `open` is refused with a 409, but by the program's host: it is woken, and never removed.

Cause: crates/anchor/src/ingress/resuming.rs `connect` skips the expiry on the client's own word (`is_new`), and then looks the program up and opens a stream as for any user.
A long sleeper has no connection to take up.

With --control `is_new` is true, which gets a 401. About 50 s.
"""

import json
import os
import re
import time

from _common import CONTROL, build, lib
from websockets.sync.client import connect

module, seen = build(), []
with lib.Cluster(
    name=lib.NAME, env={"DRIFTWOOD_SLEEP_AFTER_MS": "1000", "DRIFTWOOD_STORE_ONLY_AFTER_MS": "1000"}
) as c:
    c.deploy("app", module, '[ingress]\ncreate = "on-first-request"\n[lifetime]\nidle = "15s"')

    def ticket(ttl):
        return c.js("ticket", "app/a", "--ttl", ttl)["url"]

    lib.get(ticket("1m").replace("ws", "http", 1).replace("/?", "/ping?")) == "pong" or lib.unsure(
        "no program"
    )
    url = re.sub("^http", "ws", ticket("1s"))

    def row():
        return c.dw("ps").splitlines()[-1].split()

    lib.until(lambda: c.prog("app/a")["executor"] is None, 14) or lib.unsure(
        f"it did not go to the store: {row()}"
    )
    lib.say(row())
    for _ in range(12):
        with connect(url, subprotocols=["driftwood.resume.1"], proxy=None) as user:
            user.send(
                json.dumps(
                    {
                        "type": "open",
                        "secret": os.urandom(16).hex(),
                        "attempt": 1,
                        "is_new": CONTROL,
                        "sent": 0,
                        "received": 0,
                    }
                )
            )
            seen.append(json.loads(user.recv(20)).get("status"))
        time.sleep(3)
    last = row()
lib.broken(
    f"36 s after its last use the program is still there: {last}; the ticket got {seen}"
) if "app/a" in last else lib.held(f"it was removed; the ticket got {seen}")
