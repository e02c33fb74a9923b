"""`socket.socketpair`, with which threads wake each other's selectors. Importing this module applies it.

The original would listen, which takes the program's users. These pairs are buffers in memory,
which are kept until they are closed.
"""

import errno
import select
import socket

from . import scheduler


class End(socket.socket):
    """A real socket, which is never connected, gives it a descriptor and a timeout."""

    def __init__(self):
        super().__init__()
        self._unread, self._is_ended, self._peer = bytearray(), False, None
        scheduler.simulated[self.fileno()] = self

    def ready_events(self):
        return select.POLLOUT | (select.POLLIN if self._unread or self._is_ended else 0)

    def send(self, data, flags=0):
        if self._peer._is_ended:
            raise BrokenPipeError(errno.EPIPE, "the other end of the pair is closed")
        self._peer._unread += data
        return memoryview(data).nbytes

    def recv(self, size, flags=0):
        if flags:
            raise OSError(errno.ENOTSUP, "a pair of sockets takes no flags on Driftwood")
        deadline = scheduler.deadline_after(self.gettimeout())
        while not self.ready_events() & select.POLLIN:
            if self.gettimeout() == 0:
                raise BlockingIOError(errno.EAGAIN, "nothing has been sent")
            if not scheduler.wait(deadline, {self.fileno(): select.POLLIN}):
                raise TimeoutError("timed out")
        data = bytes(self._unread[:size])
        del self._unread[:size]
        return data

    def recv_into(self, buffer, size=0, flags=0):
        data = self.recv(size or len(buffer), flags)
        buffer[: len(data)] = data
        return len(data)

    def shutdown(self, how):
        if how != socket.SHUT_WR:
            self._is_ended = True
        if how != socket.SHUT_RD:
            self._peer._is_ended = True

    def _real_close(self):
        self.shutdown(socket.SHUT_RDWR)
        scheduler.simulated.pop(self.fileno(), None)
        super()._real_close()


def socketpair(family=None, type=socket.SOCK_STREAM, proto=0):
    if type != socket.SOCK_STREAM:
        raise OSError(errno.EPROTONOSUPPORT, "only streams come in pairs on Driftwood")
    first, second = End(), End()
    first._peer, second._peer = second, first
    return first, second


socket.socketpair = socketpair
