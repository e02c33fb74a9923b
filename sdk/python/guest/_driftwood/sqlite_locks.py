"""Takes away the locks that earlier code left on its databases. Importing this module arranges that.

WASI cannot lock a file, so SQLite makes a directory beside it. Unlike a process's lock, that outlives an
upgrade in the middle of a transaction. No other program can reach these files, so a lock on a database that this
code has not opened yet is nobody's.
"""

import _sqlite3
import contextlib
import functools
import os
from typing import Any
from urllib.parse import unquote, urlsplit

_connect = _sqlite3.connect
_opened: set[str] = set()


@functools.wraps(_connect)
def connect(database: Any, *arguments: Any, **options: Any) -> Any:
    path = os.fsdecode(database)
    with contextlib.suppress(OSError):
        path = os.path.realpath(unquote(urlsplit(path).path) if path.startswith("file:") else path)
        if path not in _opened:
            _opened.add(path)
            os.rmdir(path + ".lock")
    return _connect(database, *arguments, **options)


_sqlite3.connect = connect
