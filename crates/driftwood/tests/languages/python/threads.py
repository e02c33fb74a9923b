"""Checks itself: code that was written for threads."""

import asyncio
import atexit
import contextvars
import gc
import json
import queue
import select
import socket
import threading
import time
import weakref
from concurrent.futures import FIRST_COMPLETED, ThreadPoolExecutor, wait

import background


def in_thread(function, *arguments, **options):
    thread = threading.Thread(target=function, args=arguments, **options)
    thread.start()
    return thread


def raises(kind, function):
    try:
        function()
    except kind as error:
        return str(error) or True


# A library started this one during the build, and it never ends.
background.requests.put(20)
assert background.answers.get() == 21 and background.thread.is_alive()

with ThreadPoolExecutor() as pool:
    assert list(pool.map(len, ["a", "bc"])) == [1, 2]
    assert isinstance(pool.submit(int, "x").exception(), ValueError)

    # The first job waits for the second, as in LangGraph's `stream`.
    items = queue.Queue()
    jobs = [pool.submit(items.get), pool.submit(items.put, 7)]
    assert wait(jobs, return_when=FIRST_COMPLETED).done and jobs[0].result() == 7

    # Each has a C stack of its own, whose end the interpreter knows.
    assert isinstance(pool.submit(json.loads, "[" * 100_000).exception(), RecursionError)
    assert raises(RecursionError, lambda: json.loads("[" * 100_000))

    done = []
    pool.submit(done.append, "nobody waited for this")
assert done

assert not threading.Event().wait(0.001)
assert "for ever" in raises(RuntimeError, threading.Event().wait)
assert raises(queue.Empty, lambda: queue.SimpleQueue().get(timeout=0.001))

# Locks exclude, though their holder sleeps, and what is local to a thread stays so and ends with it.
local, counts, kept = threading.local(), {threading.Lock(): 0, threading.RLock(): 0}, weakref.WeakSet()


def count():
    local.mine = mine = threading.Event()
    kept.add(mine)
    for lock in counts:
        with lock:
            before = counts[lock]
            time.sleep(0.001)
            counts[lock] = before + 1
    assert local.mine is mine


for thread in [in_thread(count) for _ in range(10)]:
    thread.join()
assert list(counts.values()) == [10, 10] and not hasattr(local, "mine") and not kept and gc.isenabled()

# More than could be alive at once, in stacks or in memory.
for _ in range(5000):
    in_thread(int).join()

# Two threads that only wake each other do not starve a timer.
fired, ping, pong = threading.Event(), queue.SimpleQueue(), queue.SimpleQueue()
threading.Timer(0.01, fired.set).start()
in_thread(lambda: [pong.put(item) for item in iter(ping.get, None)], daemon=True)
while not fired.is_set():
    ping.put(1)
    pong.get()

near, far = socket.socketpair()
assert select.select([near], [near], [], 0) == ([], [near], [])
threading.Timer(0.001, far.sendall, [b"wake up"]).start()
assert select.select([near], [], [])[0] and near.recv(100) == b"wake up"
threading.Timer(0.001, far.close).start()
assert near.recv(100) == b""

variable = contextvars.ContextVar("variable", default="unset")


async def main():
    loop = asyncio.get_running_loop()
    variable.set("set")
    assert await asyncio.to_thread(variable.get) == "set"
    assert await loop.run_in_executor(None, variable.get) == "unset"
    # Libraries with a blocking interface run a loop of their own on another thread.
    assert ThreadPoolExecutor().submit(asyncio.run, asyncio.sleep(0.001, "inner")).result() == "inner"
    # A job waits for the loop that is waiting for it.
    back = lambda: asyncio.run_coroutine_threadsafe(asyncio.sleep(0.001, "outer"), loop).result()
    assert await asyncio.to_thread(back) == "outer"


asyncio.run(main())

# The program ends once its threads have, but for daemons.
in_thread(lambda: (time.sleep(0.01), print("the last thread")))
atexit.register(print, "the end")
