"""What the project's start has left outside its top-level names, as the factory of an app does.

What is made after the program listens belongs to a connection, a suspended function or a variable.
"""

import collections
import gc
import sys
import types
import weakref
from collections.abc import Callable, Iterable, Iterator
from typing import Any, NamedTuple

from .kinds import (
    attributes,
    family_of,
    is_code,
    is_leaf,
    is_open,
    is_scalar,
    kinds_of,
    members,
    wrapped_by,
    wraps_objects,
)
from .source import is_own, module_of
from .stateless import is_stateless

# By module and class, the dict that a framework gives a project to store in. The rest of an app is code, such as its routes.
APPS_STORES = {
    ("starlette.datastructures", "State"): "_state",
    ("aiohttp.web_app", "Application"): "_state",
    ("flask.app", "Flask"): "config",
}
# A class or a function that the start has called more often makes data, such as a table's rows.
MADE_MAX = 200

# By id, the project's functions and classes that a function has made, and its classes' instances.
_made: dict[int, Callable[[], Any]] = {}


class Spot(NamedTuple):
    """Without a `holder`, no other value can be put there."""

    name: str
    holder: Any
    key: str
    value: Any
    # The function that has it in its closure, or as an attribute.
    function: Any = None

    def identity(self) -> tuple[str, int]:
        return self.name, id(self.value if self.holder is None else self.holder)


def note() -> None:
    objects = gc.get_objects()
    counts = collections.Counter(map(id, map(type, objects)))
    kinds = {id(it) for it in kinds_of(objects) if _is_code_or_few(it, counts[id(it)])}
    closures = collections.Counter[types.CodeType]()
    for it in [it for it in objects if id(type(it)) in kinds]:
        if type(it) is types.FunctionType:
            code = it.__code__
            is_wanted = "<locals>" in code.co_qualname and closures[code] < MADE_MAX and module_of(code.co_filename) is not None
            closures.update([code] if is_wanted else [])
        elif issubclass(type(it), type):
            is_wanted = "<locals>" in it.__qualname__ and _is_own(it)
        else:
            is_wanted = not is_leaf(it)
        if is_wanted:
            _made[id(it)] = weakref.ref(it) if type(it).__weakrefoffset__ else _holding(it)


def _is_code_or_few(cls: type, instances: int) -> bool:
    return cls is types.FunctionType or issubclass(cls, type) or instances <= MADE_MAX and (_is_own(cls) or bool(_store_of(cls)))


def _store_of(cls: type) -> str | None:
    module = getattr(cls, "__module__", None)
    return APPS_STORES.get((module, cls.__name__)) if type(module) is str else None


def _is_own(cls: type) -> bool:
    return type(getattr(cls, "__module__", None)) is str and is_own(cls)


def _holding(value: object) -> Callable[[], Any]:
    """For an object with slots, which has no weak references."""
    alone = object()
    return lambda: value if sys.getrefcount(value) > sys.getrefcount(alone) else None


def forget(part: object) -> None:
    """What began as a part of something else is left to that."""
    _made.pop(id(part), None)


def spots() -> Iterator[Spot]:
    """Instances come last, since most are parts of something else."""
    alive = [it for it in (reference() for reference in _made.values()) if it is not None]
    for it in alive:
        if type(it) is types.FunctionType:
            yield from _in_function(it)
        elif issubclass(type(it), type):
            held = _public(attributes(it)).items()
            yield from [Spot(_name(_file_of(it), it.__qualname__, key), it, key, value) for key, value in held if _is_data(value)]
    for it in alive:
        if store := _store_of(type(it)):
            yield from [Spot(f"{type(it).__name__}.{store}", it, store, held) for key, held in attributes(it).items() if key == store]
        elif not is_code(it):
            yield Spot(_name(_file_of(type(it)), type(it).__qualname__, "self"), None, "self", it)


def _in_function(function: types.FunctionType) -> Iterator[Spot]:
    code = function.__code__
    maker = code.co_qualname.partition(".<locals>")[0]
    for name, cell in _public(dict(zip(code.co_freevars, function.__closure__ or (), strict=True))).items():
        try:
            yield Spot(_name(code.co_filename, maker, name), cell, "cell_contents", cell.cell_contents, function)
        except ValueError:
            continue
    for name, value in _public(vars(function)).items():
        if _is_data(value):
            yield Spot(_name(code.co_filename, code.co_qualname, name), function, name, value, function)


def _public(held: dict[str, Any]) -> dict[str, Any]:
    return {name: it for name, it in held.items() if str(name).isidentifier() and not name.startswith("__")}


def _is_data(value: object) -> bool:
    """Libraries put their own machinery on classes and functions."""
    return is_scalar(value) or bool(family_of(value)) or _is_own(type(value)) or hasattr(type(value), "__next__")


def _file_of(cls: type) -> str:
    return getattr(sys.modules.get(cls.__module__), "__file__", "")


def _name(file: str, owner: str, last: str) -> str:
    steps = [module_of(file), *owner.replace(".<locals>", "").split("."), last]
    return ".".join(it.strip("<>") for it in steps if it)


class Reach:
    """The objects that a variable answers for. A library's object does not answer for the project's code in it."""

    def __init__(self, library_depth_max: int) -> None:
        self._library_depth_max = library_depth_max
        self._met: dict[int, Any] = {}
        self._pending: list[tuple[Any, int]] = []

    def add(self, values: Iterable[object]) -> None:
        self._pending += [(it, 0) for it in values]

    def has(self, wanted: object) -> bool:
        """It walks only as far as it must."""
        while id(wanted) not in self._met and self._pending:
            value, depth = self._pending.pop()
            if id(value) in self._met or is_scalar(value) or depth and is_code(value):
                continue
            self._met[id(value)] = value
            if type(value) is types.FunctionType:
                held = [it.value for it in _in_function(value)] if module_of(value.__code__.co_filename) is not None else []
                held.append(getattr(value, "__wrapped__", None))
            elif wraps_objects(value):
                held = wrapped_by(value)
            elif is_code(value) or not is_open(value) or is_stateless(value) and not _is_own(type(value)):
                continue
            else:
                places, rest = members(value)
                held = [*places.values(), *rest]
                depth += not (family_of(value) or type(value) is tuple or _is_own(type(value)))
            self._pending += [(it, depth) for it in held if depth <= self._library_depth_max]
        return id(wanted) in self._met
