"""Has sockets and asyncio's transports send the bytes that they were given. Importing this module applies it.

WASI has neither `sendfile` nor `sendmsg`, and a socket takes less at once than Linux's do. That
sends CPython down paths that hardly run natively, and some of them lose or change bytes.
"""

import asyncio
import errno
import socket
from asyncio import selector_events
from collections.abc import Iterable
from typing import IO, Any

from . import builtin

# Enough for one call of the host, without copying a long backlog again for each.
GATHERED_BYTES_MAX = 64 << 10
GATHERED_BUFFERS_MAX = 1024

Transport: Any = vars(selector_events)["_SelectorSocketTransport"]
_write, _writelines = Transport.write, Transport.writelines
_sendfile, _loop_sendfile = socket.socket.sendfile, asyncio.BaseEventLoop.sendfile
_sock_sendfile = asyncio.BaseEventLoop.sock_sendfile


def _frozen(data: object) -> object:
    """A transport keeps a view of what it cannot send at once, and the caller may fill that again."""
    if isinstance(data, memoryview) and type(data.obj) is bytes and data.c_contiguous and data.nbytes:
        return data.cast("B")
    return bytes(data) if isinstance(data, (bytearray, memoryview)) else data


def write(transport: object, data: object) -> None:
    _write(transport, data if type(data) is bytes else _frozen(data))


def writelines(transport: object, list_of_data: Iterable[object]) -> None:
    _writelines(transport, [data for data in map(_frozen, list_of_data) if data != b""])


def sendmsg(
    sock: socket.socket, buffers: Iterable[bytes], ancdata: Iterable[object] = (), flags: int = 0, address: object = None, /
) -> int:
    """Without this a transport drops a buffer whenever the socket is full."""
    if list(ancdata) or address is not None:
        raise OSError(errno.ENOTSUP, "sendmsg takes no ancillary data and no address on Driftwood")
    if sock.gettimeout() is None:
        return sock.send(b"".join(buffers), flags)
    gathered = bytearray()
    for buffer in buffers:
        if len(gathered) == GATHERED_BYTES_MAX:
            break
        if view := memoryview(buffer):
            gathered += view.cast("B")[: GATHERED_BYTES_MAX - len(gathered)]
    return sock.send(gathered, flags)


def _rewind(file: IO[bytes], offset: int) -> None:
    """Linux sends a real file from the offset. For 0, CPython's fallbacks send from wherever the file stands."""
    try:
        file.fileno()
    except (AttributeError, OSError):
        return
    if offset == 0 and file.seekable():
        file.seek(0)


def sendfile(sock: socket.socket, file: IO[bytes], offset: int = 0, count: int | None = None) -> int:
    _rewind(file, offset)
    return _sendfile(sock, file, offset, count)


async def loop_sendfile(loop: Any, transport: Any, file: IO[bytes], offset: int = 0, count: int | None = None, **options: bool) -> int:
    _rewind(file, offset)
    return await _loop_sendfile(loop, transport, file, offset, count, **options)


async def sock_sendfile(loop: Any, sock: socket.socket, file: IO[bytes], offset: int = 0, count: int | None = None, **options: bool) -> int:
    _rewind(file, offset)
    return await _sock_sendfile(loop, sock, file, offset, count, **options)


vars(selector_events).update(_HAS_SENDMSG=True, SC_IOV_MAX=GATHERED_BUFFERS_MAX)
builtin.set_members(Transport, {"write": write, "writelines": writelines})
builtin.set_members(socket.socket, {"sendfile": sendfile, "sendmsg": sendmsg})
builtin.set_members(asyncio.BaseEventLoop, {"sendfile": loop_sendfile, "sock_sendfile": sock_sendfile})
