"""Python's end of hooks.wat and files.wat in crates/driftwood, which the build has patched into the interpreter."""

import itertools
from collections.abc import Callable

from _driftwood_arrays import memory

# It takes a word.
Hook = Callable[..., int]

# The addresses of the words that both ends use.
HOOKS_AT, WORKING_DIRECTORY_AT, IS_NEW_AT, WAITING_AT, WAL_MESSAGE_AT = range(32, 52, 4)

STAT, MADE, SLEEP, OCCUPY, VACATE, ENTER, TEMPORARY, URI, HAS_LOG, MADE_BY_SQLITE = _NUMBERS = range(10)
_hooks: list[Hook | None] = [None for _ in _NUMBERS]


def start() -> None:
    """Called as a program starts. The build has another host."""
    set_word(HOOKS_AT, id(_hooks))


def has_started() -> bool:
    return word(HOOKS_AT) != 0


def hook(number: int) -> Callable[[Hook], Hook]:
    def register(function: Hook) -> Hook:
        _hooks[number] = function
        return function

    return register


def word(at: int) -> int:
    return memory(at, 4).cast("I")[0]


def set_word(at: int, value: int) -> None:
    memory(at, 4).cast("I")[0] = value


def address(data: bytes) -> int:
    """Of its first byte. A zero follows the last."""
    return id(data) + bytes.__basicsize__ - 1


def string(at: int) -> bytes:
    """The bytes up to a zero."""
    return bytes(itertools.takewhile(bool, (memory(place, 1)[0] for place in itertools.count(at))))
