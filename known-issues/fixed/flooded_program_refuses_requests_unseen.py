"""A program that is sent more requests than it can answer refuses the rest, and never runs those.

Promises 8 and G. Two more requests are sent for each that is answered, which is twice the capacity
on any machine. All would join the turn that is under way.

Takes about 40 s.
"""

from support.cluster import Cluster
from support.guests import guest
from support.verdict import broken, held
from support.web import Request, get, is_answer

# With so many in line, the backlog would overflow, and refuse for another reason.
WAITING_MAX = 128

module = guest("heap.c")
with Cluster("--executors", 1) as c:
    c.deploy("heap", module)
    url = c.start_program("heap", "p")
    get(f"{url}/grow/1/100")
    answered, refused, took = 1, 0, 0.0
    while took < 1:
        work = f"{url}/mutate/{25_000 << answered}"
        alone = Request(work)
        alone.join()
        answered, took = answered + 1, alone.took
    waiting = [Request(work) for _ in range(16)]
    while waiting:
        request = waiting.pop(0)
        request.join()
        if is_answer(request.answer):
            answered += 1
            waiting += [] if refused else [Request(work), Request(work)]
        elif "503" in request.answer:
            refused += 1
        else:
            broken(f"a request got {request.answer}")
        if len(waiting) >= WAITING_MAX:
            broken(f"{len(waiting)} requests wait, and none has been refused")
    count = int(get(f"{url}/count").split()[0]) - 1
if count != answered:
    broken(f"{answered} requests were answered, and the program ran {count}")
held(f"{answered} were answered, and {refused} refused")
