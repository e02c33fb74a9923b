"""`socket.socketpair`, with which threads wake each other's selectors. Importing this module applies it.

The original would listen, which takes the program's users. These pairs are buffers in memory.
"""

import errno
import operator
import os
import select
import socket

from . import lookahead, scheduler


class Channel:
    """One direction of a pair. It refers to neither end, so that an end which is dropped is closed."""

    def __init__(self):
        self.unread, self.is_ended = bytearray(), False
        self.awaited_bytes = 1

    def ready_events(self):
        return select.POLLOUT | (select.POLLIN if len(self.unread) >= self.awaited_bytes or self.is_ended else 0)


def _error(number):
    return OSError(number, os.strerror(number))


class End(socket.socket):
    """A real socket, which is never connected, gives it a descriptor and a timeout."""

    def __init__(self, incoming, outgoing):
        self._incoming, self._outgoing = incoming, outgoing
        super().__init__()
        scheduler.simulated[self.fileno()] = incoming

    def _check(self, flags=0):
        if self.fileno() < 0:
            raise _error(errno.EBADF)
        if flags:
            raise OSError(errno.ENOTSUP, "a pair of sockets takes only MSG_PEEK and MSG_WAITALL on Driftwood")

    def send(self, data, flags=0):
        data = memoryview(data)
        self._check(flags)
        if self._outgoing.is_ended:
            raise _error(errno.EPIPE)
        self._outgoing.unread += data
        return data.nbytes

    def recv(self, size, flags=0):
        if (size := operator.index(size)) < 0:
            raise ValueError("negative buffersize in recv")
        self._check(flags & ~lookahead.FLAGS)
        deadline, incoming = scheduler.deadline_after(self.gettimeout()), self._incoming
        # Unlike TCP, a Unix socket does not wait for all that is peeked at.
        least = lookahead.least_bytes(self, size, 0 if flags & socket.MSG_PEEK else flags)
        while len(incoming.unread) < least and not incoming.is_ended:
            if self.gettimeout() == 0:
                raise _error(errno.EAGAIN)
            try:
                incoming.awaited_bytes = least
                is_ready = scheduler.wait(deadline, {self.fileno(): select.POLLIN}, lambda: incoming.is_ended)
            finally:
                incoming.awaited_bytes = 1
            if not is_ready and not incoming.is_ended:
                raise TimeoutError("timed out")
        data = incoming.unread[:size]
        if not flags & socket.MSG_PEEK:
            del incoming.unread[:size]
        return bytes(data)

    def recv_into(self, buffer, nbytes=0, flags=0):
        return lookahead.copy_into(buffer, nbytes, lambda size: End.recv(self, size, flags))

    def shutdown(self, how):
        self._check()
        if how not in (socket.SHUT_RD, socket.SHUT_WR, socket.SHUT_RDWR):
            raise _error(errno.EINVAL)
        self._incoming.is_ended |= how != socket.SHUT_WR
        self._outgoing.is_ended |= how != socket.SHUT_RD

    def detach(self):
        raise OSError(errno.ENOTSUP, "the descriptor of one of a pair of sockets is of no use on Driftwood")

    def _real_close(self):
        self._incoming.is_ended = self._outgoing.is_ended = True
        scheduler.simulated.pop(self.fileno(), None)
        super()._real_close()

    __del__, dup = _real_close, detach


def socketpair(family=None, type=socket.SOCK_STREAM, proto=0):
    if type != socket.SOCK_STREAM:
        raise OSError(errno.EPROTONOSUPPORT, "only streams come in pairs on Driftwood")
    there, back = Channel(), Channel()
    return End(back, there), End(there, back)


socket.socketpair = socketpair
