"""Has calls that would block the program let its other threads run. Importing this module applies it."""

import errno
import math
import operator
import os
import select
import selectors
import socket
import time
import weakref
from collections.abc import Callable
from typing import Any

from . import builtin, scheduler

POLL_MAX_MS = scheduler.POLL_MAX_S * 1000
# As a number of keep-alive probes, it has the host say whether a connection could be made. Otherwise that says yes at once.
AWAITS_DIAL, TCP_KEEPCNT = 0x7FFF_FFFF, 6
# All that can be set on one of WASI's sockets, with the size of each value.
KEPT_OPTIONS = [
    *((socket.SOL_SOCKET, name, 4) for name in (socket.SO_KEEPALIVE, socket.SO_RCVBUF, socket.SO_REUSEADDR, socket.SO_SNDBUF)),
    *((socket.SOL_SOCKET, name, 16) for name in (socket.SO_RCVTIMEO, socket.SO_SNDTIMEO)),
    *((socket.IPPROTO_TCP, name, 4) for name in (socket.TCP_NODELAY, socket.TCP_KEEPIDLE, socket.TCP_KEEPINTVL, TCP_KEEPCNT)),
]


def _sleep(seconds, /):
    if scheduler.seconds(seconds) < 0:
        raise ValueError("sleep length must be non-negative")
    scheduler.wait(scheduler.deadline_after(seconds))


class Poll:
    """What `select.poll` returns, and so what every selector and event loop waits in."""

    def __init__(self):
        self._descriptors, self._waiter, self._is_interrupted = {}, None, False
        # It has the same descriptors, for when this thread can wait in the host with no turn taken.
        self._in_host = scheduler.new_poll()

    def register(self, file, events=select.POLLIN | select.POLLOUT):
        descriptor, events = _descriptor(file), operator.index(events)
        self._in_host.register(descriptor, events)
        self._descriptors[descriptor] = events

    def modify(self, file, events):
        if _descriptor(file) not in self._descriptors:
            raise FileNotFoundError(errno.ENOENT, os.strerror(errno.ENOENT))
        self.register(file, events)

    def unregister(self, file):
        del self._descriptors[descriptor := _descriptor(file)]
        self._in_host.unregister(descriptor)

    def poll(self, timeout_ms=None):
        is_plain = timeout_ms is None or type(timeout_ms) is int and 0 <= timeout_ms <= POLL_MAX_MS
        # No call may come between these checks and the wait, or a finalizer could undo them.
        needs_turn = scheduler.ready or scheduler.watching or scheduler.simulated or scheduler.is_building
        if is_plain and not needs_turn and self._descriptors and not self._is_interrupted:
            return self._in_host.poll(timeout_ms)
        return self._poll_in_turn(timeout_ms)

    def _poll_in_turn(self, timeout_ms):
        is_endless = timeout_ms is None or scheduler.seconds(timeout_ms / 1e3) < 0
        deadline = math.inf if is_endless else scheduler.deadline_after(timeout_ms / 1e3)
        if self._waiter is not None:
            raise RuntimeError("concurrent poll() invocation")
        self._waiter = scheduler.current
        try:
            # An interruption shortens the wait but does not skip it, or a busy loop would hear no socket.
            was_interrupted, self._is_interrupted = self._is_interrupted, False
            deadline = 0 if was_interrupted else deadline
            return scheduler.wait(deadline, self._descriptors, lambda: self._is_interrupted)
        finally:
            self._waiter = None

    def interrupt(self):
        """Has the `poll` that is under way return now, and the next one too."""
        self._is_interrupted = True
        scheduler.wake(self._waiter)


def _descriptor(file):
    if type(file) is int and file >= 0:
        return file
    if not isinstance(file, int) and not hasattr(file, "fileno"):
        raise TypeError("argument must be an int, or have a fileno() method")
    if (descriptor := file if isinstance(file, int) else file.fileno()) < 0:
        raise ValueError(f"file descriptor cannot be a negative integer ({descriptor})")
    return descriptor


def _select(readers, writers, exceptional, timeout=None, /):
    if timeout is not None and scheduler.seconds(timeout) < 0:
        raise ValueError("timeout must be non-negative")
    readers, writers = ([(file, _descriptor(file)) for file in files] for files in (readers, writers))
    wanted = dict.fromkeys((descriptor for _, descriptor in readers), select.POLLIN)
    for _, descriptor in writers:
        wanted[descriptor] = wanted.get(descriptor, 0) | select.POLLOUT
    found = dict(scheduler.wait(scheduler.deadline_after(timeout), wanted))
    # An error makes a file ready for either.
    ready = lambda files, other: [file for file, descriptor in files if found.get(descriptor, 0) & ~other]
    return ready(readers, select.POLLOUT), ready(writers, select.POLLIN), []


def _taking_turns(method, event, flags_at):
    def call(sock, *arguments, **options):
        flags = arguments[flags_at] if flags_at < len(arguments) else options.get("flags", 0)
        if sock.gettimeout() == 0 or flags & socket.MSG_DONTWAIT or scheduler.is_alone():
            return method(sock, *arguments, **options)
        deadline = scheduler.deadline_after(sock.gettimeout())
        while True:
            # Another thread may have changed it meanwhile.
            timeout = sock.gettimeout()
            try:
                sock.settimeout(0)
                return method(sock, *arguments, **options)
            except BlockingIOError:
                pass
            finally:
                sock.settimeout(timeout)
            if not scheduler.wait(deadline, {sock.fileno(): event}):
                raise TimeoutError("timed out")

    return call


# The sockets whose `connect` has returned with no outcome. The C library learns that only in a poll.
_connecting: weakref.WeakSet[socket.socket] = weakref.WeakSet()


def _outcome_of_connect(sock: socket.socket, timeout: float | None) -> int:
    wanted = {sock.fileno(): select.POLLOUT}
    if not (scheduler.poll(wanted, 0) if timeout == 0 else scheduler.wait(scheduler.deadline_after(timeout), wanted)):
        return errno.EAGAIN
    _connecting.discard(sock)
    return sock.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR)


def _once_connected(method: Callable[..., Any]) -> Callable[..., Any]:
    def call(sock: socket.socket, *arguments: Any, **options: Any) -> Any:
        try:
            return method(sock, *arguments, **options)
        except OSError as error:
            if error.errno != errno.ENOTCONN or sock not in _connecting:
                raise
        if code := _outcome_of_connect(sock, timeout := sock.gettimeout()):
            raise TimeoutError("timed out") if timeout and code == errno.EAGAIN else OSError(code, os.strerror(code))
        return method(sock, *arguments, **options)

    return call


def _getpeername(sock: socket.socket) -> Any:
    if sock in _connecting and sock.fileno() >= 0:
        try:
            return socket.SocketType.getpeername(sock)
        except OSError:
            scheduler.poll({sock.fileno(): select.POLLOUT}, 0)
    return socket.SocketType.getpeername(sock)


_recv_now, _send_now = _once_connected(socket.SocketType.recv), _once_connected(socket.SocketType.send)
_recv_some, _send_some = _taking_turns(_recv_now, select.POLLIN, 1), _taking_turns(_send_now, select.POLLOUT, 1)


def _recv(sock, size, flags=0, /):
    return _recv_now(sock, size, flags) if sock.gettimeout() == 0.0 else _recv_some(sock, size, flags)


def _send(sock, data, flags=0):
    """With no timeout it sends everything, as on Linux, where much code relies on that."""
    if sock.gettimeout() == 0.0:
        return _send_now(sock, data, flags)
    sent, data = _send_some(sock, data, flags), memoryview(data)
    while sent < data.nbytes and sock.gettimeout() is None and not flags & socket.MSG_DONTWAIT:
        sent += _send_some(sock, data.cast("B")[sent:], flags)
    return sent


def _sendall(sock, data, flags=0):
    rest = memoryview(data).cast("B")
    while rest:
        rest = rest[sock.send(rest, flags) :]


def _renew(sock: socket.socket) -> None:
    """WASI's sockets get one attempt to connect, so another takes this one's place. It gets the descriptor that was freed last."""
    plain = socket.SocketType
    options = [(level, name, plain.getsockopt(sock, level, name, size)) for level, name, size in KEPT_OPTIONS]
    timeout, address = sock.gettimeout(), plain.getsockname(sock)
    kind = sock.family, sock.type, sock.proto
    plain.close(sock)
    plain.__init__(sock, *kind)
    plain.settimeout(sock, timeout)
    for option in options:
        plain.setsockopt(sock, *option)
    plain.bind(sock, address)


def _connect_ex(sock: socket.socket, address: object, /) -> int:
    if sock in _connecting and sock.fileno() >= 0:
        code = _outcome_of_connect(sock, sock.gettimeout())
        return errno.EALREADY if code == errno.EAGAIN else code
    if socket.SocketType.getsockopt(sock, socket.SOL_SOCKET, socket.SO_ERROR):
        _renew(sock)
    timeout, probes = sock.gettimeout(), (socket.IPPROTO_TCP, TCP_KEEPCNT)
    count = socket.SocketType.getsockopt(sock, *probes)
    try:
        socket.SocketType.setsockopt(sock, *probes, AWAITS_DIAL)
        sock.settimeout(0)
        code = socket.SocketType.connect_ex(sock, address)
    finally:
        sock.settimeout(timeout)
        socket.SocketType.setsockopt(sock, *probes, count)
    if code != errno.EINPROGRESS:
        return code
    _connecting.add(sock)
    return code if timeout == 0 else _outcome_of_connect(sock, timeout)


def _connect(sock: socket.socket, address: object, /) -> None:
    if code := _connect_ex(sock, address):
        raise TimeoutError("timed out") if code == errno.EAGAIN else OSError(code, os.strerror(code))


socket.socket.connect, socket.socket.connect_ex = _connect, _connect_ex
socket.socket.getpeername = _getpeername
socket.socket._accept = _taking_turns(socket.SocketType._accept, select.POLLIN, 0)
socket.socket.recv_into = _taking_turns(_once_connected(socket.SocketType.recv_into), select.POLLIN, 2)
socket.socket.recv, socket.socket.send, socket.socket.sendall = _recv, _send, _sendall
builtin.replace(select, select=_select)
builtin.replace(time, sleep=_sleep)
select.poll = selectors.PollSelector._selector_cls = Poll
selectors.SelectSelector._select = select.select
selectors.DefaultSelector = selectors.PollSelector
