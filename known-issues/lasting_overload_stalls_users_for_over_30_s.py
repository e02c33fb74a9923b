"""Users wait for over 30 s, with no error, if requests keep coming faster than their one program can answer them.

Promise 8: a stall ends within 30 s.

Each request takes about a second of CPU time. Two more are sent for each that is answered, which is twice
the capacity on any machine. All join the turn that is under way, which is never refused, and so the queue only grows.

Takes about 90 s.
"""

import time

from support.cluster import Cluster
from support.guests import guest
from support.verdict import broken, held, unsure
from support.web import Request, get, is_answer

module = guest("heap.c")
with Cluster("--executors", 1) as c:
    c.deploy("heap", module)
    url = c.start_program("heap", "p")
    get(f"{url}/grow/1/100")
    work = f"{url}/mutate/300000"
    alone = Request(work)
    alone.join()
    if not is_answer(alone.answer) or alone.took > 15:
        unsure(f"one request alone took {alone.took:.0f} s, and got {alone.answer}")
    waiting, longest, end = [Request(work)], 0, time.time() + 200
    while waiting and longest <= 30 and time.time() < end:
        request = waiting.pop(0)
        request.join()
        longest = max(longest, request.took)
        if is_answer(request.answer):
            waiting += [Request(work), Request(work)]
if longest > 30:
    broken(f"a request that takes {alone.took:.1f} s alone waited {longest:.0f} s")
held(f"the longest wait was {longest:.0f} s")
