"""Whole answers that end in an error or never, and cut ones that end cleanly. No faults in Driftwood. Usage: answers.py [CASE...] [--control]
--control leaves each case's trigger out (chunks in place of a close; a final empty line; a short silence). Put the binary under test first in PATH."""

import http.server
import json
import os
import sys
import threading
import time
import uuid

sys.path.insert(0, os.path.dirname(os.path.dirname(os.path.abspath(__file__))))
import lib

CONTROL = "--control" in sys.argv
lib.NAME += str(os.getpid())
ALL = "get405 get204 get500 get409 gethangup empty fresh cutonce noblank donebare slowrest".split()
CASES = [a for a in sys.argv[1:] if a[0] != "-"] or ALL
asked = {k: 0 for k in CASES}


def ev(ns):
    return b"".join(f"id: {n}\ndata: event {n} of 6\n\n".encode() for n in ns)


def oa(ns):
    return b"".join(
        b"data: %s\n\n"
        % json.dumps(
            {
                "type": "response." + {1: "created", 6: "completed"}.get(n, "delta"),
                "sequence_number": n,
                "response": {"id": "r"},
                "t": f"{n} of 6",
            }
        ).encode()
        for n in ns
    )


class M(http.server.BaseHTTPRequestHandler):
    def log_message(s, *_):
        pass

    def head(s, chunked):
        s.ch = chunked
        s.wfile.write(
            b"HTTP/1.1 200 OK\r\nConnection: close\r\nContent-Type: text/event-stream\r\n"
            + b"Transfer-Encoding: chunked\r\n" * chunked
            + b"\r\n"
        )

    def put(s, b):
        b and s.wfile.write(b"%x\r\n%s\r\n" % (len(b), b) if s.ch else b)

    def end(s):
        s.ch and s.wfile.write(b"0\r\n\r\n")

    def do_GET(s):
        try:
            s.go()
        except OSError:
            pass

    do_POST = do_GET

    def go(s):
        s.rfile.read(int(s.headers["content-length"] or 0))
        k, last = s.path.split("/")[1], s.headers["last-event-id"]
        asked[k] += 1
        if k == "thinks":  # Cut once; then the model thinks for 260 s, with keepalives.
            s.head(True)
            if s.command == "POST":
                M.at = time.time() + (20 if CONTROL else 260)
                return s.put(oa([1, 2, 3]))
            while time.time() < M.at:
                s.put(b'data: {"type":"keepalive"}\n\n'), time.sleep(2)
            return s.put(oa([4, 5, 6])), s.end()
        if (
            k == "fresh"
        ):  # It resumes running answers, and forgets finished ones. An unknown id gets a new answer.
            s.head(CONTROL)
            if asked[k] <= 30:
                s.put(
                    b"".join(
                        f"id: {uuid.uuid4()}\ndata: event {n} of 6\n\n".encode()
                        for n in range(1, 7)
                    )
                )
            return s.end()
        rest = range(int(last or 0) + 1, 7)
        if k in ("noblank", "donebare"):
            s.head(True)
            s.put(
                (ev(rest)[:-1] if k == "noblank" else ev(rest) + b"data: [DONE]")
                + b"\n\n" * CONTROL
            )
            return s.end()
        if k in ("cutonce", "slowrest"):
            s.head(False)
            if not last:
                return s.put(ev([1, 2, 3]))
            for _ in range((2 if CONTROL else 7) * (k == "slowrest" and last == "3")):
                s.put(b": working\n\n"), time.sleep(1)
            return s.put(ev(rest))
        if last and k == "gethangup":
            return
        if last and k.startswith("get"):
            return s.wfile.write(
                f"HTTP/1.1 {k[3:]} X\r\nConnection: close\r\nContent-Length: 0\r\n\r\n".encode()
            )
        s.head(CONTROL), s.put(ev(rest)), s.end()


wrong = []
with lib.Cluster(name=lib.NAME) as c:
    a, b = servers = [http.server.ThreadingHTTPServer(("127.0.0.1", 0), M) for _ in "ab"]
    [threading.Thread(target=it.serve_forever, daemon=True).start() for it in servers]
    c.deploy(
        "app",
        os.path.join(
            os.path.dirname(os.path.dirname(os.path.abspath(__file__))), "clients/_guest/guest.wasm"
        ),
        "".join(
            f'[[egress]]\nto = "http://127.0.0.1:{s.server_port}"\nresume = "{d}"\n'
            for s, d in [(a, "last-event-id"), (b, "openai-responses")]
        ),
    )

    def one(k):
        try:
            c.dw("start", "app", "--name", k)
            t = time.time()
            got = lib.get(
                f"{c.url(k)}/ask?url=http://127.0.0.1:{(b if k == 'thinks' else a).server_port}/{k}/responses",
                timeout=280 if k == "thinks" else 30,
            )
            ending, n = (c.dw("logs", k).splitlines() or ["?"])[-1], got.count(" of 6")
            lib.say(
                k,
                n,
                "events;",
                asked[k],
                f"requests; {time.time() - t:.1f} s;",
                repr(got[-20:]),
                ending,
            )
            if n != 6 or not ending.endswith("<nil>"):
                wrong.append(k)
        except Exception as e:
            lib.say(k, e), wrong.append(None)

    ts = [threading.Thread(target=one, args=(k,)) for k in CASES]
    [t.start() for t in ts]
    [t.join() for t in ts]
None in wrong and lib.unsure("the script failed")
lib.broken(f"not six events and a clean end: {wrong}") if wrong else lib.held("all whole")
