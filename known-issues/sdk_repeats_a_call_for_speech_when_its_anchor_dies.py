"""A call whose answer is chunked and is not JSON is sent again, under a new key, if its anchor dies
before the answer ends.

Promise 7: an effect has one key, and happens at most once with `retry = "never"`.

Steps: the program asks for speech, with the official OpenAI SDK and no settings. The server has
sent the head and one chunk when the anchor is killed.

What shows: such an answer may be a stream, so the guest is given it as it comes. The SDK, which
reads it whole, sees a reset, and repeats the call through the other anchor.

Takes about 200 s.
"""

import socket
import time

from support.cluster import Cluster
from support.guests import guest
from support.verdict import broken, held, say, unsure
from support.waiting import until
from support.web import header, read_head, serve

keys = []


def model(connection):
    head = read_head(connection)
    connection.recv(int(header(head, "content-length")), socket.MSG_WAITALL)
    keys.append(header(head, "idempotency-key"))
    connection.sendall(b"HTTP/1.1 200 OK\r\nContent-Type: audio/mpeg\r\n")
    connection.sendall(b"Transfer-Encoding: chunked\r\n\r\n5\r\nsound\r\n")
    time.sleep(60 if len(keys) == 1 else 0)
    connection.sendall(b"0\r\n\r\n")


server = f"http://127.0.0.1:{serve(model)}"
module = guest("openai-call")
with Cluster() as c:
    c.deploy("app", module, f'[[egress]]\nto = "{server}"\nretry = "never"')
    c.cli("start", "app", "--name", "p", "--env", f"OPENAI_BASE_URL={server}", "--env", "SPEECH=1")
    if not until(lambda: keys, 60):
        unsure("the program made no call")
    time.sleep(1)
    anchor = next(node["name"] for node in c.json("nodes") if node.get("connections"))
    c.kill(anchor)
    if not until(lambda: "result:" in c.cli("logs", "p"), 60):
        unsure("the call did not return")
    say(
        f"killed {anchor}; the program says:",
        c.cli("logs", "p").splitlines()[-1],
        "| the server saw:",
        keys,
    )
if len(set(keys)) > 1:
    broken(
        'one call, with retry = "never", was answered and then carried out again under another key'
    )
held("the server saw one key")
