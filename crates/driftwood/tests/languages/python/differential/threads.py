"""`threading`, `queue`, `concurrent.futures`, `contextvars` and the threads of `asyncio`."""

import _thread
import asyncio
import concurrent.futures as futures
import contextlib
import contextvars
import copy
import decimal
import gc
import io
import itertools
import logging
import math
import os
import pickle
import queue
import reprlib
import selectors
import sys
import threading
import time

from tools import in_thread, in_threads, outcome

TIMEOUTS = [0, 0.001, -1, -2, True, math.nan, math.inf, 1e30, "1"]


def case_deposits_under_each_kind_of_exclusion():
    def five_deposits(workers, lock):
        balance = 0

        def deposit():
            nonlocal balance
            with lock:
                seen = balance
                time.sleep(0.002)
                balance = seen + 1

        with futures.ThreadPoolExecutor(workers) as pool:
            for _ in range(5):
                pool.submit(deposit)
        return balance

    locks = threading.Lock(), threading.RLock(), threading.Semaphore(), threading.Condition()
    return five_deposits(1, contextlib.nullcontext()), [five_deposits(4, lock) for lock in locks]


def case_jobs_that_sleep_under_one_lock_keep_their_own_user():
    lock, local, variable = threading.Lock(), threading.local(), contextvars.ContextVar("user")

    def act_for(user):
        local.user = user
        variable.set(user)
        decimal.getcontext().prec = ord(user)
        time.sleep(0.002)
        with lock:
            time.sleep(0.002)
        return local.user, variable.get(), decimal.getcontext().prec

    async def main():
        return await asyncio.gather(*(asyncio.to_thread(act_for, user) for user in "abc"))

    return asyncio.run(main()), hasattr(local, "user"), variable.get(None)


def case_cancelled_jobs_do_not_run_and_initializers_do():
    ran, began, go = [], threading.Event(), threading.Event()
    pool = futures.ThreadPoolExecutor(1, "pool", ran.append, ["initializer"])
    first = pool.submit(lambda: (began.set(), go.wait(), threading.current_thread().name))
    began.wait()
    others = [pool.submit(ran.append, number) for number in range(3)]
    pool.shutdown(wait=False, cancel_futures=True)
    go.set()
    pool.shutdown()
    return ran, first.result(), first.cancel(), [job.cancelled() for job in others], outcome(pool.submit, int)


def case_futures_time_out_and_fail():
    go = threading.Event()
    with futures.ThreadPoolExecutor(2) as pool:
        slow, failing = pool.submit(go.wait), pool.submit(sys.exit, 3)
        done, pending = futures.wait([slow, failing], return_when=futures.FIRST_EXCEPTION)
        early = outcome(slow.result, 0.001), outcome(list, futures.as_completed([slow], 0.001))
        go.set()
    return early, done == {failing}, pending == {slow}, outcome(failing.result), slow.result()


def case_a_pool_that_is_dropped_ends_its_workers():
    pool = futures.ThreadPoolExecutor(1)
    worker = pool.submit(threading.current_thread).result()
    del pool
    worker.join()


def case_timeouts():
    held, full = threading.Lock(), queue.SimpleQueue()
    held.acquire()
    finite = [timeout for timeout in TIMEOUTS if timeout not in (-1, True)]
    return (
        [outcome(kind().acquire, True, timeout) for kind in (threading.Lock, threading.RLock) for timeout in TIMEOUTS],
        [outcome(held.acquire, timeout=timeout) for timeout in finite],
        [outcome(held.acquire, False, timeout) for timeout in (-1, 0, 1)],
        [outcome(full.get, timeout=timeout) for timeout in finite],
        [outcome(threading.Event().wait, timeout) for timeout in finite],
        [outcome(time.sleep, timeout) for timeout in [*finite, None]],
    )


def case_timeouts_beside_another_thread():
    timer = threading.Timer(3600, print)
    timer.start()
    try:
        return case_timeouts()
    finally:
        timer.cancel()


def case_who_may_release():
    lock, reentrant = threading.Lock(), threading.RLock()
    before = outcome(lock.release), outcome(reentrant.release), outcome(threading.Condition().wait)
    taken = lock.acquire(), lock.locked(), reentrant.acquire(), reentrant.acquire()
    by_another = in_threads(1, lambda _: (lock.release(), outcome(reentrant.release), reentrant.acquire(False)))
    return before, taken, by_another, lock.locked(), [outcome(reentrant.release) for _ in range(3)]


def case_a_condition_gives_up_every_hold_and_takes_them_back():
    condition, told = threading.Condition(), []

    def tell():
        with condition:
            told.append(True)
            condition.notify()

    with condition, condition:
        in_thread(tell)
        condition.wait_for(lambda: told)
    return outcome(condition.release)


def case_what_cannot_be_copied():
    kinds = threading.Lock, threading.RLock, threading.local, threading.Event, queue.SimpleQueue, queue.Queue
    return [[outcome(lambda: bool(way(kind()))) for way in (copy.copy, copy.deepcopy, pickle.dumps)] for kind in kinds]


def case_functions_are_not_methods():
    class Client:
        sleep, ident, make_lock = time.sleep, threading.get_ident, threading.Lock

    client = Client()
    is_kept = copy.deepcopy(time.sleep) is pickle.loads(pickle.dumps(time.sleep)) is time.sleep
    return outcome(client.sleep, 0), outcome(client.ident) == threading.get_ident(), client.make_lock().locked(), is_kept


def case_queues_lose_and_repeat_nothing():
    def through(items):
        def work(number):
            if number < 3:
                return [items.put((number, item)) for item in range(200)][:0]
            return [items.get() for _ in range(200)]

        return sorted(sum(in_threads(6, work), [])) == [(number, item) for number in range(3) for item in range(200)]

    return list(map(through, [queue.SimpleQueue(), queue.Queue(1), queue.LifoQueue(7), queue.PriorityQueue()]))


def case_a_barrier_and_a_lock_whose_waiters_give_up():
    barrier, lock, inside = threading.Barrier(6), threading.Lock(), []

    def work(number):
        place = barrier.wait()
        for _ in range(20):
            while not lock.acquire(timeout=number / 5000):
                time.sleep(0)
            inside.append(number)
            time.sleep(0.0002)
            assert inside.pop() == number and not inside
            lock.release()
        return place

    return sorted(in_threads(6, work)), lock.locked()


def case_a_thread_that_spins_on_sleep_lets_time_pass():
    fired = threading.Event()
    threading.Timer(0.01, fired.set).start()
    while not fired.is_set():
        time.sleep(0)


def case_each_thread_has_its_own_exception():
    def work(number):
        try:
            raise KeyError(number)
        except KeyError:
            time.sleep(0.001)
            return sys.exc_info()[1].args

    return in_threads(3, work)


def case_a_thread_has_ended_only_once_its_locals_have():
    local, closed = threading.local(), []

    class Connection:
        def __del__(self):
            time.sleep(0.005)
            closed.append(True)

    in_thread(lambda: setattr(local, "connection", Connection())).join()
    return list(closed)


def case_a_bare_thread_lets_go_of_its_arguments():
    freed = queue.SimpleQueue()

    class Argument:
        def __del__(self):
            time.sleep(0.001)
            freed.put(True)

    _thread.start_new_thread(id, (Argument(),))
    return freed.get(), outcome(_thread.start_new_thread, 1, ())


def case_exceptions_that_end_a_thread():
    seen, hooks = queue.SimpleQueue(), (threading.excepthook, sys.unraisablehook)
    threading.excepthook = sys.unraisablehook = lambda report: seen.put(report.exc_type.__name__)
    in_thread(int, "x").join()
    _thread.start_new_thread(divmod, (1, 0))
    names = outcome(seen.get, timeout=60), outcome(seen.get, timeout=60)
    threading.excepthook, sys.unraisablehook = hooks
    return names


def case_it_is_the_main_thread_that_is_interrupted():
    go, went_on = queue.SimpleQueue(), queue.SimpleQueue()
    in_thread(lambda: went_on.put(go.get() or outcome(_thread.interrupt_main)))

    def wait_for_it():
        go.put(None)
        for _ in range(6000):
            time.sleep(0.01)

    return outcome(wait_for_it), went_on.get()


def with_finalizer(finalizer, function):
    """Calls `finalizer` wherever the collector could, while this thread runs `function`."""
    sys.setprofile(lambda frame, event, _: event in ("call", "c_return") and gc.isenabled() and finalizer())
    try:
        return function()
    finally:
        sys.setprofile(None)


def case_finalizers_that_log():
    logger, stream = logging.Logger("finalizers"), io.StringIO()
    logger.addHandler(logging.StreamHandler(stream))
    work = lambda: {(logger.warning("work"), time.sleep(0)) for _ in range(3)}
    outcomes = in_threads(3, lambda _: with_finalizer(lambda: logger.warning("freed"), work))
    return outcomes, stream.getvalue().count("work")


def case_finalizers_that_wait():
    lock, inside = threading.RLock(), []

    def take():
        with lock:
            inside.append(threading.get_ident())
            time.sleep(0)
            assert set(inside) == {threading.get_ident()}
            inside.pop()

    def once_at(step):
        steps = itertools.count()
        return with_finalizer(lambda: next(steps) == step and take(), take)

    return {each for step in range(50) for each in in_threads(3, lambda _: once_at(step))}


def case_what_a_finalizer_puts_in_a_queue_is_noticed():
    def at(step):
        items, go, steps, put = queue.SimpleQueue(), queue.SimpleQueue(), itertools.count(), []
        finalizer = lambda: next(steps) == step and (put.append(True), items.put("item"))
        # For the steps that come after the wait has begun.
        other = in_thread(lambda: go.get() or put or items.put("item"))
        go.put(None)
        return outcome(with_finalizer, finalizer, items.get), other.join()

    return set(map(at, range(30)))


def case_a_loop_hears_of_a_callback_that_came_just_before_it_waited():
    class Selector(selectors.DefaultSelector):
        def select(self, timeout):
            if timeout is None or timeout > 1:
                loop.call_soon_threadsafe(loop.stop)
            return super().select(timeout)

    with contextlib.closing(asyncio.SelectorEventLoop(Selector())) as loop:
        late = []
        loop.call_later(60, lambda: (late.append(True), loop.stop()))
        loop.run_forever()
        return late


def case_a_loop_with_another_selector_is_woken_too():
    with contextlib.closing(asyncio.SelectorEventLoop(selectors.SelectSelector())) as loop:
        return loop.run_until_complete(asyncio.wait_for(loop.run_in_executor(None, time.sleep, 0.001), 60))


def case_each_thread_has_its_own_loop_and_task():
    async def main(number):
        task, loop = asyncio.current_task(), asyncio.get_running_loop()
        await asyncio.sleep(0.001)
        time.sleep(0.001)
        back = lambda: asyncio.run_coroutine_threadsafe(asyncio.sleep(0, number), loop).result()
        return await asyncio.to_thread(back), task is asyncio.current_task(), task in asyncio.all_tasks()

    return in_threads(3, lambda number: asyncio.run(main(number))), outcome(asyncio.get_running_loop)


def case_a_job_goes_on_when_its_task_is_cancelled():
    began, go, ended = threading.Event(), threading.Event(), []

    async def main():
        task = asyncio.create_task(asyncio.to_thread(lambda: (began.set(), go.wait(), ended.append(True))))
        await asyncio.to_thread(began.wait)
        task.cancel()
        await asyncio.wait([task])
        go.set()
        return task.cancelled()

    return asyncio.run(main()), ended


def case_runaway_recursion_leaves_no_lock_held_and_no_thread_behind():
    def recurse(lock):
        with lock:
            time.sleep(0)
        recurse(lock)

    def from_depth(depth, lock):
        return from_depth(depth - 1, lock) if depth else recurse(lock)

    locks = threading.Lock(), threading.RLock()
    outcomes = [in_threads(3, lambda number: from_depth(number, lock)) for lock in locks]
    return outcomes, [lock.acquire(False) for lock in locks], gc.isenabled()


def case_the_collector_stays_as_it_was_set():
    gc.disable()
    inside = in_threads(2, lambda _: (time.sleep(0.001), gc.isenabled()))
    after = gc.isenabled()
    gc.enable()
    return inside, after, in_threads(1, lambda _: gc.isenabled()), gc.isenabled()


def case_one_threads_repr_is_no_recursion_for_another():
    both_inside = threading.Barrier(2)

    class Shared:
        @reprlib.recursive_repr()
        def __repr__(self):
            both_inside.wait(60)
            return "whole"

    shared = Shared()
    return in_threads(2, lambda _: repr(shared))


def case_a_thread_runs_once():
    thread = in_thread(int)
    thread.join()
    return thread.is_alive(), outcome(thread.start), outcome(threading.current_thread().join)


def at_the_end():
    def outlive_main():
        threading.main_thread().join()
        print(hasattr(sys.modules["__main__"], "DefinedInMain"), sys.argv[0].endswith("main.py"))
        # A program may end like this.
        sys.stdout.close()

    class Held:
        def __del__(self, write=os.write):
            write(1, b"what a daemon thread holds was finalized")

    def hold(is_holding):
        held = Held()
        is_holding.set()
        threading.Event().wait(600)

    is_holding = threading.Event()
    in_thread(hold, is_holding, daemon=True)
    is_holding.wait()
    in_thread(outlive_main)
