"""The kinds of object that are known to hold no state, so that the new code's own are as good."""

import io
import sys
from collections.abc import Callable
from typing import Any

from .fields import fields_of
from .kinds import attributes, is_code
from .source import own_namespaces
from .spelling import words

Test = Callable[[Any], bool]


def _always(_: object) -> bool:
    return True


def _has_no_cookies(client: Any) -> bool:
    return len(client.cookie_jar if hasattr(client, "cookie_jar") else client.cookies) == 0


def _has_no_result(future: Any) -> bool:
    return not future.done() or future.cancelled() or future._exception is None and future._result is None


def _is_file_without_position(file: Any) -> bool:
    raw = getattr(getattr(file, "buffer", file), "raw", file)
    return isinstance(raw, io.FileIO) and (raw.closed or not raw.readable() or "a" in raw.mode)


def _is_database_in_files(connection: Any) -> bool:
    databases = connection.execute("pragma database_list").fetchall()
    files = [list(it.values() if isinstance(it, dict) else it)[2] for it in databases]
    return all(files)


def _kinds(package: str, names: str, test: Test = _always) -> dict[tuple[str, str], Test]:
    return {(package, name): test for name in names.split()}


# By the package and the name of a class or of one of its bases. Some hold state only at times.
KINDS = {
    **_kinds("thread", "lock RLock"),
    **_kinds("threading", "_RLock Condition Semaphore Thread"),
    **_kinds("asyncio", "Lock Condition Semaphore AbstractEventLoop AbstractServer BaseTransport StreamWriter"),
    **_kinds("asyncio", "Runner TaskGroup Handle"),
    **_kinds("asyncio", "Future", _has_no_result),
    **{(it, "Event"): lambda event: not event.is_set() for it in ("asyncio", "threading")},
    **{(it, name): lambda queue: queue.empty() for it in ("asyncio", "queue") for name in ("Queue", "SimpleQueue")},
    **_kinds("concurrent", "Executor"),
    **_kinds("logging", "Logger Formatter"),
    **_kinds("socket", "socket"),
    **_kinds("socketserver", "TCPServer"),
    **_kinds("ssl", "SSLContext"),
    **_kinds("io", "TextIOWrapper BufferedReader BufferedWriter BufferedRandom FileIO", _is_file_without_position),
    **_kinds("sqlite3", "Connection", _is_database_in_files),
    **_kinds("websockets", "Connection Server WebSocketCommonProtocol"),
    **_kinds("starlette", "WebSocket"),
    **_kinds("uvicorn", "Config Server"),
    **{(it, "BaseClient"): _has_no_cookies for it in ("httpx", "httpx2")},
    **_kinds("requests", "Session", _has_no_cookies),
    **_kinds("aiohttp", "ClientSession", _has_no_cookies),
    **_kinds("aiohttp", "WebSocketResponse"),
    **_kinds("urllib3", "PoolManager"),
    **{(it, "BaseClient"): _always for it in ("openai", "anthropic", "groq")},
}


def test_for(cls: type) -> Test | None:
    for base in cls.__mro__:
        if test := KINDS.get((str(base.__module__).partition(".")[0].lstrip("_"), base.__name__)):
            return test
    return None


def is_stateless(value: object) -> bool:
    """What a subclass of the project's has added is the caller's business."""
    test = test_for(type(value))
    try:
        return test is not None and test(value) and not _has_stored_data(value)
    except Exception:
        return False


def _has_stored_data(value: object) -> bool:
    """As after `server.history = []`. What its class has by that name is a setting."""
    cls = type(value)
    added = [name for name, it in attributes(value).items() if not hasattr(cls, name) and not is_code(it)]
    added = [it for it in added if it in words().assigned or not it.startswith("_") and _is_open_to_any(value)]
    return any(name not in fields_of(cls) for name in added)


def _is_open_to_any(value: object) -> bool:
    namespaces = own_namespaces(list(sys.modules.values())) if words().open_to_any else ()
    return any(it.get(name) is value for it in namespaces for name in words().open_to_any)
