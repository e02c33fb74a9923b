"""Checks itself: code that was written for pools of threads."""

import asyncio
import contextvars
import queue
import threading
from concurrent.futures import FIRST_COMPLETED, ThreadPoolExecutor, wait

with ThreadPoolExecutor() as pool:
    assert list(pool.map(len, ["a", "bc"])) == [1, 2]
    assert isinstance(pool.submit(int, "x").exception(), ValueError)

    # The first job waits for the second, as in LangGraph's `stream`.
    items = queue.Queue()
    jobs = [pool.submit(items.get), pool.submit(items.put, 7)]
    assert wait(jobs, return_when=FIRST_COMPLETED).done and jobs[0].result() == 7

    done = []
    pool.submit(done.append, "nobody waited for this")
assert done

assert not threading.Event().wait(0.001)
try:
    threading.Event().wait()
except RuntimeError as error:
    assert "for ever" in str(error)

variable = contextvars.ContextVar("variable", default="unset")


async def main():
    variable.set("set")
    assert await asyncio.to_thread(variable.get) == "set"
    assert await asyncio.get_running_loop().run_in_executor(None, variable.get) == "unset"
    # Libraries with a blocking interface run a loop of their own on another thread.
    assert ThreadPoolExecutor().submit(asyncio.run, asyncio.sleep(0.001, "inner")).result() == "inner"
    assert asyncio.current_task()


asyncio.run(main())
