"""Tells values apart by whether they can change, and reads what they store without running their code."""

import collections
import copyreg
import enum
import functools
import types
from typing import Any

# Those of one family can take each other's contents.
FAMILIES = ((dict,), (list, collections.deque), (set,), (bytearray,))
# All that an instance of these holds can be read and written from outside.
OPEN_BASES = {
    object,
    tuple,
    types.SimpleNamespace,
    collections.OrderedDict,
    collections.defaultdict,
    *sum(FAMILIES, ()),
}

PLAIN = (type(None), bool, int, float, str, bytes)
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
BOUND_BUILT_INS = (types.BuiltinFunctionType, types.MethodWrapperType)

HEAP_TYPE, IMMUTABLE_TYPE = 1 << 9, 1 << 8

# The way from an object to one of its members: whether that is an attribute, and its name, key or index.
Step = tuple[bool, Any]


def kinds_of(objects: list[Any]) -> list[type]:
    """A class need not be hashable."""
    return list({id(type(it)): type(it) for it in objects}.values())


def package_of(value: object) -> str:
    return str(type(value).__module__).partition(".")[0].lstrip("_")


def is_code(value: object) -> bool:
    # `isinstance` would make a lazy proxy load what it stands for.
    return issubclass(type(value), CODE) or package_of(value) in ("typing", "typing_extensions", "future__")


def is_scalar(value: Any) -> bool:
    if issubclass(type(value), (tuple, frozenset)):
        return all(is_scalar(it) or is_code(it) for it in value)
    return issubclass(type(value), PRIMITIVES) or package_of(value) in MODULES_OF_SCALARS


def wraps_objects(value: Any) -> bool:
    """Whether it is code with an object in it, such as `notes.append`."""
    if type(value) in BOUND_BUILT_INS:
        return not is_leaf(value.__self__)
    return type(value) is functools.partial or type(value) is types.MethodType


def wrapped_by(value: Any) -> list[Any]:
    if type(value) is functools.partial:
        return [value.func, *value.args, *value.keywords.values()]
    return [value.__func__ if type(value) is types.MethodType else value.__name__, value.__self__]


def is_leaf(value: object) -> bool:
    """Whether there is nothing in it to compare."""
    return type(value) in PLAIN or is_scalar(value) or is_code(value) and not wraps_objects(value)


def family_of(value: object) -> tuple[type, ...] | None:
    return next((it for it in FAMILIES if issubclass(type(value), it)), None)


def native_base(cls: type) -> Any:
    """The nearest of its bases that stores something in C."""
    for base in cls.__mro__:
        is_python = (
            base.__flags__ & (HEAP_TYPE | IMMUTABLE_TYPE) == HEAP_TYPE
            and type(vars(base).get("__new__")) is not types.BuiltinFunctionType
            and ("__slots__" in vars(base) or base.__dictoffset__ != 0)
        )
        if not is_python and base.__basicsize__ > object.__basicsize__:
            return base
    return object


def is_open(value: object) -> bool:
    return type(base := native_base(type(value))) is type and base in OPEN_BASES


def type_name(cls: type) -> str:
    """It is the same in both codes."""
    return (
        cls.__qualname__
        if cls.__module__ in ("builtins", "__main__", "main")
        else f"{cls.__module__}.{cls.__qualname__}"
    )


def attributes(value: object) -> dict[str, Any]:
    """What it stores. A property may compute a copy, to which nothing could be carried."""
    if issubclass(type(value), type):
        return dict(vars(value))
    found: dict[str, Any] = {}
    for name in ["__dict__", *copyreg._slotnames(type(value))]:  # type: ignore[attr-defined]
        try:
            member = object.__getattribute__(value, name)
        except AttributeError:
            continue
        found.update(member if name == "__dict__" else {name: member})
    return found


def contents(value: Any) -> list[Any]:
    """A container's items, or a dict's pairs. What a subclass has overridden does not run."""
    base = native_base(type(value))
    if issubclass(base, dict):
        return [(key, dict.__getitem__(value, key)) for key in base.__iter__(value)]
    return list(base.__iter__(value)) if family_of(value) or base is tuple else []


def members(value: Any) -> tuple[dict[Step, Any], list[Any]]:
    """Those that have a place by which the other code knows them too, and the rest."""
    places: dict[Step, Any] = {(True, name): it for name, it in attributes(value).items()}
    rest = contents(value)
    if issubclass(type(value), dict):
        pairs, rest = rest, []
        for key, item in pairs:
            if type(key) is str or is_scalar(key) or is_code(key):
                places[False, key] = item
            else:
                rest += [key, item]
    elif issubclass(type(value), tuple):
        names = getattr(type(value), "_fields", range(len(rest)))
        return places | {(False, name): it for name, it in zip(names, rest, strict=True)}, []
    return places, rest


def indexed(value: Any) -> dict[Step, Any]:
    """Those with a place, and a list's items by their positions."""
    places, rest = members(value)
    return places | {(False, at): it for at, it in enumerate(rest if isinstance(value, list) else ())}


def path_to(path: str, step: Step) -> str:
    key = step[1]
    return f"{path}.{key}" if type(key) is str and key.isidentifier() else f"{path}[{key!r:.40}]"
