"""The project's own modules, which of their names are variables, and where a dotted path leads."""

import functools
import importlib
import itertools
import os
import sys
import types
from collections.abc import Iterable, Iterator
from typing import Any, NamedTuple

from . import source
from .hidden import hides_state, state_in
from .kinds import attributes, is_code, is_scalar
from .source import is_as_written, module_of

Namespace = dict[str, Any]

_modules_of_build = 0
# What each module's names stood for before the first user came, by the id of its namespace.
_at_first: dict[int, Namespace] | None = None


def note_start() -> None:
    global _modules_of_build
    _modules_of_build = len(sys.modules)


def note_first_user() -> None:
    """With this, a name that is assigned in a way that the text does not show is no constant."""
    global _at_first
    if _at_first is None:
        later = itertools.islice(sys.modules.values(), _modules_of_build, None)
        _at_first = {id(it): dict(it) for it in _own([sys.modules["__main__"], *later])}


def dotted(*steps: str) -> str:
    return ".".join(filter(None, steps))


def is_within(path: str, outer: str) -> bool:
    return path == outer or path.startswith(outer + ".")


def _own(modules: Iterable[object]) -> Iterator[Namespace]:
    for module in modules:
        if issubclass(type(module), types.ModuleType):
            # To ask a lazy module for an attribute would load it.
            namespace = object.__getattribute__(module, "__dict__")
            if module_of(namespace.get("__file__")) is not None:
                yield namespace


def is_own(cls: type) -> bool:
    return _class_source(cls) is not None


@functools.cache
def _class_source(cls: type) -> source.Source | None:
    return next((source.source_of(it["__file__"]) for it in _own([sys.modules.get(cls.__module__)])), None)


def fields_of(cls: type) -> dict[str, bool]:
    """The attributes that the project gives its instances, and whether each has them from the start."""
    fields: dict[str, bool] = {}
    for base in cls.__mro__:
        if text := _class_source(base):
            for name, is_there in text.fields.get(base.__qualname__.replace(".<locals>", ""), {}).items():
                fields[name] = fields.get(name, False) or is_there
    return fields


class Place(NamedTuple):
    """Where a value is. `name` begins with the module that has it, and not with one that imports it."""

    name: str
    variable: str
    holder: Any
    key: str
    value: Any


class Project:
    def __init__(self, main: types.ModuleType) -> None:
        self.main = main
        self._list_modules()

    def _list_modules(self) -> None:
        own = _own([*sys.modules.values(), self.main])
        self.modules = {module_of(it["__file__"]) or "": it for it in own}
        self.sources = {name: source.read(it["__file__"]) for name, it in self.modules.items()}

    def load_module_of(self, path: str) -> None:
        """New code may import a module only when it first needs it."""
        steps = path.split(".")
        for count in range(len(steps) - 1, 0, -1):
            name, file = ".".join(steps[:count]), source.root + "/".join(steps[:count])
            if name != "main" and any(map(os.path.isfile, [f"{file}.py", f"{file}/__init__.py"])):
                importlib.import_module(name)
                return self._list_modules()

    def find(self, path: str) -> Place | str | None:
        """A text says which variable lacks the rest of the path. With None, there is no such variable."""
        steps = path.split(".")
        for count in reversed(range(len(steps))):
            module, name = ".".join(steps[:count]), steps[count]
            if name in self.modules.get(module, ()):
                break
        else:
            return None
        module, name = self.origin(module, name)
        variable, namespace = dotted(module, name), self.modules[module]
        place = Place(variable, variable, namespace, name, namespace[name])
        for step in steps[count + 1 :]:
            holder = place.value
            if isinstance(holder, types.ModuleType) and step not in vars(holder):
                return None
            members = holder if isinstance(holder, dict) else attributes(holder)
            if step not in members:
                return place.name
            place = Place(f"{place.name}.{step}", variable, holder, step, members[step])
        return place

    def covers(self, entry: str, path: str) -> bool:
        """A variable does not stand for the module of the same name, as `agent` might for agent.py."""
        if not is_within(path, entry):
            return False
        outer, inner = self.find(entry), self.find(path)
        if not isinstance(outer, Place) or not isinstance(inner, Place) or isinstance(outer.value, types.ModuleType):
            return True
        return outer.variable == inner.variable

    def origin(self, module: str, name: str) -> tuple[str, str]:
        """Follows `from module import name` through the project."""
        for _ in self.modules:
            text = self.sources[module]
            if name not in text.imported or name in text.assigned | text.rebound:
                break
            level, other, member = text.imported[name]
            package = self.modules[module].get("__package__") or ""
            other = dotted(package.rsplit(".", level - 1)[0], other) if level else other
            if not other or member not in self.modules.get(other, ()):
                break
            module, name = other, member
        return module, name

    def rebind(self, place: Place, value: object) -> None:
        """Also under the names by which other modules have imported it."""
        if place.name == place.variable:
            for module, namespace in self.modules.items():
                for name in self.sources[module].imported.keys() & namespace.keys():
                    if dotted(*self.origin(module, name)) == place.name:
                        namespace[name] = value
        if isinstance(place.holder, dict):
            place.holder[place.key] = value
        elif isinstance(place.holder, (type, types.ModuleType)):
            setattr(place.holder, place.key, value)
        else:
            object.__setattr__(place.holder, place.key, value)

    def variables(self) -> tuple[dict[str, Any], list[str]]:
        """All that may be state, and the names of the constants."""
        variables, constants = {}, []
        assigned_from_outside = self._assigned_from_outside()
        assigned = {it for text in self.sources.values() for it in text.attributes}
        for module, namespace in self.modules.items():
            text = self.sources[module]
            at_first = (_at_first or {}).get(id(namespace), namespace)
            for name, value in list(namespace.items()):
                path = dotted(module, name)
                if name.startswith("__") and name.endswith("__") or isinstance(value, types.ModuleType):
                    continue
                was = at_first.get(name, value if name in text.assigned or "*" in text.imported else None)
                is_fixed = name in text.defined or name in text.imported
                has_changed = was is not value and not (is_fixed and name not in at_first)
                if name in text.rebound or path in assigned_from_outside or has_changed:
                    variables[path] = value
                elif name in text.defined:
                    variables.update((dotted(module, it), held) for it, held in state_in(name, value, text, assigned))
                elif name not in text.assigned and (name in text.imported or "*" in text.imported):
                    continue
                elif is_scalar(value) or name.isupper() and is_as_written(text.initial.get(name), value):
                    constants.append(path)
                elif not is_code(value) or hides_state(value):
                    variables[path] = value
        return variables, constants

    def _assigned_from_outside(self) -> set[str]:
        """As by `state.count += 1`, where the module may have been imported under another name."""
        paths: set[str] = set()
        for module, text in self.sources.items():
            for owner, name in text.attributes:
                others = [module_of(it["__file__"]) for it in _own([self.modules[module].get(owner)])]
                others += [it for it in self.modules if it.rpartition(".")[2] == owner]
                paths.update(dotted(it or "", name) for it in others)
        return paths
