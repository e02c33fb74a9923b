"""Lets a program signal itself, which is the only process that it can see. Importing this module applies it."""

import _thread
import asyncio
import errno
import operator
import os
import signal
import threading
from collections.abc import Callable
from typing import Any

from . import builtin
from .permissions import replace

IGNORED_BY_DEFAULT = (signal.SIGCHLD, signal.SIGCONT, signal.SIGPIPE, signal.SIGURG, signal.SIGWINCH, signal.SIGXFSZ)
STOPPING = (signal.SIGSTOP, signal.SIGTSTP, signal.SIGTTIN, signal.SIGTTOU)

_raise_signal = signal.raise_signal
# For each signal, an event loop and the call that it wants.
_in_loops: dict[int, tuple[asyncio.AbstractEventLoop, tuple[Any, ...]]] = {}


def kill(pid: int, number: int, /) -> None:
    if operator.index(pid) not in (0, os.getpid()):
        raise ProcessLookupError(errno.ESRCH, os.strerror(errno.ESRCH))
    if not 0 <= operator.index(number) < signal.NSIG:
        raise OSError(errno.EINVAL, os.strerror(errno.EINVAL))
    if number == 0:
        return
    loop, call = _in_loops.get(number, (None, ()))
    if loop and call and not loop.is_closed():
        loop.call_soon_threadsafe(*call)
    elif signal.getsignal(number) != signal.SIG_DFL:
        _handle_on_main_thread(signal.Signals(number))
    elif number in STOPPING:
        raise OSError(errno.ENOTSUP, "a program cannot suspend itself on Driftwood, since nothing could continue it")
    elif number not in IGNORED_BY_DEFAULT:
        # What a shell reports of a process that a signal has ended.
        os._exit(128 + number)


def _handle_on_main_thread(number: signal.Signals) -> None:
    if threading.current_thread() is threading.main_thread():
        _raise_signal(number)
    else:
        _thread.interrupt_main(number)


def add_signal_handler(loop: asyncio.AbstractEventLoop, sig: int, callback: Callable[..., Any], *arguments: Any) -> None:
    _in_loops[sig] = loop, (callback, *arguments)


def remove_signal_handler(loop: asyncio.AbstractEventLoop, sig: int) -> bool:
    return _in_loops.pop(sig, None) is not None


replace(kill=kill)
builtin.replace(signal, raise_signal=lambda signalnum, /: kill(0, signalnum))
for method in (add_signal_handler, remove_signal_handler):
    setattr(asyncio.SelectorEventLoop, method.__name__, method)
