"""Puts threads that take turns in the place of those in `_thread`. Importing this module applies it.

It must come before `threading`, which keeps what it finds in `_thread`.
"""

import _thread
import collections
import functools
import itertools
import sys
import types

from . import scheduler

# Each takes a mebibyte of addresses, and the host bounds the frames that they may have in all.
THREADS_MAX = 256

_numbers = itertools.count(scheduler.MAIN + 1)
# The handles of the threads that have been started and have not ended, and whether each is a daemon.
_alive = {}


def _wait_until(is_met, waiters, timeout):
    """Returns false if the time runs out first. Whoever may have met the condition wakes `waiters`."""
    deadline, me = scheduler.deadline_after(timeout), scheduler.current
    waiters.append(me)
    try:
        while not is_met():
            scheduler.wait(deadline)
            if scheduler.has_passed(deadline):
                return bool(is_met())
        return True
    finally:
        waiters.remove(me)


def _wake(waiters):
    for thread in waiters:
        scheduler.wake(thread)


class Lock:
    """Passes straight to its first waiter, or a thread that always took it again would starve the others."""

    def __init__(self):
        self._is_held, self._heir, self._waiters = False, None, []

    def acquire(self, blocking=True, timeout=-1):
        if timeout != -1 and (timeout < 0 or not blocking):
            raise ValueError("a timeout must be positive, and the call blocking")
        if self._is_held:
            limit = None if timeout == -1 else timeout
            if not (blocking and _wait_until(lambda: self._heir == scheduler.current, self._waiters, limit)):
                return False
        self._is_held, self._heir = True, None
        return True

    def release(self):
        if not self._is_held or self._heir is not None:
            raise RuntimeError("release unlocked lock")
        if self._waiters:
            self._heir = self._waiters[0]
            scheduler.wake(self._heir)
        else:
            self._is_held = False

    def locked(self):
        return self._is_held and self._heir is None

    def __exit__(self, *exception):
        self.release()

    def __reduce__(self):
        """Libraries find out in this way that an object cannot be copied."""
        raise TypeError("cannot pickle '_thread.lock' object")

    __enter__, _at_fork_reinit = acquire, __init__


class Handle:
    def __init__(self, ident=None):
        self.ident, self._is_done, self._waiters = ident, False, []

    def is_done(self):
        return self._is_done

    def join(self, timeout=None):
        if self.ident == scheduler.current and not self._is_done:
            raise RuntimeError("cannot join current thread")
        _wait_until(self.is_done, self._waiters, timeout)

    def _set_done(self):
        self._is_done = True
        _wake(self._waiters)


def _start_joinable_thread(function, handle=None, daemon=True):
    def run():
        try:
            function()
        except SystemExit:
            pass
        except BaseException as error:
            sys.excepthook(type(error), error, error.__traceback__)
        del _alive[handle]
        handle._set_done()

    if len(_alive) >= THREADS_MAX:
        raise RuntimeError(f"can't start new thread: a program may have {THREADS_MAX}")
    handle = handle or Handle()
    handle.ident, _alive[handle] = next(_numbers), daemon
    scheduler.start(handle.ident, run)
    if scheduler.is_building and isinstance(thread := getattr(function, "__self__", None), threading.Thread):
        # `Thread.start` waits for the thread to say so itself, which it cannot before the program runs.
        thread._ident = handle.ident
        thread._started.set()
    return handle


def _start_new_thread(function, arguments, options={}):
    return _start_joinable_thread(functools.partial(function, *arguments, **options)).ident


def _join_all():
    while others := [handle for handle, is_daemon in _alive.items() if not is_daemon]:
        others[0].join()


class Empty(Exception):
    __module__ = "queue"


class SimpleQueue:
    """The one in C waits on a real lock. The one in Python may not be used from a finalizer, as pools do."""

    def __init__(self):
        self._items, self._waiters = collections.deque(), []

    def put(self, item, block=True, timeout=None):
        self._items.append(item)
        _wake(self._waiters)

    def get(self, block=True, timeout=None):
        if block and timeout is not None and timeout < 0:
            raise ValueError("'timeout' must be a non-negative number")
        if not (self._items or block and _wait_until(self.qsize, self._waiters, timeout)):
            raise Empty
        return self._items.popleft()

    def get_nowait(self):
        return self.get(block=False)

    def empty(self):
        return not self._items

    def qsize(self):
        return len(self._items)

    put_nowait, __class_getitem__ = put, classmethod(types.GenericAlias)


assert not {"threading", "queue"} & sys.modules.keys()
vars(_thread).update(
    LockType=Lock,
    _ThreadHandle=Handle,
    _count=_alive.__len__,
    _get_main_thread_ident=lambda: scheduler.MAIN,
    _make_thread_handle=Handle,
    _shutdown=_join_all,
    allocate_lock=Lock,
    get_ident=lambda: scheduler.current,
    lock=Lock,
    start_joinable_thread=_start_joinable_thread,
    start_new_thread=_start_new_thread,
)
sys.modules["_queue"] = types.ModuleType("_queue")
vars(sys.modules["_queue"]).update(Empty=Empty, SimpleQueue=SimpleQueue)

import threading

# To the one in C, every thread would seem to be its owner.
_thread.RLock, threading._CRLock = threading._PyRLock, None
