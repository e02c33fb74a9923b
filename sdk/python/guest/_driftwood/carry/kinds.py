"""Tells values apart by whether they can change."""

import collections
import copyreg
import enum
import functools
import types
from typing import Any

# Those of one family can take each other's contents.
FAMILIES = ((dict,), (list, collections.deque), (set,), (bytearray,))
CONTAINERS = sum(FAMILIES, ())

PRIMITIVES = (type(None), int, float, complex, str, bytes, range, enum.Enum)
# Instances of these modules' classes never change. Most programs import few of them.
MODULES_OF_SCALARS = {"datetime", "decimal", "fractions", "ipaddress", "pathlib", "re", "uuid", "zoneinfo"}

CODE = (
    type,
    types.ModuleType,
    types.FunctionType,
    types.BuiltinFunctionType,
    types.MethodType,
    types.MethodWrapperType,
    types.GenericAlias,
    types.UnionType,
    functools.partial,
)


def package_of(value: object) -> str:
    return str(type(value).__module__).partition(".")[0].lstrip("_")


def is_code(value: object) -> bool:
    return isinstance(value, CODE) or package_of(value) in ("typing", "typing_extensions", "future__")


def is_scalar(value: object) -> bool:
    if isinstance(value, (tuple, frozenset)):
        return all(is_scalar(it) or is_code(it) for it in value)
    return isinstance(value, PRIMITIVES) or package_of(value) in MODULES_OF_SCALARS


def family_of(value: object) -> tuple[type, ...] | None:
    return next((it for it in FAMILIES if isinstance(value, it)), None)


def attributes(value: object) -> dict[str, Any]:
    """What it stores. A property may compute a copy, to which nothing could be carried."""
    found = dict(getattr(value, "__dict__", ()))
    for name in [] if isinstance(value, type) else copyreg._slotnames(type(value)):  # type: ignore[attr-defined]
        try:
            found[name] = object.__getattribute__(value, name)
        except AttributeError:
            pass
    return found
