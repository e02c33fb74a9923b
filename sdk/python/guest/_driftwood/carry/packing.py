"""Turns variables into bytes and back. They share one pickle, so what was one object stays one.

Pickle would save an enum's member by its value and some fields by their position, and would call methods that a
subclass has overridden. Those go through rebuilding.py instead. The rest is left to its code in C, for speed.
"""

import collections
import enum
import io
import pickle
import types
from collections.abc import Callable
from typing import Any

from . import rebuilding
from .fields import fields_of
from .hidden import hides_state
from .kinds import (
    MODULES_OF_SCALARS,
    OPEN_BASES,
    attributes,
    contents,
    is_code,
    is_open,
    is_scalar,
    native_base,
    package_of,
)
from .rebuilding import CannotCarry
from .source import is_own
from .start import Origin
from .stateless import test_for

# Their objects stand for a wait or a connection, even those that can be pickled.
LIVE_PACKAGES = {"asyncio", "concurrent", "contextvars", "queue", "socket", "thread", "threading"}

Instances = dict[type, list[Any]]


class WithoutFactory(dict):
    """A `defaultdict` whose factory has no name. It can only be poured into the new code's own."""


class Packer(pickle.Pickler):
    def __init__(self) -> None:
        self.file = io.BytesIO()
        # Those that have been met since this was last emptied.
        self.instances: Instances = collections.defaultdict(list)
        self._reducers: dict[type, tuple[Callable[[Any], Any] | None, bool]] = {}
        super().__init__(self.file, pickle.HIGHEST_PROTOCOL)

    def reducer_override(self, value: Any) -> Any:
        cls = type(value)
        reducer, has_fields = self._reducers.get(cls) or self._reducers.setdefault(cls, _reducer_for(value))
        if has_fields:
            self.instances[cls].append(value)
        return reducer(value) if reducer else NotImplemented

    def add(self, value: object) -> Instances:
        """The value is followed by the project's objects in it and their fields, which code of 0.5.0 reads."""
        if hides_state(value):
            raise CannotCarry("is a function with state in a cache, a closure or a default, which cannot be carried")
        if not (is_scalar(value) or is_code(value) or is_open(value)) or package_of(value) in LIVE_PACKAGES:
            raise CannotCarry(f"is {describe(value)}, which cannot be carried")
        try:
            self.dump(value)
            instances, self.instances = dict(self.instances), collections.defaultdict(list)
            own = [cls for cls in instances if is_own(cls) and not issubclass(cls, tuple)]
            self.dump(([it for cls in own for it in instances[cls]], {cls: set(fields_of(cls)) for cls in own}))
        except Exception as error:
            raise CannotCarry(f"cannot be carried: {error}") from None
        return instances


def _reducer_for(value: Any) -> tuple[Callable[[Any], Any] | None, bool]:
    """How to save those of its class, and whether they have fields to check."""
    cls = type(value)
    base = native_base(cls)
    if package_of(value) in LIVE_PACKAGES or test_for(cls) and package_of(value) != "logging":
        raise TypeError(f"it holds {describe(value)}")
    if cls is WithoutFactory:
        raise CannotCarry("holds a `defaultdict` whose factory is a lambda or a local function")
    if issubclass(cls, enum.Enum):
        return _reduce_member, False
    if cls is Origin or is_code(value) or package_of(value) in MODULES_OF_SCALARS:
        return None, False
    if base is tuple and hasattr(cls, "_fields"):
        return _reduce_named_tuple, True
    if cls is collections.defaultdict:
        return _reduce_default_dict, False
    if cls is base or cls is collections.Counter:
        return None, False
    if (
        issubclass(base, BaseException)
        and cls.__reduce__ is BaseException.__reduce__
        and base.__basicsize__ == BaseException.__basicsize__
    ):
        # Its constructor may have made `args` of something else.
        return lambda it: (base.__new__, (type(it), *it.args), attributes(it)), True
    if base not in OPEN_BASES or base is tuple:
        return None, True
    hooks = [getattr(cls, it, None) is not getattr(object, it, None) for it in ("__reduce_ex__", "__reduce__")]
    if base is object and any(hooks) and not is_own(cls):
        # A library says so how to find a logger or a singleton again.
        return None, True
    has_hooks = any(hooks) or cls.__new__ is not object.__new__ or hasattr(cls, "__setstate__")
    has_hooks = has_hooks or getattr(cls, "__getstate__", None) is not getattr(object, "__getstate__", None)
    has_slots = any(vars(it).get("__slots__") for it in cls.__mro__)
    is_model = getattr(getattr(cls, "__setstate__", None), "__module__", "") == "pydantic.main"
    return None if is_model or base is object and not has_hooks and not has_slots else _reduce_by_name, True


def _reduce_member(member: Any) -> Any:
    cls = type(member)
    if cls.__members__.get(member._name_) is member:
        # Code of 0.5.0 can call this too.
        return getattr, (cls, member._name_)
    names = [
        name
        for name, it in cls.__members__.items()
        if isinstance(it, enum.Flag) and it in member and it.value.bit_count() == 1
    ]
    if not isinstance(member, enum.Flag) or rebuilding.flags(cls, names) != member:
        raise TypeError(f"it holds a `{cls.__name__}` that has no name")
    return rebuilding.flags, (cls, names)


def _reduce_named_tuple(value: Any) -> Any:
    cls = type(value)
    values = dict(zip(cls._fields, contents(value), strict=True))
    return rebuilding.named_tuple, (cls, values, cls._field_defaults), attributes(value) or None


def _reduce_default_dict(value: Any) -> Any:
    if "<" in getattr(value.default_factory, "__qualname__", ""):
        return WithoutFactory, (), None, None, iter(value.items())
    return NotImplemented


def _reduce_by_name(value: Any) -> Any:
    base, stored = native_base(type(value)), attributes(value)
    if hasattr(value, "__setstate__") and any(package_of(it) in LIVE_PACKAGES for it in stored.values()):
        # Its own methods may know how to do without its lock.
        return NotImplemented
    options: tuple[Any, ...] = ()
    if base is collections.deque:
        options = (), value.maxlen
    elif base is collections.defaultdict:
        options = (value.default_factory,)
    return rebuilding.blank, (type(value), base, options), (stored, contents(value)), None, None, rebuilding.fill


class Unpacker(pickle.Unpickler):
    def __init__(self, data: bytes, main: types.ModuleType) -> None:
        super().__init__(io.BytesIO(data))
        self._main = main

    def find_class(self, module: str, name: str) -> Any:
        if (module, name) == ("builtins", "getattr"):
            return _attribute
        try:
            return super().find_class(self._main.__name__ if module in ("__main__", "main") else module, name)
        except (AttributeError, ImportError):
            path = name if module in ("__main__", "main") else f"{module}.{name}"
            raise CannotCarry(f"needs `{path}`, which the code that takes it lacks") from None

    def take(self) -> Any:
        try:
            return self.load()
        except CannotCarry:
            raise
        except Exception as error:
            raise CannotCarry(f"does not fit the code that takes it: {error!r}") from None


def _attribute(owner: Any, name: str) -> Any:
    is_method = callable(getattr(owner, name, None))
    return rebuilding.member(owner, name) if isinstance(owner, type) and not is_method else getattr(owner, name)


def describe(value: object) -> str:
    return f"an object of the class `{'defaultdict' if type(value) is WithoutFactory else type(value).__name__}`"


def why_not(value: object) -> str | None:
    try:
        Packer().add(value)
    except CannotCarry as error:
        return str(error)
    return None
