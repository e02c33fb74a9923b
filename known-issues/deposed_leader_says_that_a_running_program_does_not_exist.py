"""A leader that was paused answers from its old state when it wakes.

Promise 21: pausing a node may cost time, but never a right answer.

Steps: pause the leading controller. Once the other leads, start a program. Ask the paused one about
that program, many times over, and wake it.

What shows: "there is no program", in the moment before it finds that it no longer leads.

Takes about 40 s.
"""

import time
from urllib.request import Request as Call

from support.cluster import Cluster
from support.guests import guest
from support.verdict import broken, held, unsure
from support.waiting import until
from support.web import Request

with Cluster("--replicated", "--executors", 1, "--anchors", 1) as c:
    c.deploy("app", guest("ping.c"))
    old = c.status()["leader"]
    c.pause(old)
    if not until(lambda: c.status()["leader"] not in (None, old), 60):
        unsure("the other controller did not take over")
    c.start_program("app", "p")

    headers = {"Authorization": "Bearer " + c.info()["token"]}
    calls = [
        Request(Call(f"http://{c.address(old)}/v1/programs/p", headers=headers)) for _ in range(20)
    ]
    time.sleep(1)
    c.resume(old)
    for call in calls:
        call.join()

if denials := [call.answer for call in calls if call.answer.startswith("HTTP 404")]:
    broken(f"{len(denials)} of {len(calls)} answers about a running program were {denials[0]}")
held("no answer denied the program")
