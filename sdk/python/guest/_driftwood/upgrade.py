"""Answers the host's requests for `/.driftwood/state` in an upgrade, from two functions in main.py.

    driftwood_save()          returns all that new code needs, as bytes or text, or None while it is busy
    driftwood_restore(state)  gets those bytes in the new code, and raises an exception to refuse them

They are called in front of the program's own server, as some servers take no request with a body. If it
lacks them, and the request has the plan of an `[upgrade]`, carry/ follows that. Otherwise the program is sent
the requests like any other.
"""

import functools
import gc
import json
import socket
import sys
import traceback
import types

from . import carry
from .carry import start

# The port that those requests come from. No user's connection does.
HOST_PORT = 1

PLAN_HEADER = b"Driftwood-Upgrade"


def answer_in_front():
    """Called as a program starts, when `accept` is already the one that lets other threads run."""
    start.note_build()
    for name in ("connect", "connect_ex", "listen"):
        setattr(socket.socket, name, _ending_the_start(getattr(socket.socket, name)))
    original = socket.socket.accept
    socket.socket.accept = lambda listener: _accept(listener, original)


def _ending_the_start(original):
    @functools.wraps(original)
    def method(*arguments, **options):
        start.note(original.__name__ == "listen")
        return original(*arguments, **options)

    return method


def _accept(listener, original):
    while True:
        connection, address = original(listener)
        if address[1] != HOST_PORT:
            return connection, address
        copies = _copies_of_main()
        has_handlers = any(hasattr(copy, "driftwood_save") or hasattr(copy, "driftwood_restore") for copy in copies)
        is_by_plan = _is_by_plan(connection, has_handlers, copies[0])
        if not has_handlers and not is_by_plan:
            return connection, address
        # The event loop stands still meanwhile, so the state does not change before it has been sent.
        with connection:
            connection.setblocking(True)
            try:
                status, body = _carry_out(copies, connection, is_by_plan)
                mark = b"1, variables" if is_by_plan else b"1"
                connection.sendall(b"HTTP/1.1 %d \r\nDriftwood-State: %s\r\nContent-Length: %d\r\n\r\n" % (status, mark, len(body)))
                connection.sendall(body)
            except OSError:
                pass  # The upgrade has been called off.


def _is_by_plan(connection, has_handlers, main):
    """The old code's handlers come first. A state comes with a plan only if that has made it."""
    try:
        # The host's first piece has the whole head, and a plan is its second field.
        start = connection.recv(128, socket.MSG_PEEK)
    except OSError:
        return False
    if b"\r\n%s:" % PLAN_HEADER not in start or start.split(b" ")[1] != b"/.driftwood/state":
        return False
    return start.startswith(b"PUT") or not (has_handlers or carry.serves_state(main))


def _copies_of_main():
    """The modules that may hold the state. To import `main` runs main.py again, with variables of its own."""
    script, imported = sys.modules["__main__"], sys.modules.get("main")
    if imported is None:
        return [script]
    # With `uvicorn.run("main:app")`, the script only starts the server.
    config = getattr(sys.modules.get("uvicorn.config"), "Config", None)
    is_served = config and any(
        type(it) is config and isinstance(it.app, str) and it.app.startswith("main:") for it in gc.get_objects()
    )
    return [imported] if is_served else [script, imported]


def _carry_out(copies, connection, is_by_plan):
    with connection.makefile("rb") as request:
        is_saving, length = request.readline().startswith(b"GET"), 0
        while line := request.readline().strip():
            name, _, value = line.partition(b":")
            if name == b"Content-Length":
                length = int(value)
            elif name == PLAN_HEADER:
                plan = json.loads(value)
        state = request.read(length)
    try:
        if is_by_plan:
            main, other = [*copies, None][:2]
            return carry.give(plan, main, other) if is_saving else carry.take(plan, main, other, state)
        if is_saving:
            return _only({_save(copy.driftwood_save) for copy in copies})
        _finish(_only({copy.driftwood_restore for copy in copies})(state))
        return 200, b""
    except Exception as error:
        traceback.print_exc()
        return 500, repr(error).encode()


def _save(handler):
    state = _finish(handler())
    if state is None:
        return 503, b""
    return 200, state.encode() if isinstance(state, str) else bytes(memoryview(state))


def _only(choices):
    if len(choices) > 1:
        raise RuntimeError(
            "main.py has run twice, as `__main__` and as `main`, and either may hold the state: "
            "move the state and its handlers to another module, and import the handlers into main.py"
        )
    return choices.pop()


def _finish(result):
    """What a handler has returned, once all of it has run. The event loop stands still, so it cannot wait."""
    if isinstance(result, types.CoroutineType):
        try:
            result.send(None)
        except StopIteration as end:
            return _finish(end.value)
        result.close()
    if isinstance(result, (types.GeneratorType, types.AsyncGeneratorType)) or hasattr(result, "__await__"):
        raise TypeError("`driftwood_save` and `driftwood_restore` must finish without waiting or yielding")
    return result
