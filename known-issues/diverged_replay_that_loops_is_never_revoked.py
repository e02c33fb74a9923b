"""A replay that diverges into an endless loop is never revoked. Its user waits for ever.

Promise 4: a replay that goes wrong is stopped. journal/no-verdict-by-the-clock.md says why a
timeout is no answer.

Steps: the guest has a command that spins while a word of its memory is unchanged. Flip a bit of
that word in the live worker, as faulty memory would, so that the command returns at once. Kill the
worker before its next capture.

What shows: after 60 s the program is still `recovering`, and neither `diverged` nor reported as
revoked, although the recording of the whole chunk took under a millisecond.

Takes about 70 s.
"""

import os

from support.cluster import Cluster
from support.guests import guest
from support.machine import need_root
from support.verdict import broken, held, unsure
from support.web import Request, get, is_answer

WORD = (0x1122334455667788).to_bytes(8, "little")


def flip(worker):
    """The guest's memory is the writable start of the only reservation of 4 GiB."""
    ranges = [
        [int(it, 16) for it in line.split()[0].split("-")] + [line.split()[1]]
        for line in open(f"/proc/{worker.pid}/maps")
    ]
    end = next(start for start, end, rights in ranges if rights == "---p" and end - start > 3 << 30)
    with open(f"/proc/{worker.pid}/mem", "r+b", buffering=0) as memory:
        for start, stop, rights in ranges:
            if (
                rights == "rw-p"
                and end - (64 << 20) < start < end
                and (at := os.pread(memory.fileno(), stop - start, start).find(WORD)) >= 0
            ):
                return os.pwrite(memory.fileno(), b"\x89", start + at)
    unsure("the word was not found")


need_root("to write to a worker's memory")
module = guest("heap.c")
with Cluster("--executors", "1", "--anchors", "1") as c:
    c.deploy("app", module)
    url = c.start_program("app", "p")
    get(url + "/ping")
    (worker,) = c.workers("executor-0")
    flip(worker)
    assert is_answer(get(url + "/await", timeout=5))
    worker.kill()
    request = Request(url + "/ping")
    request.join(60)
    answer = request.answer
    state = c.programs()["p"]["state"]
    said = c.problems()

if answer is None:
    broken(f"after 60 s the user still waits, and p is {state}; problems: {said}")
facts = f"p is {state}, and its user got {answer!r}"
if is_answer(answer):
    unsure(facts)
held(facts)
