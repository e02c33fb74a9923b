"""Decides which thread runs. Each has a stack of its own, and runs until it waits for something.

Nothing preempts a thread, so the order of turns follows from what the host has said, and a replay
repeats it. threads.py and blocking.py have the standard library do all its waiting here.
"""

import _thread
import collections
import gc
import math
import select
import time

from _driftwood_stacks import switch

# Threads are numbered from here, and their stacks from one. Imports that are under way know this number.
MAIN = _thread.get_ident()

# How many turns threads may pass to each other before sockets and timers are looked at anyway.
TURNS_BETWEEN_POLLS = 32

# A longer wait would overflow, and is made in several steps.
POLL_MAX_S = 86_400

current = MAIN

# There is only one stack during the build. A thread that it starts has its first turn in the program.
is_building = True

# The ends of pairs of sockets, which the host knows nothing of, by descriptor.
simulated = {}

_new_poll, _sleep = select.poll, time.sleep
_ready = collections.deque()
_turns = 0
_collector_was_on = True
# The functions of the threads that have yet to have a turn.
_new = {}
_waiting = set()
# For the waiting threads that have either: a deadline, and the events that they want of descriptors.
_watching = {}
# What `wait` is to return or raise, for the threads whose wait a poll has ended.
_outcomes = {}


def start(thread, function):
    def run():
        _resume_collector()
        function()

    _new[thread] = run
    _ready.append(thread)


def is_alone():
    """Whether no other thread can run until this one wakes it, so that a call may simply block."""
    return not _ready and not _watching


def deadline_after(timeout):
    return math.inf if timeout is None else time.monotonic() + timeout


def has_passed(deadline):
    return deadline < math.inf and deadline <= time.monotonic()


def wake(thread):
    """Ends its `wait`, if it is in one."""
    if thread in _waiting:
        _waiting.remove(thread)
        _watching.pop(thread, None)
        _ready.append(thread)


def wait(deadline, descriptors=None):
    """Lets other threads run until this one is woken, the deadline passes or a descriptor is ready.

    Returns the descriptors that are ready, with their events.
    """
    if is_building and deadline == math.inf:
        raise RuntimeError("the build cannot wait for a thread, so import this library inside a function")
    if is_building:
        return _sleep(max(deadline - time.monotonic(), 0))
    global current
    me = current
    _pause_collector()
    _waiting.add(me)
    if descriptors or deadline < math.inf:
        _watching[me] = deadline, descriptors or {}
    while (current := _choose()) != me:
        chosen = current
        switch(me - MAIN + 1, chosen - MAIN + 1, _new.pop(chosen, None))
        if current == me:
            break
        # A thread has ended, which continues the main one out of turn, and left the collector running.
        _pause_collector()
    _resume_collector()
    if isinstance(outcome := _outcomes.pop(me, []), Exception):
        raise outcome
    return outcome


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
    while not _ready or _watching and _turns > TURNS_BETWEEN_POLLS:
        _turns = 0
        if _watching:
            _poll()
        else:
            _end_wait(MAIN, RuntimeError("this would wait for ever: every thread is waiting for another"))
    return _ready.popleft()


def _poll():
    soonest, wanted = math.inf, {}
    for deadline, descriptors in _watching.values():
        soonest = min(soonest, deadline)
        for descriptor, events in descriptors.items():
            wanted[descriptor] = wanted.get(descriptor, 0) | events
    timeout = 0 if _ready else POLL_MAX_S if soonest == math.inf else soonest - time.monotonic()
    try:
        found = poll(wanted, timeout)
    except OSError:
        # A thread has closed a socket that another is waiting for.
        found = None
    for thread, (deadline, descriptors) in list(_watching.items()):
        try:
            mine = poll(descriptors, 0) if found is None else _share(found, descriptors)
        except OSError as error:
            mine = error
        if mine or has_passed(deadline):
            _end_wait(thread, mine)


def _share(found, descriptors):
    """A thread hears of a descriptor's errors too, but not of events that only another asked for."""
    unwanted = lambda descriptor: (select.POLLIN | select.POLLOUT) & ~descriptors[descriptor]
    return [(it, mine) for it, events in found if it in descriptors and (mine := events & ~unwanted(it))]


def poll(descriptors, timeout):
    """Blocks every thread, and may return before the timeout."""
    timeout = min(max(timeout, 0), POLL_MAX_S)
    if simulated and (ends := {it: end for it, end in simulated.items() if it in descriptors}):
        found = [(it, events) for it, end in ends.items() if (events := end.ready_events() & descriptors[it])]
        return found + poll({it: descriptors[it] for it in descriptors if it not in ends}, 0 if found else timeout)
    if not descriptors:
        # WASI refuses to poll nothing.
        if timeout:
            _sleep(timeout)
        return []
    poller = _new_poll()
    for descriptor, events in descriptors.items():
        poller.register(descriptor, events)
    return poller.poll(math.ceil(timeout * 1e3))


def _end_wait(thread, outcome):
    _outcomes[thread] = outcome
    wake(thread)
