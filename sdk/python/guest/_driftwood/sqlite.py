"""What SQLite's file layer needs and WASI lacks. hooks.wat in crates/driftwood calls these."""

import _thread
import os
import time
from urllib.parse import parse_qsl, quote, urlencode

from _driftwood_arrays import memory

from . import hooks, permissions

WAL_MESSAGE = (
    b"the database has changes in its -wal file, and Driftwood has no WAL mode: "
    b"run `PRAGMA wal_checkpoint(TRUNCATE)` on it before you copy it here"
)
ENTER_POLL_S = 0.001
# No volume is larger.
ROOM_BITS_MAX = 32

# The thread that waits for a lock in each connection.
_occupants: dict[int, int] = {}
# SQLite copies it at once.
_last_uri = b""


@hooks.hook(hooks.SLEEP)
def _sleep(us: int) -> int:
    time.sleep(us / 1e6)
    return 0


@hooks.hook(hooks.OCCUPY)
def _occupy(connection: int) -> int:
    _occupants[connection] = _thread.get_ident()
    hooks.set_word(hooks.WAITING_AT, len(_occupants))
    return 0


@hooks.hook(hooks.VACATE)
def _vacate(connection: int) -> int:
    _occupants.pop(connection, None)
    hooks.set_word(hooks.WAITING_AT, len(_occupants))
    return 0


@hooks.hook(hooks.ENTER)
def _enter(connection: int) -> int:
    while _occupants.get(connection) not in (None, _thread.get_ident()):
        time.sleep(ENTER_POLL_S)
    return 0


@hooks.hook(hooks.HAS_LOG)
def _has_log(path: int) -> int:
    hooks.set_word(hooks.WAL_MESSAGE_AT, hooks.address(WAL_MESSAGE))
    return bool(path) and os.path.isfile(log := hooks.string(path) + b"-wal") and os.path.getsize(log) > 0


@hooks.hook(hooks.MADE_BY_SQLITE)
def _set_permissions(path: int) -> int:
    """A database obeys the umask, and its journal is no easier to read than it is."""
    name = hooks.string(path)
    if name.endswith(b"-journal") and os.path.exists(database := name.removesuffix(b"-journal")):
        os.chmod(name, os.stat(database).st_mode & 0o777)
    else:
        os.chmod(name, permissions.masked(0o644))
    return 0


@hooks.hook(hooks.TEMPORARY)
def _move_temporary(path: int) -> int:
    """A sort or a VACUUM needs as much room as the database, which may be far more than /tmp has."""
    directory, name = os.path.split(hooks.string(path))
    is_default = directory == b"/tmp" and "SQLITE_TMPDIR" not in os.environ
    if is_default and _room_bits(other := b"/workspace/" + name) > _room_bits(b"/tmp/" + name):
        # SQLite ends a name with two zeros.
        memory(path, len(other) + 2)[:] = other + bytes(2)
    return 0


def _room_bits(unused_path: bytes) -> int:
    """How many powers of two fit in a file there. A hole counts against the limit, and costs nothing."""
    bits = 0
    try:
        with open(unused_path, "xb", buffering=0) as file:
            os.unlink(unused_path)
            while bits < ROOM_BITS_MAX:
                file.truncate(1 << bits)
                bits += 1
    except OSError:
        pass
    return bits


@hooks.hook(hooks.URI)
def _share_memory(uri: int) -> int:
    """This SQLite would ignore `cache=shared`. Its `memdb` shares a database whose name begins with a slash."""
    global _last_uri
    name, _, query = os.fsdecode(hooks.string(uri)).partition("#")[0].partition("?")
    options = dict(parse_qsl(query))
    is_in_memory = options.pop("mode", None) == "memory" or name == "file::memory:"
    if not (name.startswith("file:") and name != "file:" and is_in_memory and options.pop("cache", None) == "shared"):
        return 0
    _last_uri = f"file:/{quote(name, safe='%')}?{urlencode(options | {'vfs': 'memdb'})}".encode()
    return hooks.address(_last_uri)
