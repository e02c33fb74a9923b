"""Decides which thread runs. Each has a stack of its own, and runs until it waits for something.

Nothing preempts a thread, so the order of turns follows from what the host has said, and a replay
repeats it. threads.py and blocking.py have the standard library do all its waiting here.

The collector can still run finalizers, which may take locks and wait, in the middle of this code. It
does so only where a function in Python begins, where one in C has returned and where a loop repeats.
So what must happen in one step either has none of those, or pauses the collector.
"""

import _thread
import collections
import gc
import math
import operator
import select
import time

from _driftwood_stacks import switch, usage

# Threads are numbered from here, and their stacks from one. Imports that are under way know this number.
MAIN = _thread.get_ident()

# How many turns threads may pass to each other before sockets and timers are looked at anyway.
TURNS_BETWEEN_POLLS = 32

# A longer wait would overflow, and is made in several steps.
POLL_MAX_S = 86_400

# The host bounds the frames of all waiting threads together, by ending the program. This comes first:
# each may wait with so much of its C stack in use, and there is a limit to the sum of the rest.
# That makes 2.5 MiB, against the host's 4 Mi values, of which a byte was measured to stand for up to one.
SHALLOW_BYTES, DEEP_BYTES_MAX = 4 << 10, 3 << 19

# More than a turn needs of Python's stack, and of C's.
OWN_CALLS, OWN_BYTES = 8, 8 << 10

current = MAIN

# There is only one stack during the build. A thread that it starts has its first turn in the program.
is_building = True

# What comes to the ends of pairs of sockets, which the host knows nothing of, by descriptor.
simulated = {}

# The threads that are in `wait`. It is a set, but one that can be changed without a call.
waiting = {}

_monotonic, new_poll, _sleep = time.monotonic, select.poll, time.sleep
ready = collections.deque()
_turns = _deep_bytes = 0
_collector_was_on = True
# The functions of the threads that have yet to have a turn.
_new = {}
_at_end = {}
_interruptions = collections.deque()
# For the waiting threads that have either: a deadline, and the events that they want of descriptors.
watching = {}
# What `wait` is to return or raise, for the threads whose wait a poll has ended.
_outcomes = {}


def start(thread, function, at_end):
    """`at_end` is called once nothing is left of the thread. It must not wait."""
    _new[thread], _at_end[thread] = function, at_end
    ready.append(thread)


def _begin():
    function = _new.pop(current)
    _resume_collector()
    function()


def has_others():
    """Whether any thread but the main one has yet to end."""
    return bool(_at_end)


def is_alone():
    """Whether no other thread can run until this one wakes it, so that a call may simply block."""
    return not ready and not watching


def seconds(timeout):
    """Refuses what CPython's own waits do."""
    if not isinstance(timeout, float):
        timeout = operator.index(timeout)
    if timeout != timeout:
        raise ValueError("Invalid value NaN (not a number)")
    if abs(timeout) > _thread.TIMEOUT_MAX:
        raise OverflowError("timeout value is too large")
    return timeout


def deadline_after(timeout):
    return math.inf if timeout is None else _monotonic() + timeout


def has_passed(deadline):
    return deadline < math.inf and deadline <= _monotonic()


def wake(thread):
    """Ends its `wait`, if it is in one."""
    if thread in waiting:
        del waiting[thread]
        if thread in watching:
            del watching[thread]
        ready.append(thread)


def interrupt_main(action):
    """Has the main thread call `action`, as it would a signal's handler."""
    if current == MAIN:
        return action()
    _interruptions.append(action)
    wake(MAIN)


def wait(deadline, descriptors=None, until=bool):
    """Lets other threads run until a descriptor is ready, the deadline passes or `until()` is true.

    Whoever makes that true must `wake` this thread. Returns the descriptors that are ready, with their events.
    """
    global _deep_bytes
    used_bytes, left_bytes = usage()
    deep_bytes = max(used_bytes - SHALLOW_BYTES, 0)
    while True:
        # The same error halfway through a turn would leave the queues half changed.
        _recurse(OWN_CALLS)
        if left_bytes < OWN_BYTES or _deep_bytes + deep_bytes > DEEP_BYTES_MAX:
            raise RecursionError("maximum recursion depth exceeded while waiting")
        _pause_collector()
        _deep_bytes += deep_bytes
        try:
            outcome = [] if until() else _take_turn(deadline, descriptors)
        finally:
            _deep_bytes -= deep_bytes
            _resume_collector()
        while _interruptions and current == MAIN:
            _interruptions.popleft()()
        if isinstance(outcome, Exception):
            raise outcome
        if outcome or until() or has_passed(deadline):
            return outcome


def _recurse(calls):
    if calls:
        _recurse(calls - 1)


def _take_turn(deadline, descriptors):
    global current, _collector_was_on
    if is_building and deadline == math.inf:
        raise RuntimeError("the build cannot wait for a thread, so import this library inside a function")
    if is_building:
        return poll(descriptors or {}, deadline - _monotonic())
    me = current
    waiting[me] = None
    if descriptors is not None or deadline < math.inf:
        watching[me] = deadline, descriptors or {}
    while (current := _choose()) != me:
        was_on = switch(me - MAIN + 1, current - MAIN + 1, _begin if current in _new else None)
        if was_on is None:
            break
        # A thread has ended, which continues the main one out of turn.
        _collector_was_on = was_on
        _at_end.pop(current)()
    return _outcomes.pop(me, [])


def _pause_collector():
    """A finalizer that waited for something would find the queues half changed."""
    global _collector_was_on
    _collector_was_on = gc.isenabled()
    gc.disable()


def _resume_collector():
    if _collector_was_on:
        gc.enable()


def _choose():
    global _turns
    _turns += 1
    while not ready or watching and _turns > TURNS_BETWEEN_POLLS:
        _turns = 0
        if watching:
            _poll()
        else:
            _end_wait(MAIN, RuntimeError("this would wait for ever: every thread is waiting for another"))
    return ready.popleft()


def _poll():
    soonest, wanted = math.inf, {}
    for deadline, descriptors in watching.values():
        soonest = min(soonest, deadline)
        for descriptor, events in descriptors.items():
            wanted[descriptor] = wanted.get(descriptor, 0) | events
    timeout = 0 if ready else math.inf if soonest == math.inf else soonest - _monotonic()
    try:
        found = poll(wanted, timeout)
    except Exception:
        # Perhaps a thread has closed a socket that another is waiting for.
        found = None
    for thread, (deadline, descriptors) in list(watching.items()):
        try:
            mine = poll(descriptors, 0) if found is None else _share(found, descriptors)
        except Exception as error:
            mine = error
        if mine or has_passed(deadline):
            _end_wait(thread, mine)


def _share(found, descriptors):
    """A thread hears of a descriptor's errors too, but not of events that only another asked for."""
    unwanted = lambda descriptor: (select.POLLIN | select.POLLOUT) & ~descriptors[descriptor]
    return [(it, mine) for it, events in found if it in descriptors and (mine := events & ~unwanted(it))]


def poll(descriptors, timeout):
    """Blocks every thread, and may return before the timeout."""
    timeout = max(timeout, 0)
    if simulated and (ends := {it: end for it, end in tuple(simulated.items()) if it in descriptors}):
        found = [(it, events) for it, end in ends.items() if (events := end.ready_events() & descriptors[it])]
        return found + poll({it: descriptors[it] for it in descriptors if it not in ends}, 0 if found else timeout)
    if not descriptors:
        # WASI refuses to poll nothing.
        if timeout:
            _sleep(min(timeout, POLL_MAX_S))
        return []
    poller = new_poll()
    for descriptor, events in descriptors.items():
        poller.register(descriptor, events)
    # The host takes any timeout for a timer, and a program that has one is never idle.
    return poller.poll(None if timeout == math.inf else math.ceil(min(timeout, POLL_MAX_S) * 1e3))


def _end_wait(thread, outcome):
    _outcomes[thread] = outcome
    wake(thread)
