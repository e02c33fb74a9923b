"""Answers the host's requests for `/.driftwood/state` in an upgrade, from two functions in main.py.

    driftwood_save()          returns all that new code needs, as bytes or text, or None while it is busy
    driftwood_restore(state)  gets those bytes in the new code, and raises an exception to refuse them

They are called in front of the program's own server, as some servers take no request with a body. A
program that lacks them is sent the requests like any other.
"""

import socket
import sys
import traceback

# The port that those requests come from. No user's connection does.
HOST_PORT = 1


def answer_in_front():
    """Called as a program starts, when `accept` is already the one that lets other threads run."""
    original = socket.socket.accept
    socket.socket.accept = lambda listener: _accept(listener, original)


def _accept(listener, original):
    while True:
        connection, address = original(listener)
        main = sys.modules["__main__"]
        if address[1] != HOST_PORT or not hasattr(main, "driftwood_save") and not hasattr(main, "driftwood_restore"):
            return connection, address
        # The event loop stands still meanwhile, so the state does not change before it has been sent.
        with connection:
            connection.setblocking(True)
            try:
                status, body = _carry_out(main, connection)
                connection.sendall(b"HTTP/1.1 %d \r\nDriftwood-State: 1\r\nContent-Length: %d\r\n\r\n" % (status, len(body)))
                connection.sendall(body)
            except OSError:
                pass  # The upgrade has been called off.


def _carry_out(main, connection):
    with connection.makefile("rb") as request:
        is_saving, length = request.readline().startswith(b"GET"), 0
        while line := request.readline().strip():
            name, _, value = line.partition(b":")
            if name == b"Content-Length":
                length = int(value)
        state = request.read(length)
    try:
        if not is_saving:
            main.driftwood_restore(state)
            return 200, b""
        state = main.driftwood_save()
        if state is None:
            return 503, b""
        return 200, state.encode() if isinstance(state, str) else bytes(memoryview(state))
    except Exception as error:
        traceback.print_exc()
        return 500, repr(error).encode()
