"""An executor that cannot start another thread panics, and takes all its programs with it.

Promise 14 and guarantee 13 (a machine's fault is no crash). Each awake program is now a process,
with more threads while it is captured, so an executor can reach a container's pids limit or
systemd's TasksMax, which deploy/driftwood@.service leaves at its default.

Steps: run one idle program. Lower the executor's limit on tasks to what it has, for up to 45 s.

What shows: "OS can't spawn worker thread". Mostly the executor exits within 20 s; at times only a
task dies.

Takes about 70 s.
"""

import psutil

from support.cluster import Unprivileged
from support.guests import guest
from support.machine import need_tools
from support.verdict import broken, held
from support.waiting import until
from support.web import get, is_answer

need_tools("prlimit")
module = guest("heap.c")
with Unprivileged("--executors", "2", "--anchors", "1") as c:
    c.deploy("app", module)
    assert is_answer(get(c.start_program("app", "p") + "/grow/4/50"))
    name = c.programs()["p"]["executor"]
    executor = c.process(name)
    c.limit_tasks([executor], 1)
    has_died = until(
        lambda: not executor.is_running() or executor.status() == psutil.STATUS_ZOMBIE, 45
    )
    lines = c.log(name).splitlines()

panics = [lines[i + 1] for i, line in enumerate(lines[:-1]) if "panicked" in line]
if has_died or panics:
    broken(f"{name} {'exited' if has_died else 'lives'} after {len(panics)} panics: {panics[-1:]}")
held("the executor lives")
