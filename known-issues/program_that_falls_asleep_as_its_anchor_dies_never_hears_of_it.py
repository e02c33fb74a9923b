"""A program that falls asleep just as its anchor dies is never told, and waits for its tool call
for ever.

Promises 7 (an effect is sent again until it is answered) and 9 (the guest learns of an anchor's
death). The news goes to the worker, which is killed for sleep before it has made a record, and
`fall_asleep` does not look again.

Steps: 200 programs each call a tool that takes its time, through anchor-0. Each gets a second user
through anchor-1, and they come to fall asleep within the same second. Kill anchor-0 in the middle
of that second. Up to three rounds.

What shows: most programs send their call again through anchor-1. A few sleep on, with a stream at
the dead anchor, and have not sent it after 35 s.

Takes about 130 s.
"""

import socket
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from support.cluster import Cluster
from support.guests import guest
from support.verdict import broken, held
from support.waiting import until
from support.web import get, raw

PROGRAMS, SLEEP_AFTER, SPREAD = 200, 6, 0.6
tool = socket.create_server(("127.0.0.1", 0), backlog=1024)
calls = []
kept = []
address = "127.0.0.1:%d" % tool.getsockname()[1]


def serve():
    while True:
        kept.append(tool.accept()[0])
        calls.append(int((kept[-1].recv(4096).split() or [0, b"/-1"])[1][1:]))


def one_round(module):
    with Cluster(
        "--executors", "1", env={"DRIFTWOOD_SLEEP_AFTER_MS": str(SLEEP_AFTER * 1000)}
    ) as c:
        c.deploy("app", module, f'[[egress]]\nto = "http://{address}"')
        with ThreadPoolExecutor(8) as pool:
            urls = list(pool.map(lambda i: c.start_program("app", f"p{i}"), range(PROGRAMS)))
            list(pool.map(get, (url + "/ping" for url in urls)))
        calls.clear()
        kept.extend(raw(f"{url}/tool/{address}/{i}") for i, url in enumerate(urls))
        assert until(lambda: len(calls) == PROGRAMS, 10, step=0.01)
        for program in c.programs().values():
            kept.append(raw(program["urls"]["anchor-1"] + "ping"))
            time.sleep(SPREAD / PROGRAMS)
        anchor = c.process("anchor-0")
        assert until(
            lambda: sum(it["state"] == "sleeping" for it in c.programs().values()) > PROGRAMS / 5,
            30,
            step=0.02,
        )
        anchor.kill()

        def waiting():
            return [f"p{i}" for i in range(PROGRAMS) if calls.count(i) < 2]

        until(lambda: not waiting(), 35)
        return {name: c.inspect(name)["state"] for name in waiting()}


threading.Thread(target=serve, daemon=True).start()
module = guest("heap.c")
for _ in range(3):
    if stuck := one_round(module):
        broken(
            f"35 s after the anchor died, {len(stuck)} of {PROGRAMS} programs have not sent their call again: {stuck}"
        )
    while kept:
        kept.pop().close()
held("every program sent its call again")
