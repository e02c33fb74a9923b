"""Ordinary rescues that are refused. Three notes are answered; seconds later a timer's job fails. No faults.
stream: the job reads an answer of 400 pieces (2 s of a model), which is bad. --control: 100 pieces.
"""

import http.server
import threading
import time

from _kit import CONTROL, await_failure, bot, cluster, env, fork, lib, notes, rule, start, state_of


class M(http.server.BaseHTTPRequestHandler):
    def log_message(s, *_):
        pass

    def do_POST(s):
        s.wfile.write(
            b"HTTP/1.1 200 OK\r\nContent-Type: text/event-stream\r\nTransfer-Encoding: chunked\r\n\r\n"
        )
        for _ in range(100 if CONTROL else 400):
            s.wfile.write(b"9\r\ndata: x\n\n\r\n"), time.sleep(0.02)
        s.wfile.write(b"0\r\n\r\n")


m = http.server.ThreadingHTTPServer(("127.0.0.1", 0), M)
threading.Thread(target=m.serve_forever, daemon=True).start()
api, module = f"http://127.0.0.1:{m.server_port}", bot()
with cluster() as c:
    c.deploy("app", module, env(JOB=api, JOB_AFTER_MS=5000, JOB_CALLS=1) + rule(api))
    url = start(c, "app", "p")
    lib.say([lib.get(f"{url}/note?n{i}") for i in range(3)])
    await_failure(c, "p")
    lib.say(fork(c, "p", "rescue"))
    state_of(c, "rescue") or lib.broken("the rescue is refused")
    got = notes(c, "rescue")
    (lib.held if len(got) == 3 else lib.broken)(f"the rescue has {got}")
