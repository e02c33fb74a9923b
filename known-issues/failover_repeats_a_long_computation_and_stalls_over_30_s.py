"""A failover begins a long computation again, so it adds over 30 s to a user's wait.

Promise 8. A guest can be saved only at a host call.

Steps: time a computation of about 45 s that makes no host call. Ask for it again, and kill the
executor when 85% of that time has passed.

What shows: the answer comes over 30 s later than it would have.

Takes about 250 s.
"""

import time

from support.cluster import Cluster
from support.guests import guest
from support.verdict import broken, held, say, unsure
from support.web import Request, is_answer

module = guest("heap.c")
with Cluster("--executors", "2", "--anchors", "1") as c:
    c.deploy("app", module)
    url = c.start_program("app", "p")

    def timed(rounds, meanwhile=lambda: None):
        request = Request(f"{url}/compute/{rounds}")
        meanwhile()
        request.join(200)
        assert is_answer(request.answer)
        return request.took

    rounds = int(45 / timed(1000) * 1000)
    usual = timed(rounds)
    say(f"undisturbed, it takes {usual:.0f} s")
    delay = (
        timed(rounds, lambda: (time.sleep(usual * 0.85), c.kill(c.programs()["p"]["executor"])))
        - usual
    )

if delay > 30:
    broken(f"one failover delayed the answer by {delay:.0f} s")
facts = f"the failover delayed the answer of a {usual:.0f} s computation by {delay:.0f} s"
if usual > 38:
    held(facts)
unsure(facts)
