"""The JWTs of one `sub` create nearly twice `creates_per_minute` programs in one minute.

Steps: `creates_per_minute = 10`. One user asks for a new name four times a second, for 57 s. No fault.
Promise: 54. docs/names.md: "The tokens of one `sub` create at most 60 programs a minute, unless `creates_per_minute` says otherwise."
Expected: 10. Got: 19.
Cause: controller/src/cluster/door/creators.rs is a bucket that starts full, and refills all the while.
--control: the user asks for only 5 s.
"""

import json
import time

import _jwt
import lib
from _common import CONTROL, build, call, names, server

key = _jwt.Key("k")
jwks = server(lambda _: json.dumps({"keys": [key.jwk]}))
with lib.Cluster(env={"DRIFTWOOD_JWKS_HOSTS": "127.0.0.1"}) as c:
    c.deploy("chat", build(), _jwt.ingress(jwks, "creates_per_minute = 10"))
    anchor, began, n = f"http://127.0.0.1:{c.node('anchor-0')['ports'][0]}", time.time(), 0
    while time.time() < began + (5 if CONTROL else 57):
        n += 1
        call(f"{anchor}/apps/chat/{n}/inc?ticket={key.sign(sub='alice', name=str(n))}")
        time.sleep(0.25)
    count, took = len(names(c)), time.time() - began
    if took >= 60 or not count:
        lib.unsure(f"{count} in {took:.0f} s")
    (lib.broken if count > 10 else lib.held)(
        f"one user created {count} programs in {took:.0f} s, with a limit of 10 a minute"
    )
