"""A token for one app, with a quota of one program, makes `secret set` and `ticket` fail for every other app.

Steps: a team's token sets about 50 secrets of 5 KiB, such as service accounts' keys. It then makes tickets for a million names
that have no program, as for a mailing with a link for each reader (`--tickets`; about four minutes). No fault.
Promise: 88, 32 and C. docs/teams.md: such a token "sees and touches only those apps". No page gives either limit.
Expected: only that team is refused. Got: nobody can set a secret, nor replace one with a longer value, nor deploy a new
app that names one; and nobody gets a ticket for a new name, until the team's expire, which may take ten years.
Cause: `SECRETS_BYTES_MAX` (controller/src/cluster/secrets.rs) and `RESERVATIONS_MAX` (door/reservations.rs) are for the
whole cluster, and quotas cover neither.
--control: the team sets five secrets, and makes a thousand tickets.
"""

import itertools
import selectors
import socket
import sys

import lib
from _common import CONTROL, api, build, run, token, urlparse

with lib.Cluster("--executors", 1, "--anchors", 1, env={"DRIFTWOOD_LOG": "warn"}) as c:
    for app in "greedy", "other":
        c.deploy(app, build(), '[ingress]\ncreate = "on-first-request"')
    c.dw("quota", "set", "greedy", "--programs", 1)
    greedy, other = (token(c, "deploy", it)["token"] for it in ("greedy", "other"))
    for n in range(5 if CONTROL else 60):
        api(c, "PUT", f"/v1/secrets/KEY{n}", "x" * 5120, token=greedy)
    refusals = {"secret": run(c, "secret", "set", "THEIRS", "x" * 5120, token=other)}

    if "--tickets" in sys.argv:
        to, numbers, waiting = (
            urlparse(c.info()["api"]),
            iter(range(1_000 if CONTROL else 1_001_000)),
            selectors.DefaultSelector(),
        )
        request = f'POST /v1/programs/greedy%%2F%d/tickets HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer {greedy}\r\nContent-Length: 13\r\n\r\n{{"ttl":"30d"}}'.encode()
        for n in itertools.islice(numbers, 400):
            waiting.register(
                caller := socket.create_connection((to.hostname, to.port)), selectors.EVENT_READ
            )
            caller.sendall(request % n)
        while waiting.get_map():
            for (caller, *_), _ in waiting.select():
                if (answer := caller.recv(65536)).endswith(b"}") or not answer:
                    n = next(numbers, None) if answer else None
                    waiting.unregister(caller) if n is None else caller.sendall(request % n)
                    n and n % 200_000 == 0 and lib.say(n, answer[:12])
        refusals["ticket"] = run(c, "ticket", "other/a", "--ttl", "1h", token=other)
    if refused := {what: text for what, (code, text) in refusals.items() if code != 0}:
        lib.broken(f"the other team was refused: {refused}")
    lib.held("the other team is not affected")
