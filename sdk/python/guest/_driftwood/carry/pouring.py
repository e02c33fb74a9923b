"""Puts carried values into the containers that the new code has made.

That code has started, and may have given its empty list to anything. So each carried container is paired
with the one in its place, if there is one, and every reference to it is pointed there.
"""

import collections
import io
import pickle
from typing import Any

from .kinds import attributes, family_of, is_code, is_scalar
from .packing import CannotCarry, WithoutFactory, can_be_filled, describe
from .project import fields_of

MISSING: Any = object()


class Pouring:
    def __init__(self) -> None:
        # By the carried object's id: it, the new code's, and the variable in which they are.
        self._pairs: dict[int, tuple[Any, Any, str]] = {}
        self._taken: dict[int, str] = {}
        self._file = io.BytesIO()
        self._pickler = _Redirecting(self._file, self._pairs)

    def pair(self, carried: Any, own: Any, variable: str, path: str) -> None:
        """Where the new code has nothing that can change, the carried value just takes its place."""
        if is_scalar(own) or is_code(own):
            if path == variable and own is not None and not (is_scalar(carried) or is_code(carried)):
                raise CannotCarry(f"is {describe(carried)}, but {describe(own)} in the new code")
            return
        where = "" if path == variable else f" at `{path}`"
        if not can_be_filled(own):
            raise CannotCarry(f"has {describe(own)}{where} in the new code, which cannot be filled")
        if type(carried) is not type(own) and not (family_of(own) and family_of(own) is family_of(carried)):
            raise CannotCarry(f"has {describe(carried)}{where}, but {describe(own)} in the new code")
        if id(carried) in self._pairs and self._pairs[id(carried)][1] is own:
            return
        if id(carried) in self._pairs or id(own) in self._taken:
            other = self._taken.get(id(own)) or self._taken[id(self._pairs[id(carried)][1])]
            raise CannotCarry(f"has the same object{where} as `{other}` in only one of the two codes")
        if isinstance(own, collections.deque) and len(carried) > (own.maxlen or len(carried)):
            raise CannotCarry(f"has {len(carried)} items{where}, and the new code takes {own.maxlen}")
        self._pairs[id(carried)], self._taken[id(own)] = (carried, own, variable), path
        members = [(attributes(carried), attributes(own))]
        for theirs, ours in members + ([(carried, own)] if isinstance(own, dict) else []):
            for key in [it for it in ours if it in theirs and not str(it).startswith("__")]:
                self.pair(theirs[key], ours[key], variable, f"{path}.{key}")

    def adapt(self, instance: object, old_fields: set[str]) -> None:
        """Refuses an object that the new code would misread, and gives it the defaults of new fields."""
        cls, has = type(instance), attributes(instance)
        fields = fields_of(cls)
        for name in sorted(old_fields & has.keys() - fields.keys()):
            raise CannotCarry(f"holds a `{cls.__name__}` with `{name}`, which the new class lacks")
        own = attributes(self._pairs[id(instance)][1]) if id(instance) in self._pairs else {}
        for name, is_there_at_once in fields.items():
            if is_there_at_once and name not in old_fields and name not in has and name not in own:
                if (default := _default(cls, name)) is not MISSING:
                    object.__setattr__(instance, name, default)
                elif not hasattr(instance, name):
                    raise CannotCarry(f"holds a `{cls.__name__}` without `{name}`, which has no default")

    def stage(self, variable: str, value: object) -> None:
        """Copies a variable's value, and what its containers are to hold. All must have been paired."""
        pairs = [(it, own) for it, own, owner in self._pairs.values() if owner == variable]
        try:
            self._pickler.dump((value, [(it, _contents(it), attributes(it), _added(it, own)) for it, own in pairs]))
        except CannotCarry:
            raise
        except Exception as error:
            raise CannotCarry(f"does not fit the new code: {error!r}") from None

    def pour(self, count: int) -> list[Any]:
        """Fills the containers, and returns the values in the order in which they were staged."""
        unpickler = _Redirected(io.BytesIO(self._file.getvalue()), self._pairs)
        staged = [unpickler.load() for _ in range(count)]
        for own, contents, members, added in [it for _, fillings in staged for it in fillings]:
            if contents is not None:
                own.clear()
                if isinstance(own, dict):
                    for key, item in contents:
                        own[key] = item
                else:
                    (own.update if isinstance(own, set) else own.extend)(contents)
            for name in attributes(own).keys() - members.keys() - added:
                object.__delattr__(own, name)
            for name, member in members.items():
                object.__setattr__(own, name, member)
        return [value for value, _ in staged]


def _contents(value: Any) -> list[Any] | None:
    return list(value.items() if isinstance(value, dict) else value) if family_of(value) else None


def _added(carried: object, own: object) -> set[str]:
    """The attributes that only the new code's object has. It keeps them."""
    return attributes(own).keys() - attributes(carried).keys()


def _default(cls: type, name: str) -> object:
    """A dataclass's or a pydantic model's, if that is not simply a class attribute."""
    field = getattr(cls, "__dataclass_fields__", {}).get(name)
    if field and callable(field.default_factory):
        return field.default_factory()
    if field and type(field.default).__name__ != "_MISSING_TYPE":
        return field.default
    field = getattr(cls, "__pydantic_fields__", {}).get(name)
    return field.get_default(call_default_factory=True) if field and not field.is_required() else MISSING


class _Redirecting(pickle.Pickler):
    def __init__(self, file: io.BytesIO, pairs: dict[int, Any]) -> None:
        super().__init__(file, pickle.HIGHEST_PROTOCOL)
        self._pairs = pairs

    def persistent_id(self, value: object) -> int | None:
        if id(value) in self._pairs:
            return id(value)
        if type(value) is WithoutFactory:
            raise CannotCarry("holds a `defaultdict` whose factory is a lambda or a local function")
        return None


class _Redirected(pickle.Unpickler):
    def __init__(self, file: io.BytesIO, pairs: dict[int, Any]) -> None:
        super().__init__(file)
        self._pairs = pairs

    def persistent_load(self, key: int) -> object:
        return self._pairs[key][1]
