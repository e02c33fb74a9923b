"""A zygote that is paused as it starts stalls its programs for ever.

Promise 8: a failover stalls a connection for at most 30 s. Pausing a process may cost time, but
others are there to take over.

Steps: start one program. Its standby's zygote is killed, and the one that replaces it is paused
(SIGSTOP) before it has loaded the module. Then the program's executor is killed. A third executor
is healthy and idle throughout.

What shows: `Zygote::spawn` waits for the zygote's first answer with no limit and no watchdog,
unlike every later exchange. The program is given to that executor and stays `recovering`, and
nothing moves it to the third.

Takes about 20 s.
"""

import glob
import os
import signal

from support.cluster import Cluster
from support.guests import guest
from support.verdict import broken, held, say, unsure
from support.waiting import until
from support.web import Request, get


def zygotes(executor):
    """Quicker than psutil, since a zygote loads in milliseconds."""
    found = set()
    try:
        for path in glob.glob(f"/proc/{executor}/task/*/children"):
            found |= {
                int(pid)
                for pid in open(path).read().split()
                if b"worker" in open(f"/proc/{pid}/cmdline", "rb").read()
            }
    except OSError:
        pass
    return found


def attempt():
    """The pause is a race, which is lost if the zygote has already answered."""
    with Cluster("--executors", 3) as c:
        c.deploy("app", guest("counter"))
        url = c.start_program("app", "p")
        standby = until(lambda: c.inspect("p")["standby"], 30)
        get(f"{url}/inc")
        executor = c.node(standby)["pid"]
        old = until(lambda: zygotes(executor), 30) or unsure("the standby has no zygote")
        os.kill(min(old), signal.SIGKILL)
        new = until(lambda: zygotes(executor) - old, 30, step=0) or unsure("no new zygote appeared")
        os.kill(min(new), signal.SIGSTOP)

        c.kill(c.inspect("p")["executor"])
        request = Request(f"{url}/inc", timeout=40)
        request.join()
        program = c.inspect("p")
        say(f"{request.answer!r} after {request.took:.1f} s;", c.problems())
        if request.took > 30:
            broken(f"after 30 s the program is {program['state']} on {program['executor']}")


for _ in range(3):
    attempt()
held("the program answered in time, three times")
