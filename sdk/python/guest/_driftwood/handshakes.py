"""Finds out whether the anchor encrypts a connection on which the program has asked for TLS.
Importing this module applies it.

asyncio, AnyIO and others do TLS in buffers, and never tell `ssl` which socket those are for. So such
a handshake writes a hello, as a real one does. The socket to which the library passes it sends
nothing, and has a reply to be read at once, which says what the rule of its connection is.
"""

import os
import socket
import weakref
from collections.abc import Callable
from typing import Any

from wit_world.imports.egress import encrypts

from . import pairs, scheduler

# The header of a record of TLS, so that a server which does get a hello hangs up.
HELLO_START = b"\x16\x03\x01\x00\x10"
HELLO_BYTES = len(HELLO_START) + 16
LENGTH_BYTES = 2

# The hellos that no socket has taken yet. Each is random, so that no data can be mistaken for one.
_hellos: set[bytes] = set()
# The unread replies, and the connections on which the program has sent something, by descriptor.
_replies: dict[int, tuple[pairs.Channel, weakref.ref[socket.socket]]] = {}
_used: set[int] = set()


def refusal(sock: socket.socket) -> str:
    """Why TLS that begins on this socket now would protect nothing. Empty if it would."""
    host, port = sock.getpeername()[:2]
    if not encrypts(f"[{host}]:{port}" if ":" in host else f"{host}:{port}"):
        return (
            f"the manifest's rule for port {port} does not encrypt. Write it with `https://` or `tls://`, "
            "for a port that begins with TLS: the anchor cannot start TLS later, as STARTTLS does"
        )
    if sock.fileno() in _used:
        return (
            "the connection is in use already. The anchor encrypts it from its first byte, and cannot "
            "start TLS inside that, as STARTTLS or a tunnel through a proxy does"
        )
    return ""


def is_hello(data: bytes) -> bool:
    return data[:HELLO_BYTES] in _hellos


class Hello:
    """One handshake in buffers. The reply is the hello again, a length, and a refusal of that length."""

    def __init__(self) -> None:
        self.message, self._reply = HELLO_START + os.urandom(16), b""
        _hellos.add(self.message)

    def __del__(self) -> None:
        _hellos.discard(self.message)

    def missing_bytes(self) -> int:
        length = self._reply[HELLO_BYTES : HELLO_BYTES + LENGTH_BYTES]
        return HELLO_BYTES + LENGTH_BYTES + int.from_bytes(length) - len(self._reply)

    def handle_reply(self, data: bytes) -> None:
        self._reply += data

    def poll_refusal(self) -> str | None:
        if not self.message.startswith(self._reply[:HELLO_BYTES]):
            return "its handshake did not go straight to a socket, so nothing shows that the anchor encrypts it"
        return None if self.missing_bytes() else self._reply[HELLO_BYTES + LENGTH_BYTES :].decode()


def _reply_to(sock: socket.socket, hello: bytes) -> None:
    descriptor, channel, text = sock.fileno(), pairs.Channel(), refusal(sock).encode()
    _hellos.remove(hello)
    channel.unread += hello + len(text).to_bytes(LENGTH_BYTES) + text
    scheduler.simulated[descriptor] = channel
    _replies[descriptor] = channel, weakref.ref(sock, lambda _: _drop_reply(descriptor))


def _drop_reply(descriptor: int) -> None:
    if _replies.pop(descriptor, None):
        del scheduler.simulated[descriptor]


def _take_reply(sock: socket.socket, size: int, flags: int) -> bytes:
    unread = _replies[sock.fileno()][0].unread
    data = bytes(unread[:size])
    if not flags & socket.MSG_PEEK:
        del unread[:size]
    if not unread:
        _drop_reply(sock.fileno())
    return data


def _replacing(method: Callable[..., object]) -> Callable[..., Any]:
    """Makes a function the socket's method of the same name, and gives the one that was there."""
    name = method.__name__
    original = getattr(socket.socket, name)
    setattr(socket.socket, name, method)
    return original


def send(sock: socket.socket, data: bytes, flags: int = 0, /) -> int:
    if _hellos and memoryview(data).nbytes == HELLO_BYTES and bytes(data) in _hellos:
        _reply_to(sock, bytes(data))
        return HELLO_BYTES
    _used.add(sock.fileno())
    return _send(sock, data, flags)


def recv(sock: socket.socket, size: int, flags: int = 0, /) -> bytes:
    if _replies and sock.fileno() in _replies:
        return _take_reply(sock, size, flags)
    return _recv(sock, size, flags)


def recv_into(sock: socket.socket, buffer: bytearray, nbytes: int = 0, flags: int = 0) -> int:
    if _replies and sock.fileno() in _replies:
        view = memoryview(buffer).cast("B")
        data = _take_reply(sock, nbytes or len(view), flags)
        view[: len(data)] = data
        return len(data)
    return _recv_into(sock, buffer, nbytes, flags)


def connect(sock: socket.socket, address: object, /) -> None:
    _used.discard(sock.fileno())
    _connect(sock, address)


def connect_ex(sock: socket.socket, address: object, /) -> int:
    _used.discard(sock.fileno())
    return _connect_ex(sock, address)


def detach(sock: socket.socket) -> int:
    _drop_reply(sock.fileno())
    return _detach(sock)


def _real_close(sock: socket.socket) -> None:
    _drop_reply(sock.fileno())
    _close(sock)


_send = _replacing(send)
_recv = _replacing(recv)
_recv_into = _replacing(recv_into)
_connect = _replacing(connect)
_connect_ex = _replacing(connect_ex)
_detach = _replacing(detach)
_close = _replacing(_real_close)
