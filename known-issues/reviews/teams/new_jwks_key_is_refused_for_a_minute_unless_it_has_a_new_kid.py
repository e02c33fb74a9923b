"""After a provider replaces its key, good JWTs get a 401 for a minute, if the key has no `kid` or keeps its `kid`.

Steps: the `jwks` has one key with no `kid`, which RFC 7517 allows. A user comes in. The provider replaces the key. No fault.
Promise: 54. docs/names.md: "So a new key works at once".
Expected: a token that is signed with the new key works within a few seconds. Got: 401 "no valid signature" for 60 s.
Cause: anchor/src/door/jwks.rs, `find`, fetches again only when no key *could* fit. A signature that fails with each
(door/jwt.rs, `verify`) causes no fetch.
--control: each key has a `kid` of its own.
"""

import json
import time

import _jwt
import lib
from _common import CONTROL, build, call, server

key = _jwt.Key("old" if CONTROL else None)
jwks = server(lambda _: json.dumps({"keys": [key.jwk]}))
with lib.Cluster(env={"DRIFTWOOD_JWKS_HOSTS": "127.0.0.1"}) as c:
    c.deploy("chat", build(), _jwt.ingress(jwks))

    def ask():
        return call(
            f"http://127.0.0.1:{c.node('anchor-0')['ports'][0]}/apps/chat/a/inc?ticket={key.sign(name='a')}"
        )

    assert ask()[0] == 200
    key, changed = _jwt.Key("new" if CONTROL else None), time.time()
    lib.say(ask())
    lib.until(lambda: ask()[0] == 200, 90, 1)
    took = time.time() - changed
    (lib.broken if took > 10 else lib.held)(f"the new key worked after {took:.0f} s")
