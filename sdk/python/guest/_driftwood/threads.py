"""Puts threads that take turns in the place of those in `_thread`. Importing this module applies it.

It must come before `threading`, which keeps what it finds in `_thread`.
"""

import _thread
import collections
import functools
import gc
import itertools
import reprlib
import sys
import types

from . import builtin, scheduler

# Each takes a mebibyte of addresses, and the host bounds the frames that they may have in all.
THREADS_MAX = 256

_numbers = itertools.count(scheduler.MAIN + 1)
# The handles of the threads that have been started and have not ended, and whether each is a daemon.
_alive = {}


def _wait_until(is_met, waiters, deadline):
    """Whoever may have met the condition wakes `waiters`. A finalizer may have undone it by the time this returns."""
    me = scheduler.current
    waiters.append(me)
    try:
        scheduler.wait(deadline, until=is_met)
    finally:
        waiters.remove(me)


def _wake(waiters):
    for thread in tuple(waiters):
        scheduler.wake(thread)


def _refuse_copy(self):
    """Libraries find out in this way that an object cannot be copied."""
    raise TypeError(f"cannot pickle '{type(self).__name__}' object")


def _patience(blocking, timeout):
    """For how many seconds `acquire` may wait, or None if for ever."""
    if timeout == -1:
        return None if blocking else 0
    if scheduler.seconds(timeout) < 0 or not blocking:
        raise ValueError("a timeout must be positive, and the call blocking")
    return timeout


class _Mutex:
    """Passes straight to its first waiter, or a thread that always took it again would starve the others."""

    __slots__ = "__weakref__", "_count", "_heir", "_owner", "_waiters"

    def __new__(cls, *arguments, **options):
        self = super().__new__(cls)
        self._at_fork_reinit()
        return self

    def _at_fork_reinit(self):
        self._count, self._heir, self._owner, self._waiters = 0, None, None, []

    def acquire(self, blocking=True, timeout=-1):
        # With this call it recurses as far as `release`, so a `RecursionError` cannot leave the lock held.
        patience, me, deadline = _patience(blocking, timeout), scheduler.current, None
        if self._owner == me and self._is_reentrant:
            self._count += 1
            return True
        while self._count or self._heir is not None and self._heir != me:
            if patience == 0:
                return False
            deadline = deadline or scheduler.deadline_after(patience)
            if not self._wait(me, deadline):
                patience = 0
        self._count, self._heir, self._owner = 1, None, me
        return True

    def _wait(self, me, deadline):
        """Returns whether there is time left."""
        try:
            _wait_until(lambda: not self._count and self._heir in (None, me), self._waiters, deadline)
            return not scheduler.has_passed(deadline)
        except BaseException:
            if self._heir == me:
                self._count, self._heir, self._owner = 1, None, me
                _Mutex.release(self)
            raise

    def release(self, *exception):
        # This comes first. A finalizer that ran in between would wait for an heir that had not been woken.
        while self._count == 1 and self._waiters and self._waiters[0] in scheduler.waiting:
            scheduler.wake(self._waiters[0])
        if self._is_reentrant and self._owner != scheduler.current:
            raise RuntimeError("cannot release un-acquired lock")
        if not self._count:
            raise RuntimeError("release unlocked lock")
        self._count -= 1
        if not self._count:
            self._owner, self._heir = None, self._waiters[0] if self._waiters else None

    def locked(self):
        return self._count > 0

    def __repr__(self):
        return f"<{'locked' if self._count else 'unlocked'} _thread.{type(self).__name__} object at {id(self):#x}>"

    __enter__, __exit__, __reduce__ = acquire, release, _refuse_copy


class lock(_Mutex):
    __module__, __slots__, _is_reentrant = "_thread", (), False


class RLock(_Mutex):
    """To the one in C, every thread would seem to be its owner. The one in `threading` is unsafe in finalizers."""

    __module__, __slots__, _is_reentrant = "_thread", (), True

    def _is_owned(self):
        return self._owner == scheduler.current

    def _recursion_count(self):
        return self._count if self._owner == scheduler.current else 0

    def _release_save(self):
        if count := self._recursion_count():
            self._count = 1
        _Mutex.release(self)
        return count, scheduler.current

    def _acquire_restore(self, state):
        _Mutex.acquire(self)
        self._count, self._owner = state


class Handle:
    def __init__(self, ident=None):
        self.ident, self._is_done, self._waiters = ident, False, []

    def is_done(self):
        return self._is_done

    def join(self, timeout=None):
        if timeout is not None and scheduler.seconds(timeout) < 0:
            timeout = None
        if self.ident is None:
            raise RuntimeError("thread not started")
        if self.ident == scheduler.current and not self._is_done:
            raise RuntimeError("Cannot join current thread")
        _wait_until(self.is_done, self._waiters, scheduler.deadline_after(timeout))

    def _set_done(self):
        self._is_done = True
        _wake(self._waiters)

    __reduce__ = _refuse_copy


def _start_joinable_thread(function, handle=None, daemon=True):
    def run():
        try:
            function()
        except SystemExit:
            pass

    def at_end():
        del _alive[handle]
        handle._set_done()

    if not callable(function):
        raise TypeError("thread function must be callable")
    if len(_alive) >= THREADS_MAX:
        raise RuntimeError(f"can't start new thread: a program may have {THREADS_MAX}")
    handle = handle or Handle()
    if handle.ident is not None:
        raise RuntimeError("thread already started")
    handle.ident, _alive[handle] = next(_numbers), daemon
    scheduler.start(handle.ident, run, at_end)
    if scheduler.is_building and isinstance(thread := getattr(function, "__self__", None), threading.Thread):
        # `Thread.start` waits for the thread to say so itself, which it cannot before the program runs.
        thread._ident = handle.ident
        thread._started.set()
    return handle


def _start_new_thread(function, arguments, options={}):
    return _start_joinable_thread(functools.partial(function, *arguments, **options)).ident


def _interrupt_main(*signal, original=_thread.interrupt_main):
    """The original would interrupt the main thread as soon as it ran, which is in the middle of the scheduler."""
    scheduler.interrupt_main(lambda: original(*signal))


def _join_all():
    while others := [handle for handle, is_daemon in tuple(_alive.items()) if not is_daemon]:
        others[0].join()


class Empty(Exception):
    __module__ = "queue"


class SimpleQueue:
    """The one in C waits on a real lock. The one in Python may not be used from a finalizer, as pools do."""

    def __new__(cls, *arguments, **options):
        self = super().__new__(cls)
        self._items, self._waiters = collections.deque(), []
        return self

    def put(self, item, block=True, timeout=None):
        # No finalizer may come between the two, and wait for a thread that is about to be woken.
        collector_was_on = gc.isenabled()
        gc.disable()
        try:
            _wake(self._waiters)
            self._items.append(item)
        finally:
            if collector_was_on:
                gc.enable()

    def get(self, block=True, timeout=None):
        if block and timeout is not None and scheduler.seconds(timeout) < 0:
            raise ValueError("'timeout' must be a non-negative number")
        deadline = scheduler.deadline_after(timeout if block else None)
        while not self._items:
            if not block:
                raise Empty
            _wait_until(self._items.__len__, self._waiters, deadline)
            block = not scheduler.has_passed(deadline)
        return self._items.popleft()

    def get_nowait(self):
        return SimpleQueue.get(self, block=False)

    def empty(self):
        return not self._items

    def qsize(self):
        return len(self._items)

    put_nowait, __class_getitem__, __reduce__ = put, classmethod(types.GenericAlias), _refuse_copy


assert not {"threading", "queue"} & sys.modules.keys()
vars(_thread).update(
    LockType=lock,
    RLock=RLock,
    _ThreadHandle=Handle,
    _count=_alive.__len__,
    _get_main_thread_ident=lambda: scheduler.MAIN,
    _make_thread_handle=Handle,
    _shutdown=_join_all,
    allocate=lock,
    allocate_lock=lock,
    # Unlike a function in Python, this does not become a method in a class.
    get_ident=functools.partial(getattr, scheduler, "current").__call__,
    lock=lock,
)
builtin.replace(
    _thread,
    interrupt_main=_interrupt_main,
    start_joinable_thread=_start_joinable_thread,
    start_new=_start_new_thread,
    start_new_thread=_start_new_thread,
)
# These two were imported before, and have kept the originals.
functools.RLock, reprlib.get_ident = _thread.RLock, _thread.get_ident
sys.modules["_queue"] = types.ModuleType("_queue")
vars(sys.modules["_queue"]).update(Empty=Empty, SimpleQueue=SimpleQueue)

import threading
