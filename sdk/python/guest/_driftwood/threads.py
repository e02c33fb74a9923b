"""Thread pools without threads. Importing this module applies it.

A job runs on the program's one thread, from start to end, as soon as its submitter waits for
anything: a future, a queue, the event loop or the clock. A job that itself waits runs the other jobs
meanwhile. Running each at once, inside `submit`, would hang whenever one waits for a later one.
"""

import asyncio
import collections
import concurrent.futures
import contextvars
import socket
import threading
import time

_jobs = collections.deque()


def run_all():
    while _jobs:
        _run_next()


def _run_next():
    """The job sees what it would on another thread: no running loop, and a context of its own."""
    future, function = _jobs.popleft()
    if not future.set_running_or_notify_cancel():
        return
    loop = asyncio._get_running_loop()
    task = loop and asyncio.current_task(loop)
    if task:
        asyncio._leave_task(loop, task)
    asyncio._set_running_loop(None)
    try:
        result, finish = contextvars.Context().run(function), future.set_result
    except BaseException as error:
        result, finish = error, future.set_exception
    asyncio._set_running_loop(loop)
    if task:
        asyncio._enter_task(loop, task)
    finish(result)


def _submit(pool, function, /, *arguments, **options):
    if pool._shutdown:
        raise RuntimeError("cannot schedule new futures after shutdown")
    future = concurrent.futures.Future()
    _jobs.append((future, lambda: function(*arguments, **options)))
    if loop := asyncio._get_running_loop():
        loop.call_soon(run_all)
    return future


def _shutdown(pool, wait=True, *, cancel_futures=False):
    pool._shutdown = True
    if wait:
        run_all()


async def _shutdown_default_executor(loop, timeout=None):
    """The original starts a thread in order to join the pool's."""
    run_all()


def _wait(condition, timeout=None):
    """Events, semaphores, queues and futures all wait through this."""
    if _jobs:
        waiter = threading.Lock()
        waiter.acquire()
        condition._waiters.append(waiter)
        saved = condition._release_save()
        try:
            while _jobs and waiter.locked():
                _run_next()
        finally:
            condition._acquire_restore(saved)
        if not waiter.locked():
            return True
        condition._waiters.remove(waiter)
    if timeout is None:
        raise RuntimeError("this would wait for ever: only another thread could end it, and Driftwood has none")
    time.sleep(max(timeout, 0))
    return False


def _after_jobs(function):
    def call(*arguments, **options):
        run_all()
        return function(*arguments, **options)

    return call


concurrent.futures.ThreadPoolExecutor.submit = _submit
concurrent.futures.ThreadPoolExecutor.shutdown = _shutdown
asyncio.BaseEventLoop.shutdown_default_executor = _shutdown_default_executor
asyncio.BaseEventLoop.run_forever = _after_jobs(asyncio.BaseEventLoop.run_forever)
threading.Condition.wait = _wait
socket.socket.accept = _after_jobs(socket.socket.accept)
time.sleep = _after_jobs(time.sleep)
