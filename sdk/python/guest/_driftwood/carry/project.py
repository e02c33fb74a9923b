"""The project's own modules, which of their names are variables, and where a dotted path leads."""

import ast
import functools
import gc
import importlib
import os
import sys
import types
from typing import Any, NamedTuple

from . import source, start, unnamed
from .hidden import CACHE, hides_state, state_in
from .kinds import (
    BOUND_BUILT_INS,
    attributes,
    family_of,
    is_code,
    is_leaf,
    is_scalar,
    wraps_objects,
)
from .libraries import is_container, reached_from
from .source import is_as_written, is_own, module_of, own_namespaces
from .stateless import is_stateless


def dotted(*steps: str) -> str:
    return ".".join(filter(None, steps))


def is_within(path: str, outer: str) -> bool:
    return path == outer or path.startswith(outer + ".")


class Place(NamedTuple):
    """Where a value is. `name` begins with the module that has it, and not with one that imports it."""

    name: str
    variable: str
    holder: Any
    key: str
    value: Any
    # What start.py has noted of it.
    first: Any


def _place_of(spot: unnamed.Spot) -> Place:
    return Place(spot.name, spot.name, spot.holder, spot.key, spot.value, start.of_spot(spot))


class Project:
    def __init__(self, main: types.ModuleType) -> None:
        self.main = main
        self._list_modules()

    def _list_modules(self) -> None:
        own = {id(it): it for it in own_namespaces(sys.modules.values()) if module_of(it["__file__"])}
        # A file that is imported under two names has run twice.
        self.copies = [(module_of(it["__file__"]) or "", it) for it in [*own.values(), vars(self.main)]]
        self.modules = dict(self.copies)
        self.sources = {name: source.read(it["__file__"]) for name, it in self.modules.items()}
        # A package in a folder on `sys.path` is imported without that folder's name.
        self._by_import = {it["__name__"]: name for name, it in self.copies if it["__name__"] not in self.modules}
        held = [
            (start.of_module(namespace).get(name), it) for _, namespace in self.copies for name, it in namespace.items()
        ]
        self.values = {id(it) for _, it in held}
        # Those of them that the project has assigned, and not just imported.
        assigned = [space.get(it) for name, space in self.copies for it in self.sources[name].assigned]
        self._own = {id(it) for it in assigned if type(it) is not types.ModuleType}
        # The ids of the objects that have been in one variable since the start. That answers for them.
        self.named = {id(it) for first, it in held if type(first) is start.First and start.is_original(first, it)}

    @functools.cached_property
    def spots(self) -> dict[str, list[unnamed.Spot]]:
        """By name. Whether garbage has been collected yet must decide nothing."""
        if any(map(self._may_have_changed, unnamed.spots())):
            gc.collect()
        found: dict[str, dict[object, unnamed.Spot]] = {}
        for it in unnamed.spots():
            found.setdefault(it.name, {}).setdefault(it.identity(), it)
        return {name: list(it.values()) for name, it in found.items()}

    def _is_bound_anew(self, spot: unnamed.Spot) -> bool:
        if (first := start.of_spot(spot)) is not start.UNKNOWN:
            return not start.is_original(first, spot.value)
        if type(spot.holder) is types.CellType:
            return spot.name.rpartition(".")[2] in source.read(spot.function.__code__.co_filename).nonlocals
        assigned = (name for it in self.sources.values() for owner, name in it.attributes if owner != "self")
        return spot.holder is not None and spot.key in assigned

    def _may_have_changed(self, spot: unnamed.Spot) -> bool:
        value = spot.value
        if is_stateless(value) and not is_own(type(value)):
            return False
        if self._is_bound_anew(spot):
            return True
        if isinstance(value, CACHE):
            return hides_state(value)
        return not (is_leaf(value) or id(value) in self.values or self.is_unchanged(start.of_spot(spot), value))

    def load_module_of(self, path: str, imported_as: dict[str, str]) -> str | None:
        """New code may import a module only when it first needs it. Returns why it cannot be loaded."""
        steps = path.split(".")
        folders = {os.path.join(os.path.abspath(it), "") for it in sys.path if isinstance(it, str)}
        folders = {it for it in folders if it.startswith(source.root)}
        for count in range(len(steps) - 1, 0, -1):
            for folder in sorted(folders):
                file = folder + "/".join(steps[:count])
                module = module_of(f"{file}.py")
                if module and any(map(os.path.isfile, [f"{file}.py", f"{file}/__init__.py"])):
                    names = {file.removeprefix(it).replace("/", ".") for it in folders if file.startswith(it)}
                    names = names & {imported_as[module]} if module in imported_as else names
                    if module not in self.modules:
                        if len(names) != 1:
                            return "is in a module that the new code has not loaded: import that as it starts"
                        importlib.import_module(names.pop())
                        self._list_modules()
                    return None
        return None

    def find(self, path: str) -> Place | str | None:
        """A text says which variable lacks the rest of the path. With None, there is no such variable."""
        steps = path.split(".")
        for count in reversed(range(len(steps))):
            module, name = ".".join(steps[:count]), steps[count]
            if spots := self.spots.get(dotted(module, name)):
                place = _place_of(spots[0])
                break
            module = self._by_import.get(module, module)
            if name in self.modules.get(module, ()):
                module, name = self.origin(module, name)
                variable, namespace = dotted(module, name), self.modules[module]
                place = Place(variable, variable, namespace, name, namespace[name], self._first(module, namespace, name))
                break
        else:
            return None
        variable = place.variable
        for step in steps[count + 1 :]:
            holder = place.value
            if isinstance(holder, types.ModuleType) and step not in vars(holder):
                return None
            is_key = isinstance(holder, dict) and step in holder
            held = holder if is_key else attributes(holder)
            if step not in held:
                return place.name
            first = start.of_code(holder).get(step, start.at(place.first, (not is_key, step)))
            first = start.in_library(holder, step) if first is start.UNKNOWN else first
            place = Place(f"{place.name}.{step}", variable, holder, step, held[step], first)
        return place

    def _first(self, module: str, namespace: dict[str, Any], name: str) -> Any:
        """For one that came after the start, its literal tells."""
        first = start.of_module(namespace).get(name, start.UNKNOWN)
        initial = self.sources[module].initial.get(name)
        try:
            return start.copy(ast.literal_eval(initial)) if first is start.UNKNOWN and initial else first
        except (ValueError, TypeError):
            return first

    def has_run_twice(self, place: Place) -> bool:
        module = place.variable.rpartition(".")[0]
        return sum(name == module for name, _ in self.copies) > 1

    def is_unchanged(self, first: Any, value: object) -> bool:
        return start.Comparison(self.named).is_same(first, value)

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
            other = self._by_import.get(other, other)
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
        if isinstance(place.holder, dict) and place.key in place.holder:
            dict.__setitem__(place.holder, place.key, value)
        elif isinstance(place.holder, (type, types.ModuleType)):
            setattr(place.holder, place.key, value)
        else:
            object.__setattr__(place.holder, place.key, value)

    def variables(self) -> tuple[dict[str, Place], dict[str, Any]]:
        """All that has changed since the start, or cannot be shown not to have, and the constants."""
        variables, constants = {}, {}
        assigned_from_outside = self._assigned_from_outside()
        assigned = {it for text in self.sources.values() for it in text.attributes}

        def add(place: Place, is_constant: bool = False) -> None:
            if is_constant or self.is_unchanged(place.first, place.value) and not is_stateless(place.value):
                constants[place.name] = place.value
            else:
                variables[place.name] = place

        for module, namespace in self.copies:
            text, at_first = self.sources[module], start.of_module(namespace)
            for name, value in list(namespace.items()):
                path = dotted(module, name)
                if name.startswith("__") and name.endswith("__") or issubclass(type(value), types.ModuleType):
                    continue
                is_foreign = name not in text.assigned and (name in text.imported or "*" in text.imported)
                if name in at_first:
                    is_bound_anew = not start.is_original(at_first[name], value)
                else:
                    is_written = is_foreign or name in text.assigned or name in text.defined
                    is_bound_anew = name in text.rebound or path in assigned_from_outside or not is_written
                place = Place(path, path, namespace, name, value, self._first(module, namespace, name))
                if is_bound_anew:
                    add(place)
                # A decorator may have put an object in the definition's place.
                elif name in text.defined and (is_code(value) or not (is_own(type(value)) or family_of(value))):
                    for inner, held in state_in(name, value, text, assigned):
                        found = self.find(dotted(module, inner))
                        first = found.first if isinstance(found, Place) and not hides_state(held) else start.UNKNOWN
                        add(Place(dotted(module, inner), path, None, inner, held, first))
                elif is_foreign or is_code(value) and not hides_state(value) and not wraps_objects(value):
                    continue
                else:
                    # A table may be too large to have been copied.
                    is_table = name.isupper() and not self.is_unchanged(place.first, value)
                    add(place, is_scalar(value) or is_table and bool(is_as_written(text.initial.get(name), value)))
        variables |= self._changed_in_libraries(variables)
        in_place: set[int] = set()
        for it in variables.values():
            start.add_in_place(it.first, it.value, in_place)
        # As in `remember = state["notes"].append`.
        for it in [it for it in variables.values() if type(it.value) in BOUND_BUILT_INS]:
            if start.is_original(it.first, it.value) and id(it.value.__self__) in in_place:
                del variables[it.name]
        return variables | self._unnamed(variables, constants, in_place), constants

    def _unnamed(self, variables: dict[str, Place], constants: dict[str, Any], in_place: set[int]) -> dict[str, Place]:
        """The state for which no variable answers. Only what is filled `in_place` is seen by its other holders."""
        found, reach = {}, unnamed.Reach(start.LIBRARY_DEPTH_MAX)
        reach.add([*constants.values(), *(it.value for it in variables.values())])
        named = {(id(it.holder), it.key) for it in map(self.find, variables) if isinstance(it, Place)}

        def is_answered_for(it: unnamed.Spot) -> bool:
            if it.holder is None:
                return reach.has(it.value)
            if (id(it.holder), it.key) in named or id(it.value) in in_place and not self._is_bound_anew(it):
                return True
            return type(it.holder) is types.CellType and reach.has(it.function)

        for name, spots in self.spots.items():
            for it in filter(self._may_have_changed, spots):
                if not is_answered_for(it):
                    found[name] = _place_of(it)
                    reach.add([it.value])
                    start.add_in_place(start.of_spot(it), it.value, in_place)
        return found

    def _changed_in_libraries(self, variables: dict[str, Place]) -> dict[str, Place]:
        """As by `openai.api_key = key` or `litellm.callbacks.append(log)`. Each object is named once."""
        found, met = {}, {id(it.value) for it in variables.values()}
        for module, namespace in self.modules.items():
            for path, is_assigned in sorted(self._reached_from(module, namespace).items()):
                place = self.find(dotted(module, path))
                if not isinstance(place, Place) or place.variable in variables:
                    continue
                if is_code(place.value) or is_stateless(place.value) or not is_scalar(place.value) and (id(place.value) in met or id(place.value) in self._own & self.named):
                    continue
                if not start.Comparison(self.named, is_librarys=not is_assigned).is_same(place.first, place.value):
                    met.add(id(place.value))
                    # To carry a part of the environment would put the old manifest's in place of the new.
                    found[place.name] = place._replace(first=start.UNKNOWN) if place.value is os.environ else place
        return found

    def _reached_from(self, module: str, namespace: dict[str, Any]) -> dict[str, bool]:
        """Paths into libraries, each with whether the project assigns it."""
        text = self.sources[module]
        imported = {it.partition(".")[0] for it in text.imported}

        def is_librarys(name: str) -> bool:
            is_imported = name not in text.assigned and (name in imported or "*" in imported)
            return is_imported and self.origin(module, name) == (module, name) and id(namespace[name]) not in self._own

        paths = {name: False for name, it in namespace.items() if is_container(it) and not name.startswith("__") and is_librarys(name)}
        for it in reached_from(namespace):
            if is_librarys(it.path.partition(".")[0]):
                paths[it.path] = it.is_assigned or paths.get(it.path, False)
        for owner, name in text.attributes:
            library = namespace.get(owner)
            if type(library) is types.ModuleType and not any(own_namespaces([library])):
                paths[f"{owner}.{name}"] = True
        return paths

    def _assigned_from_outside(self) -> set[str]:
        """As by `state.count += 1`, where the module may have been imported under another name."""
        paths: set[str] = set()
        for module, text in self.sources.items():
            for owner, name in text.attributes:
                others = [module_of(it["__file__"]) for it in own_namespaces([self.modules[module].get(owner)])]
                others += [it for it in self.modules if it.rpartition(".")[2] == owner]
                paths.update(dotted(it or "", name) for it in others)
        return paths
