"""A leader with too little CPU, while programs start and users arrive. It must evict nobody who is well."""

import asyncio
import itertools
import os
import re
import signal
import subprocess
import sys
import time
from collections import Counter
from pathlib import Path

from .clients import each
from .measurements import Run, spread

# Every executor names its leftovers in this time, and has had time to be evicted for it.
LASTS_S = 30
ARRIVALS_S = 20
# Each takes as much of the leader's core as the leader does.
RIVALS = 3
CALLERS = 500
# Just over the time after which an executor is evicted.
PAUSE_S = 0.37
PAUSE_EVERY_S = 4


def starve_leader(run: Run) -> list[subprocess.Popen[bytes]]:
    core = {max(os.sched_getaffinity(0))}
    rivals = [subprocess.Popen([sys.executable, "-c", "while True: pass"]) for _ in range(RIVALS)]
    threads = Path(f"/proc/{run.cluster.nodes[run.leader].pid}/task").iterdir()
    for thread in [*(int(it.name) for it in threads), *(it.pid for it in rivals)]:
        os.sched_setaffinity(thread, core)
    return rivals


async def time_burst(run: Run) -> None:
    """The first `--paused` executors also stand still for a moment, one after another."""
    began, waits, rivals = time.time(), [], starve_leader(run)
    names, sleepers = (f"new{n}" for n in itertools.count()), list(run.paths)
    paused = run.topology.names("e")[: run.args.paused]

    def goes_on() -> bool:
        return time.time() < began + LASTS_S

    async def keep_calling(_: int) -> None:
        while goes_on():
            await run.api.fetch("programs?limit=100&urls=false")

    async def keep_starting(_: int) -> None:
        while goes_on():
            await run.start(name := next(names))
            waits.append(await run.user(name).visit())

    async def arrive(number: int) -> None:
        await asyncio.sleep(number / len(sleepers) * ARRIVALS_S)
        waits.append(await run.user(sleepers[number]).visit())

    async def pause() -> None:
        for name in paused:
            await asyncio.sleep(PAUSE_EVERY_S)
            os.killpg(run.cluster.nodes[name].pid, signal.SIGSTOP)
            await asyncio.sleep(PAUSE_S)
            os.killpg(run.cluster.nodes[name].pid, signal.SIGCONT)

    await asyncio.gather(
        each(keep_calling, range(CALLERS), CALLERS),
        each(keep_starting, range(8), 8),
        each(arrive, range(len(sleepers)), len(sleepers)),
        pause(),
    )
    for rival in rivals:
        rival.kill()
    logs = "".join((run.cluster.work / f"{it}.log").read_text() for it in run.topology.names("c"))
    evicted = Counter(re.findall(r"(e\d+) was evicted", logs))
    run.report(
        f"a burst of {len(run.paths) - len(sleepers)} starts: users {spread(waits)}; "
        f"paused {paused}; evicted {dict(evicted)}; "
        f"terms {(await run.api.ask('status'))['term']}"
    )
