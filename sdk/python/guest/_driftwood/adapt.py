"""Makes up for what the interpreter lacks in WebAssembly. Importing this module applies it all."""

import sys

from . import plaintext

# Before anything imports them. `truststore` offers a subclass of the same context.
sys.modules["ssl"] = sys.modules["truststore"] = plaintext

import asyncio
import errno
import os
import selectors
import socket
import sysconfig

DAY_S = 86_400

# An event loop keeps a pair of sockets with which other threads, and signals, wake it. Neither
# exists here, and the pair would be made by listening, which would take the program's users.
for name in ("_make_self_pipe", "_close_self_pipe", "_write_to_self", "add_signal_handler", "remove_signal_handler"):
    setattr(asyncio.SelectorEventLoop, name, lambda *arguments: None)


class Selector(selectors.DefaultSelector):
    def select(self, timeout=None):
        """Without that pair there may be nothing at all to wait for, which WASI forbids."""
        return super().select(DAY_S if timeout is None and not self._fd_to_key else timeout)


selectors.DefaultSelector = Selector


def setsockopt(self, *arguments):
    """No option changes anything here, so one that WASI lacks, like `IPV6_V6ONLY`, is no failure."""
    try:
        socket.SocketType.setsockopt(self, *arguments)
    except OSError as error:
        if error.errno != errno.ENOPROTOOPT:
            raise


socket.socket.setsockopt = setsockopt
socket.SO_REUSEPORT = 15

# WASI has no users. Libraries ask in order to check that a file is theirs, and `stat` says 0 of all.
os.getuid = os.geteuid = os.getgid = os.getegid = lambda: 0

# Debuggers and test tools tell libraries from the project's own code by these.
sysconfig._INSTALL_SCHEMES["posix_prefix"].update(stdlib="/python", platstdlib="/python", purelib="/0", platlib="/0")
