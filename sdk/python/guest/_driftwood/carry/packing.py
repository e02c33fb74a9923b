"""Turns variables into bytes and back. They share one pickle, so what was one object stays one."""

import collections
import io
import pickle
import types
from collections.abc import Iterator
from typing import Any

from .hidden import hides_state
from .kinds import attributes, family_of, is_code, is_scalar, package_of
from .project import fields_of, is_own

# Their objects stand for a wait or a connection, even those that can be pickled.
LIVE_PACKAGES = {"asyncio", "concurrent", "contextvars", "queue", "socket", "thread", "threading"}
# How far into an object to look for containers that could be carried by a dotted path.
PART_STEPS_MAX = 3


class CannotCarry(Exception):
    """Says why, as what follows a variable's name."""


class WithoutFactory(dict):
    """A `defaultdict` whose factory has no name. It can only be poured into the new code's own."""


class Packer(pickle.Pickler):
    def __init__(self) -> None:
        self.file = io.BytesIO()
        self._instances: list[object] = []
        super().__init__(self.file, pickle.HIGHEST_PROTOCOL)

    def reducer_override(self, value: Any) -> Any:
        if package_of(value) in LIVE_PACKAGES:
            raise TypeError(f"it holds {describe(value)}")
        if type(value) is collections.defaultdict and "<" in getattr(value.default_factory, "__qualname__", ""):
            return WithoutFactory, (), None, None, iter(value.items())
        if is_own(type(value)) and not is_scalar(value) and not isinstance(value, tuple):
            self._instances.append(value)
        return NotImplemented

    def add(self, value: object) -> None:
        """The value is followed by the project's objects in it, and by the fields of their classes."""
        if hides_state(value):
            raise CannotCarry("is a function with state in a cache, a closure or a default, which cannot be carried")
        if not (is_scalar(value) or is_code(value) or can_be_filled(value)):
            raise CannotCarry(f"is {describe(value)}, which cannot be carried")
        try:
            self.dump(value)
            instances, self._instances = self._instances, []
            self.dump((instances, {cls: set(fields_of(cls)) for cls in set(map(type, instances))}))
        except Exception as error:
            raise CannotCarry(f"cannot be carried: {error}") from None


class Unpacker(pickle.Unpickler):
    def __init__(self, data: bytes, main: types.ModuleType) -> None:
        super().__init__(io.BytesIO(data))
        self._main = main

    def find_class(self, module: str, name: str) -> Any:
        try:
            return super().find_class(self._main.__name__ if module in ("__main__", "main") else module, name)
        except (AttributeError, ImportError):
            path = name if module in ("__main__", "main") else f"{module}.{name}"
            raise CannotCarry(f"needs `{path}`, which the new code lacks") from None

    def take(self) -> tuple[Any, list[object], dict[type, set[str]]]:
        try:
            return self.load(), *self.load()
        except CannotCarry:
            raise
        except Exception as error:
            raise CannotCarry(f"does not fit the new code: {error!r}") from None


def describe(value: object) -> str:
    return f"an object of the class `{type(value).__name__}`"


def can_be_filled(value: object) -> bool:
    """Whether it is a container, as the project's own objects are of their attributes."""
    if is_scalar(value) or is_code(value) or isinstance(value, tuple):
        return False
    return bool(family_of(value)) or is_own(type(value)) or type(value) is types.SimpleNamespace


def why_not(value: object) -> str | None:
    try:
        Packer().add(value)
    except CannotCarry as error:
        return str(error)
    return None


def parts(name: str, value: object, seen: set[int], are_empty: bool = False) -> Iterator[str]:
    """The paths in an object that hold something and could be carried, or else the empty ones.

    Those are its containers, and in one of the project's own also its scalars.
    """
    level = [(name, value)]
    for _ in range(PART_STEPS_MAX):
        holders, level = level, []
        for path, holder in holders:
            for key, member in (holder if isinstance(holder, dict) else attributes(holder)).items():
                is_name = isinstance(key, str) and key.isidentifier() and not key.startswith("__")
                if not is_name or is_code(member):
                    continue
                if is_scalar(member):
                    if (type(holder) is dict or is_own(type(holder))) and bool(member) != are_empty:
                        yield f"{path}.{key}"
                    continue
                if id(member) in seen:
                    continue
                seen.add(id(member))
                if not family_of(member):
                    # What a library keeps in its private objects is its own business.
                    level += [] if key.startswith("_") else [(f"{path}.{key}", member)]
                elif not member if are_empty else member and not why_not(member):
                    yield f"{path}.{key}"
