"""Gives a user's socket the address that the anchor vouches for. Importing this module applies it.

Unasked, the host says that every user is on loopback. A limit for each address would then be one for all users,
and a page for localhost alone would be open to them.
"""

import os
import select
import socket
from typing import Any

from . import builtin, scheduler
from .blocking import TCP_KEEPCNT

# As a number of keep-alive probes, it has the host take the peer's address from the request's head.
ASKS_FOR_USER = 0x7FFF_FFFE
# An anchor has the head before it announces a user, and sends it straight after.
HEAD_WAIT_S = 1.0

_plain_accept = socket.socket.accept


def start() -> None:
    """By default uvicorn believes `X-Forwarded-Proto` only from loopback. No user can forge it here."""
    os.environ.setdefault("FORWARDED_ALLOW_IPS", "*")


def accept(listener: socket.socket) -> tuple[socket.socket, Any]:
    connection, _ = _plain_accept(listener)
    wanted = {connection.fileno(): select.POLLIN}
    if not scheduler.poll(wanted, 0):
        scheduler.wait(scheduler.deadline_after(HEAD_WAIT_S), wanted)
    socket.SocketType.setsockopt(connection, socket.IPPROTO_TCP, TCP_KEEPCNT, ASKS_FOR_USER)
    return connection, connection.getpeername()


builtin.set_members(socket.socket, {"accept": accept})
