"""Takes the place of the package `greenlet`. Each thread is a greenlet, and no other can be made.

SQLAlchemy's `asyncio` extension cannot be imported without one, and LlamaIndex imports that whether
it uses a database or not.
"""

import threading

from .absent import LeftOut

__all__ = ["GreenletExit", "error", "getcurrent", "greenlet"]

_local = threading.local()


class GreenletExit(BaseException): ...
class error(Exception): ...


class greenlet:
    parent, dead = None, False

    def __new__(cls, *arguments, **options):
        raise LeftOut("`greenlet` cannot be used: it is native code that does not exist on Driftwood")


def getcurrent():
    if not hasattr(_local, "current"):
        _local.current = object.__new__(greenlet)
    return _local.current
