"""One call of the OpenAI SDK reaches the server three times, under three keys, only because
Driftwood stalled.

Promise 7: an effect has one key, and happens at most once with `retry = "never"`. Promise 8:
Driftwood waits.

Both anchors are down when the program makes its call, so the request cannot leave. The guest's
clock runs on, the SDK's timeout expires, and it closes the connection and tries again, twice. The
server is healthy throughout, and has seen nothing. When an anchor is back, the two requests that
the SDK had given up are sent too, beside the live one.

Pausing two of three journal nodes does the same.

The SDK has its default retries, and a timeout of 8 s to keep this short. With no setting at all, it
takes an outage of 10 minutes.

Takes about 220 s.
"""

import json
import socket
import time

from support.cluster import Cluster
from support.guests import guest
from support.verdict import broken, held, say, unsure
from support.waiting import until
from support.web import header, read_head, serve

OUTAGE_S, TIMEOUT_S = 19, 8
# The call must come after the anchors have been declared dead, or it just fails with one of them.
DELAY_S = 12
keys = []


def model(connection):
    while head := read_head(connection):
        connection.recv(int(header(head, "content-length")), socket.MSG_WAITALL)
        keys.append(header(head, "idempotency-key"))
        body = json.dumps({"choices": [{"message": {"content": "paid"}}]})
        connection.sendall(
            f"HTTP/1.1 200 OK\r\nContent-Type: application/json\r\nContent-Length: {len(body)}\r\n\r\n{body}".encode()
        )


server = f"http://127.0.0.1:{serve(model)}"
module = guest("openai-call")
with Cluster() as c:
    c.deploy("app", module, f'[[egress]]\nto = "{server}"\nretry = "never"')
    settings = [f"OPENAI_BASE_URL={server}", f"DELAY={DELAY_S}", f"TIMEOUT={TIMEOUT_S}"]
    c.cli("start", "app", "--name", "p", *[f"--env={it}" for it in settings])
    if not until(lambda: "ready" in c.cli("logs", "p"), 60):
        unsure("the program did not start")
    c.kill("anchor-0")
    c.kill("anchor-1")
    time.sleep(DELAY_S + OUTAGE_S)
    say(f"after {OUTAGE_S} s without an anchor, the server has seen {len(keys)} requests")
    c.revive("anchor-0")
    if not until(lambda: "result:" in c.cli("logs", "p"), 60):
        unsure("the call did not return")
    time.sleep(3)
    say("the program says:", c.cli("logs", "p").splitlines()[-1], "| the server saw:", keys)
if len(set(keys)) > 1:
    broken(
        f'one call, with retry = "never", was carried out {len(keys)} times under {len(set(keys))} keys'
    )
held(f"the server saw {len(keys)} request")
