"""`MSG_PEEK` and `MSG_WAITALL`, which WASI's sockets lack. Importing this module applies it.

Bytes that were peeked at have left the host. They wait here, where polls and later reads find them.
"""

import errno
import operator
import os
import select
import socket
import weakref
from collections.abc import Callable
from typing import Any

from . import builtin, scheduler
from .permissions import replace

FLAGS = int(socket.MSG_PEEK | socket.MSG_WAITALL)

_recv, _recv_into, _close = socket.socket.recv, socket.socket.recv_into, vars(socket.socket)["_real_close"]


class Unread:
    """What a socket has received and not yet given out: bytes, and then perhaps an error."""

    def __init__(self, sock: socket.socket) -> None:
        self.descriptor = descriptor = sock.fileno()
        self.data, self.errno = bytearray(), 0
        self._owner = weakref.ref(sock, lambda _: _take(descriptor))

    def in_host(self, events: int) -> int:
        poller = scheduler.new_poll()
        poller.register(self.descriptor, events)
        return sum(found for _, found in poller.poll(0))

    def ready_events(self) -> int:
        return select.POLLIN | self.in_host(select.POLLOUT)


_unread: dict[int, Unread] = {}


def _take(descriptor: int) -> Unread | None:
    if unread := _unread.pop(descriptor, None):
        scheduler.simulated.pop(descriptor, None)
    return unread


def least_bytes(sock: socket.socket, size: int, flags: int) -> int:
    """How many a read waits for. To Linux, a socket with a timeout is one that does not block."""
    waits_for_all = flags & socket.MSG_WAITALL and not flags & socket.MSG_DONTWAIT and sock.gettimeout() is None
    return size if waits_for_all else min(size, 1)


def _fill(sock: socket.socket, unread: Unread, size: int, flags: int) -> None:
    data, least = unread.data, least_bytes(sock, size, flags)
    while not unread.errno and (len(data) < least or len(data) < size and unread.in_host(select.POLLIN)):
        try:
            more = _recv(sock, size - len(data), flags & ~FLAGS)
        except ConnectionError as error:
            more, unread.errno = b"", error.errno or errno.ECONNRESET
        if not more:
            return
        data += more


def recv(sock: socket.socket, size: int, flags: int = 0, /) -> bytes:
    if not flags & FLAGS and not (_unread and sock.fileno() in _unread):
        return _recv(sock, size, flags)
    if (size := operator.index(size)) < 0:
        raise ValueError("negative buffersize in recv")
    # While it is taken, a wait for more does not find the socket ready.
    unread = _take(sock.fileno()) or Unread(sock)
    try:
        _fill(sock, unread, size, flags)
        if unread.errno and not unread.data:
            code, unread.errno = unread.errno, 0
            raise OSError(code, os.strerror(code))
        data = bytes(unread.data[:size])
        if not flags & socket.MSG_PEEK:
            del unread.data[:size]
        return data
    finally:
        if (unread.data or unread.errno) and sock.fileno() >= 0:
            _unread[sock.fileno()] = scheduler.simulated[sock.fileno()] = unread


def recv_into(sock: socket.socket, buffer: bytearray, nbytes: int = 0, flags: int = 0) -> int:
    if not flags & FLAGS and not (_unread and sock.fileno() in _unread):
        return _recv_into(sock, buffer, nbytes, flags)
    return copy_into(buffer, nbytes, lambda size: recv(sock, size, flags))


def copy_into(buffer: bytearray, nbytes: int, receive: Callable[[int], bytes]) -> int:
    if (view := memoryview(buffer).cast("B")).readonly:
        raise TypeError("recv_into() needs a buffer that can be written")
    if nbytes > len(view):
        raise ValueError("buffer too small for requested bytes")
    data = receive(nbytes or len(view))
    view[: len(data)] = data
    return len(data)


def _real_close(sock: socket.socket) -> None:
    _take(sock.fileno())
    _close(sock)


def _unless_peeked(original: Callable[..., Any]) -> Callable[..., Any]:
    """For a call that would pass over the bytes that wait here."""

    def call(source: Any, /, *arguments: Any, **options: Any) -> Any:
        if _unread and (source.fileno() if isinstance(source, socket.socket) else source) in _unread:
            raise OSError(errno.ENOTSUP, f"on Driftwood, recv must take what MSG_PEEK has seen before {original.__name__} is called")
        return original(source, *arguments, **options)

    return call


builtin.set_members(socket.socket, {"recv": recv, "recv_into": recv_into, "_real_close": _real_close})
for name in ("detach", "recvfrom", "recvfrom_into"):
    setattr(socket.socket, name, _unless_peeked(getattr(socket.socket, name)))
replace(read=_unless_peeked(os.read))
