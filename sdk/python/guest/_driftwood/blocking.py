"""Has calls that would block the program let its other threads run. Importing this module applies it."""

import math
import select
import selectors
import socket
import time

from . import scheduler


def _sleep(seconds, original=time.sleep):
    if scheduler.is_alone() or seconds < 0:
        return original(seconds)
    deadline = scheduler.deadline_after(seconds)
    scheduler.wait(deadline)
    while not scheduler.has_passed(deadline):
        scheduler.wait(deadline)


class Poll:
    """What `select.poll` returns, and so what every selector and event loop waits in."""

    def __init__(self):
        self._descriptors, self._waiter = {}, None

    def register(self, file, events=select.POLLIN | select.POLLOUT):
        self._descriptors[_descriptor(file)] = events

    def unregister(self, file):
        del self._descriptors[_descriptor(file)]

    def poll(self, timeout_ms=None):
        timeout = math.inf if timeout_ms is None or timeout_ms < 0 else timeout_ms / 1e3
        if scheduler.is_alone():
            while not (found := scheduler.poll(self._descriptors, timeout)) and timeout > scheduler.POLL_MAX_S:
                timeout -= scheduler.POLL_MAX_S
            return found
        deadline, self._waiter = scheduler.deadline_after(timeout), scheduler.current
        try:
            return scheduler.wait(deadline, self._descriptors)
        finally:
            self._waiter = None

    def interrupt(self):
        """Has another thread's `poll` return now."""
        scheduler.wake(self._waiter)

    modify = register


def _descriptor(file):
    return file if isinstance(file, int) else file.fileno()


def _select(readers, writers, exceptional, timeout=None):
    groups, poll = {select.POLLIN: list(readers), select.POLLOUT: list(writers)}, Poll()
    for event, files in groups.items():
        for file in files:
            poll.register(file, poll._descriptors.get(_descriptor(file), 0) | event)
    found = dict(poll.poll(None if timeout is None else timeout * 1e3))
    # An error makes a file ready for either.
    ready = lambda files, other: [file for file in files if found.get(_descriptor(file), 0) & ~other]
    return ready(groups[select.POLLIN], select.POLLOUT), ready(groups[select.POLLOUT], select.POLLIN), []


def _taking_turns(method, event):
    def call(sock, *arguments, **options):
        if (timeout := sock.gettimeout()) == 0 or scheduler.is_alone():
            return method(sock, *arguments, **options)
        deadline = scheduler.deadline_after(timeout)
        while True:
            sock.settimeout(0)
            try:
                return method(sock, *arguments, **options)
            except BlockingIOError:
                pass
            finally:
                sock.settimeout(timeout)
            if not scheduler.wait(deadline, {sock.fileno(): event}):
                raise TimeoutError("timed out")

    return call


def _sendall(sock, data, flags=0):
    rest = memoryview(data).cast("B")
    while rest:
        rest = rest[sock.send(rest, flags) :]


for name in ("_accept", "recv", "recv_into"):
    setattr(socket.socket, name, _taking_turns(getattr(socket.SocketType, name), select.POLLIN))
socket.socket.send = _taking_turns(socket.SocketType.send, select.POLLOUT)
socket.socket.sendall = _sendall
select.poll, select.select, time.sleep = Poll, _select, _sleep
selectors.PollSelector._selector_cls, selectors.SelectSelector._select = Poll, staticmethod(_select)
selectors.DefaultSelector = selectors.PollSelector
