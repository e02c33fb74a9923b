"""What the project's variables held when the program started, which tells state from constants.

The start ends when the program first listens or connects, since until then nobody has told it anything.
The copy shares scalars and code with the program, and keeps none of its other objects alive.
"""

import itertools
import sys
import types
from typing import Any, NamedTuple

from . import unnamed
from .hidden import hides_state
from .kinds import (
    PLAIN,
    Step,
    attributes,
    contents,
    family_of,
    is_code,
    is_leaf,
    is_open,
    is_scalar,
    members,
    type_name,
    wrapped_by,
    wraps_objects,
)
from .libraries import held_by, reached_from
from .source import is_own, own_namespaces
from .spelling import is_declared
from .stateless import is_stateless, test_for

# What lies beyond these is not copied, and so cannot be shown to be unchanged.
MEMBERS_MAX = 5000
DEPTH_MAX = 24
LIBRARY_DEPTH_MAX = 3
LIBRARY_OBJECTS_MAX = 200
UNNAMED_OBJECTS_MAX = 200

UNKNOWN: Any = object()

_modules_of_build = 0
# By the id of a module's namespace, or of a class or function.
_copies: dict[int, dict[str, Any]] | None = None
# By id, what the names were bound to in each library's module that the project has a name for.
_libraries: dict[int, dict[str, Any]] = {}
# Copies of what the project reaches in libraries, by the id of its holder and its name there.
_stored: dict[tuple[int, str], Any] = {}
# By `Spot.identity`.
_unnamed: dict[tuple[str, int], Any] = {}
_has_listened = False
failure: str | None = None
# The addresses of the objects that had several holders.
shared: set[int | None] = set()


class Origin(NamedTuple):
    """What the new code is told of one place at the old code's start. **States have these by position.**"""

    type: str
    # The program has put another object there.
    is_moved: bool
    # The first one had other holders.
    is_shared: bool
    is_same: bool
    places: "dict[Step, Origin | None] | None"
    # A list's first items, each with its object if that is still in the list.
    items: "list[tuple[Any, Origin | None]]"
    # Those of `places` that the old code's text does not spell out.
    data_keys: frozenset[Step] = frozenset()


class First:
    """One object as it was. Without `places`, its inside is unknown."""

    __slots__ = ("type", "address", "places", "rest", "length", "is_shared", "is_variable")

    def __init__(self, value: object, address: int | None) -> None:
        self.type, self.address = type(value), address
        self.places: dict[Step, Any] | None = None
        self.rest: list[Any] = []
        self.length = len(value) if type(value) in (dict, list, set) else None  # type: ignore[arg-type]
        self.is_shared = self.is_variable = False


def _members(value: Any) -> tuple[dict[Step, Any], list[Any]] | None:
    if wraps_objects(value):
        return {}, wrapped_by(value)
    if type(value) is bytearray:
        return {}, [bytes(value)]
    if type(value) is set and all(map(is_scalar, value)):
        return {}, [frozenset(value)]
    if test_for(type(value)):
        # Only a subclass of the project's can have added state.
        public = {(True, name): it for name, it in attributes(value).items() if not name.startswith("_")}
        return public if is_own(type(value)) else {}, []
    return members(value) if is_open(value) else None


class _Copier:
    def __init__(self, has_addresses: bool) -> None:
        self._has_addresses = has_addresses
        self._made: dict[int, First] = {}
        self._members_left = self._library_objects_left = 0
        self._unnamed_left = UNNAMED_OBJECTS_MAX

    def declare(self, value: object) -> Any:
        """Variables come first, so that each is copied within its own limits."""
        if is_leaf(value):
            return value
        first = self._made.get(id(value))
        if first:
            first.is_shared = True
        first = first or self._made.setdefault(id(value), First(value, id(value) if self._has_addresses else None))
        first.is_variable = True
        return first

    def fill(self, first: Any, value: object) -> Any:
        if type(first) is First and first.places is None:
            self._members_left, self._library_objects_left = MEMBERS_MAX, LIBRARY_OBJECTS_MAX
            self._fill(first, value, 0, 0)
        return first

    def add_unnamed(self, spot: unnamed.Spot) -> Any:
        if spot.holder is None and id(spot.value) in self._made:
            unnamed.forget(spot.value)
            return self._made[id(spot.value)]
        self._unnamed_left -= not is_leaf(spot.value)
        self._members_left = MEMBERS_MAX if self._unnamed_left >= 0 else 0
        self._library_objects_left = LIBRARY_OBJECTS_MAX
        return self._copy(spot.value, 0, 0)

    def shared(self) -> list[int | None]:
        return [it.address for it in self._made.values() if it.is_shared]

    def _copy(self, value: object, depth: int, library_depth: int) -> Any:
        if is_leaf(value):
            return value
        if first := self._made.get(id(value)):
            first.is_shared = True
            return first
        first = self._made[id(value)] = First(value, id(value) if self._has_addresses else None)
        self._fill(first, value, depth, library_depth)
        return first

    def _fill(self, first: First, value: Any, depth: int, library_depth: int) -> None:
        is_container = bool(family_of(value)) or first.type is tuple
        if not is_container and not is_own(first.type):
            library_depth += 1
            self._library_objects_left -= 1
            if library_depth > LIBRARY_DEPTH_MAX or self._library_objects_left < 0:
                return
        try:
            if depth > DEPTH_MAX or first.type in (dict, list, set, tuple, bytearray) and len(value) > self._members_left:
                return
            found = _members(value)
        except Exception:
            # This must never be the end of a program.
            return
        if found and len(found[0]) + len(found[1]) <= self._members_left:
            self._members_left -= len(found[0]) + len(found[1])
            first.places = {step: self._copy(it, depth + 1, library_depth) for step, it in found[0].items()}
            first.rest = [self._copy(it, depth + 1, library_depth) for it in found[1]]


def copy(value: object) -> Any:
    """Any object with equal contents is the same as this."""
    copier = _Copier(has_addresses=False)
    first = copier.fill(copier.declare(value), value)
    if type(first) is First:
        first.is_variable = False
    return first


def note_build() -> None:
    global _modules_of_build
    _modules_of_build = len(sys.modules)


def note(is_listening: bool = True) -> None:
    """This must never be the end of a program, which may never be upgraded."""
    global failure
    try:
        _note(is_listening) if not failure else None
    except Exception as error:
        failure = repr(error)


def _note(is_listening: bool) -> None:
    """A program that has connected first may make its server only afterwards."""
    global _copies, _has_listened
    if _copies is None or is_listening and not _has_listened:
        unnamed.note()
    _has_listened |= is_listening
    if _copies is not None:
        return
    _copies = {}
    later = list(itertools.islice(sys.modules.values(), _modules_of_build, None))
    holders: dict[int, dict[str, Any]] = {}
    namespaces = list(own_namespaces([sys.modules["__main__"], *later]))
    for namespace in namespaces:
        holders[id(namespace)] = dict(namespace)
        for it in holders[id(namespace)].values():
            if issubclass(type(it), (type, types.FunctionType)) and it.__module__ == namespace.get("__name__"):
                holders[id(it)] = dict(vars(it))
            elif type(it) is types.ModuleType and id(it) not in _libraries and not any(own_namespaces([it])):
                _libraries[id(it)] = dict(vars(it))
    copier, values = _Copier(has_addresses=True), []
    for holder, held in holders.items():
        names = [it for it in held if not (str(it).startswith("__") and it.endswith("__"))]
        _copies[holder] = {name: copier.declare(held[name]) for name in names}
        values += [(_copies[holder][name], held[name]) for name in names]
    for first, value in values:
        copier.fill(first, value)
    for spot in unnamed.spots():
        # To share a function would keep it from being collected.
        if spot.identity() not in _unnamed and type(spot.value) is not types.FunctionType:
            _unnamed[spot.identity()] = copier.add_unnamed(spot)
    shared.update(copier.shared())
    for _, holder, name, _ in (it for namespace in namespaces for it in reached_from(namespace)):
        if (id(holder), name) not in _stored and name in (held := held_by(holder)):
            copier = _Copier(has_addresses=True)
            _stored[id(holder), name] = copier.fill(copier.declare(held[name]), held[name])


def of_module(namespace: dict[str, Any]) -> dict[str, Any]:
    return (_copies or {}).get(id(namespace), {})


def of_code(value: object) -> dict[str, Any]:
    return (_copies or {}).get(id(value), {}) if is_code(value) else {}


def of_spot(spot: unnamed.Spot) -> Any:
    return _unnamed.get(spot.identity(), UNKNOWN)


def in_library(holder: object, name: str) -> Any:
    """Only what the project reaches, and what cannot change, is known."""
    value = _libraries.get(id(holder), {}).get(name, UNKNOWN)
    return _stored.get((id(holder), name), value if is_leaf(value) else UNKNOWN)


def at(first: Any, step: Step) -> Any:
    return (first.places or {}).get(step, UNKNOWN) if type(first) is First else UNKNOWN


def is_original(first: Any, value: object) -> bool:
    """Whether it is the object that was there, whatever that holds now."""
    if type(first) is First:
        return first.type is type(value) and first.address in (None, id(value))
    if first is value or type(first) is not type(value) or first is UNKNOWN or is_code(first):
        return first is value
    # `==` takes 1.0 for 1 and -0.0 for 0.0, and holds no NaN equal.
    return bool(first == value) if type(first) in (str, bytes, int, frozenset) else repr(first) == repr(value)


def add_in_place(first: Any, value: object, found: set[int]) -> None:
    """The ids of the objects that are still under the keys and attributes where they began."""
    if type(first) is First and id(value) not in found and is_original(first, value):
        found.add(id(value))
        now = members(value)[0] if first.places and is_open(value) else {}
        for step, it in (first.places or {}).items():
            add_in_place(it, now.get(step, UNKNOWN), found)


class Comparison:
    def __init__(self, named: set[int], is_librarys: bool = False) -> None:
        """`named` has the ids of the variables' values. Each answers for itself, wherever else it is held.

        In what a library has made, that which was not copied is the library's business, as its globals are.
        """
        self._named, self._is_librarys = named, is_librarys
        # The objects that have been met, by the ids of their copies.
        self.met: dict[int, Any] = {}

    def is_same(self, first: Any, value: object) -> bool:
        if not is_original(first, value):
            return False
        if type(first) is not First:
            return type(value) in PLAIN or not hides_state(value)
        if id(first) in self.met:
            return self.met[id(first)] is value
        self.met[id(first)] = value
        if first.places is None:
            return self._is_librarys and first.length == First(value, None).length
        if test_for(first.type) and not is_stateless(value):
            return False
        places, rest = _members(value) or ({}, [])
        if list(places) != list(first.places) or len(rest) != len(first.rest):
            return False
        pairs = zip([*first.places.values(), *first.rest], [*places.values(), *rest], strict=True)
        return all(self.is_same_part(*it) for it in pairs)

    def is_same_part(self, first: Any, value: object) -> bool:
        is_variable = type(first) is First and first.is_variable and id(value) in self._named
        return is_original(first, value) if is_variable else self.is_same(first, value)


def are_equal(one: object, other: object) -> bool:
    return Comparison(set()).is_same(copy(one), other)


def origin_of(first: Any, value: object, variable: str, made: dict[tuple[int, int], Origin]) -> Origin | None:
    if first is UNKNOWN:
        return None
    is_moved = not is_original(first, value)
    if type(first) is not First:
        inside = members(first)[0] if isinstance(first, tuple) else {}
        places = {step: origin_of(it, UNKNOWN if is_moved else it, variable, made) for step, it in inside.items()}
        return Origin(type_name(type(first)), is_moved, False, not is_moved, places or None, [])
    if (id(first), id(value)) in made:
        return made[id(first), id(value)]
    is_same = Comparison(set()).is_same(first, value)
    origin = Origin(type_name(first.type), is_moved, first.is_shared, is_same, None if first.places is None else {}, [])
    data_keys = [it for it in first.places or () if not is_declared(first.type, it, variable)]
    origin = origin._replace(data_keys=frozenset(data_keys))
    made[id(first), id(value)] = origin
    now = members(value)[0] if first.places and is_open(value) and not is_code(value) else {}
    if first.places and origin.places is not None:
        origin.places.update({step: origin_of(it, now.get(step, UNKNOWN), variable, made) for step, it in first.places.items()})
    if isinstance(value, list) and issubclass(first.type, list) and any(type(it) is First for it in first.rest):
        by_address: dict[int | None, Any] = {id(it): it for it in contents(value)}
        for it in first.rest:
            item = by_address.get(it.address) if type(it) is First else None
            origin.items.append((item, origin_of(it, item, variable, made)) if is_original(it, item) else (None, None))
    return origin
