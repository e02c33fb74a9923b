"""What a pickle calls in the new code, to make objects by name and without running their classes' methods.

**States name these functions, so later releases must keep them.**
"""

import enum
import functools
import operator
from typing import Any

from .kinds import family_of, native_base
from .start import are_equal


class CannotCarry(Exception):
    """Says why, as what follows a variable's name."""


def member(cls: Any, name: str) -> Any:
    if not isinstance(cls, enum.EnumMeta) or name not in cls.__members__:
        raise CannotCarry(f"holds `{cls.__name__}.{name}`, which the code that takes it lacks")
    return cls.__members__[name]


def flags(cls: Any, names: list[str]) -> Any:
    return functools.reduce(operator.or_, [member(cls, it) for it in names], cls(0))


def named_tuple(cls: Any, values: dict[str, Any], old_defaults: dict[str, Any]) -> Any:
    if not issubclass(cls, tuple) or not hasattr(cls, "_fields"):
        raise CannotCarry(f"holds a `{cls.__name__}`, which is a named tuple in only one of the two codes")
    for name in values.keys() - cls._fields:
        if name not in old_defaults or not are_equal(old_defaults[name], values[name]):
            raise CannotCarry(f"holds a `{cls.__name__}` with `{name}`, which the code that takes it lacks")
    values = cls._field_defaults | values
    for name in set(cls._fields) - values.keys():
        raise CannotCarry(f"holds a `{cls.__name__}` without `{name}`, which has no default")
    return tuple.__new__(cls, [values[it] for it in cls._fields])


def blank(cls: Any, base: Any, options: tuple[Any, ...]) -> Any:
    """`options` are for the base's constructor, as a deque's length is."""
    if native_base(cls) is not base:
        raise CannotCarry(f"holds a `{cls.__name__}`, which is based on `{base.__name__}` in only one of the two codes")
    made = base.__new__(cls)
    if options:
        base.__init__(made, *options)
    return made


def fill(target: Any, state: tuple[dict[str, Any], list[Any]]) -> None:
    (attributes, contents), base = state, native_base(type(target))
    for name, value in attributes.items():
        try:
            object.__setattr__(target, name, value)
        except AttributeError:
            raise CannotCarry(
                f"holds a `{type(target).__name__}` with `{name}`, which the code that takes it lacks"
            ) from None
    if family_of(target):
        base.clear(target)
    if issubclass(base, dict):
        for key, item in contents:
            base.__setitem__(target, key, item)
    elif contents:
        (base.update if base is set else base.extend)(target, contents)
