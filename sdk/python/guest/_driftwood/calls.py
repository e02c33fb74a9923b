"""Has OpenAI's and Anthropic's SDKs name each call, so that the host can tell a repeat from a new one.

Every request gets `Driftwood-Call: CALL.TRY`. In all their versions, one call is one run of the client's
`request`, and each try is made by `_build_request`. Other SDKs from their generator are the same.
"""

import functools
import importlib.machinery
import itertools
import sys
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from contextvars import ContextVar
from types import ModuleType
from typing import Any

HEADER = "Driftwood-Call"

_names = itertools.count(1)
# The name of the call that is being made, and a count of the requests that were built for it.
_current: ContextVar[tuple[int, Iterator[int]]] = ContextVar("call")

Method = Callable[..., Any]


@contextmanager
def _new_call() -> Iterator[None]:
    earlier = _current.set((next(_names), itertools.count()))
    try:
        yield
    finally:
        try:
            _current.reset(earlier)
        except ValueError:
            pass  # The collector is closing a coroutine that was dropped, in another context.


def _as_call(request: Method) -> Method:
    @functools.wraps(request)
    def method(*arguments: Any, **options: Any) -> Any:
        with _new_call():
            return request(*arguments, **options)

    return method


def _as_async_call(request: Method) -> Method:
    @functools.wraps(request)
    async def method(*arguments: Any, **options: Any) -> Any:
        with _new_call():
            return await request(*arguments, **options)

    return method


def _as_try(build_request: Method) -> Method:
    @functools.wraps(build_request)
    def method(*arguments: Any, **options: Any) -> Any:
        request = build_request(*arguments, **options)
        if call := _current.get(None):
            name, built = call
            # Middleware may build several requests in one try. Old versions have neither it nor a number.
            request.headers[HEADER] = f"{name}.{options.get('retries_taken', next(built))}"
        return request

    return method


WRAPPERS = [
    ("SyncAPIClient", "request", _as_call),
    ("AsyncAPIClient", "request", _as_async_call),
    ("BaseClient", "_build_request", _as_try),
]


def name_calls(module: ModuleType) -> None:
    """Leaves alone a module that only has the same name as these SDKs'."""
    if all(hasattr(getattr(module, owner, None), name) for owner, name, _ in WRAPPERS):
        for owner, name, wrap in WRAPPERS:
            client = getattr(module, owner)
            setattr(client, name, wrap(getattr(client, name)))


class _Finder:
    """Finds nothing of its own, but adds a step to the loading of an SDK's `_base_client`."""

    def find_spec(
        self, name: str, path: Sequence[str] | None, target: ModuleType | None = None
    ) -> importlib.machinery.ModuleSpec | None:
        if not name.endswith("._base_client"):
            return None
        specs = (finder.find_spec(name, path, target) for finder in sys.meta_path if finder is not self)
        spec = next(filter(None, specs), None)
        if spec and spec.loader:
            spec.loader = _Loader(spec.loader)  # type: ignore[assignment]
        return spec


class _Loader:
    def __init__(self, loader: Any) -> None:
        self._loader = loader

    def __getattr__(self, name: str) -> Any:
        return getattr(self._loader, name)

    def exec_module(self, module: ModuleType) -> None:
        self._loader.exec_module(module)
        name_calls(module)


sys.meta_path.insert(0, _Finder())
