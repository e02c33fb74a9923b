"""Replacing an anchor in place, while the login provider is down, locks every JWT user out of that anchor.

Steps: a user comes in with a JWT. The provider goes down, and the user still gets in. `up --replace anchor-0` is run, as
for a new binary or certificate.
Promise: 54 and 18. docs/names.md: "While the provider is down, the last keys stay in use for a day."
Expected: 200. Got: 503 until the provider is back. A client that resumes cannot take its connection up either.
Cause: `KeySets` (anchor/src/door/jwks.rs) is only in memory, and is not part of the hand-over (handover/format.rs).
--control: the anchor is not replaced.
"""

import json

import _jwt
import lib
from _common import CONTROL, build, call, server

key, is_down = _jwt.Key("k"), False
jwks = server(
    lambda _: "<h1>Down for maintenance</h1>" if is_down else json.dumps({"keys": [key.jwk]})
)
with lib.Cluster(env={"DRIFTWOOD_JWKS_HOSTS": "127.0.0.1"}) as c:
    c.deploy("chat", build(), _jwt.ingress(jwks))

    def ask():
        return call(
            f"http://127.0.0.1:{c.node('anchor-0')['ports'][0]}/apps/chat/a/inc?ticket={key.sign(name='a')}"
        )

    assert ask()[0] == 200
    is_down = True
    assert ask()[0] == 200
    CONTROL or c.dw("up", "--detach", "--replace", "anchor-0")
    if not lib.until(lambda: ask()[0] == 200, 10, 1):
        lib.broken(f"a good JWT gets {ask()}")
    lib.held("the user still gets in")
