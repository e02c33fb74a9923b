"""Takes a state from code that 0.5.0 built, which says nothing of its start or of its classes.

It has saved the members of enums by their values, and some fields by their positions. Only its own classes can tell what
those meant, and it hands over any path that is in `keep`. So such a state is refused until the manifest asks for them.
"""

import enum
import io
import sys
import types
from collections.abc import Iterator
from typing import Any

from .adapting import Shape, form_of
from .fields import fields_of, values_of
from .kinds import is_code, native_base, type_name
from .packing import Instances, Packer, Unpacker, WithoutFactory
from .parts import parts_of
from .project import Place, Project, is_within
from .rebuilding import CannotCarry
from .source import is_own
from .start import UNKNOWN
from .stateless import is_stateless

OLD = "its code was built by 0.5.0"
# The attributes of a class that say what its values and positions mean.
EVIDENCE = ("_member_map_", "_fields", "__slots__")
# Pickle fills a container with these.
FILLERS = ("append", "extend", "__setitem__")


def is_evidence(name: str) -> bool:
    return "." in name and name.rpartition(".")[2] in EVIDENCE


class UnpackerByValue(Unpacker):
    def __init__(self, data: bytes, main: types.ModuleType) -> None:
        super().__init__(data, main)
        self.classes: list[type] = []
        self._overridden: list[tuple[type, str, Any]] = []

    def find_class(self, module: str, name: str) -> Any:
        found = super().find_class(module, name)
        if isinstance(found, type) and found not in self.classes:
            self.classes.append(found)
            base = native_base(found)
            for method in FILLERS if issubclass(base, (list, dict)) else ():
                if getattr(found, method, None) is not getattr(base, method, None) and hasattr(base, method):
                    self._overridden.append((found, method, vars(found).get(method)))
                    setattr(found, method, getattr(base, method))
        return found

    def restore_methods(self) -> None:
        for cls, name, method in self._overridden:
            setattr(cls, name, method) if method else delattr(cls, name)


def check_class(cls: Any, evidence: dict[tuple[Any, str], Any], name_of: dict[int, str]) -> None:
    """`evidence` has the old code's attributes, by the new code's class."""
    if cls.__module__.partition(".")[0] in sys.stdlib_module_names and not is_own(cls):
        return
    if issubclass(cls, enum.Enum):
        attribute, what = "_member_map_", "members by their values"
        old = evidence.get((cls, attribute))
        if old is None and all(isinstance(it.value, str) for it in cls):
            return
        is_same = old is not None and all(cls.__members__.get(name) is it for name, it in old.items())
    elif (
        issubclass(cls, tuple)
        and hasattr(cls, "_fields")
        or getattr(getattr(cls, "__setstate__", None), "__module__", "") == "dataclasses"
    ):
        attribute, what = "_fields" if issubclass(cls, tuple) else "__slots__", "fields by their positions"
        old = evidence.get((cls, attribute))
        is_same = old is not None and tuple(old) == tuple(getattr(cls, attribute))
    else:
        return
    holds = f"holds a `{cls.__name__}`, and {OLD}, which saves {what}"
    if old is None:
        raise CannotCarry(
            f"{holds}: add `{name_of.get(id(cls), type_name(cls))}.{attribute}` to `keep`, so that they can be checked"
        )
    if not is_same:
        raise CannotCarry(f"{holds}: upgrade to code that leaves that class as it was, and change it afterwards")


def shapes(
    value: object, own_fields: dict[type, set[str]], own: list[Any], classes: list[type]
) -> dict[type, tuple[list[Any], Shape]]:
    """It lists only the project's objects. A library's had the fields that they show."""
    instances: Instances = {}
    if any(
        fields_of(it)
        for it in classes
        if not is_own(it) and it.__module__.partition(".")[0] not in sys.stdlib_module_names
    ):
        packer = Packer()
        packer._reducers[WithoutFactory] = None, False
        packer.dump(value)
        instances = {cls: found for cls, found in packer.instances.items() if not is_own(cls)}
    for it in own:
        instances.setdefault(type(it), []).append(it)
    found: dict[type, tuple[list[Any], Shape]] = {}
    for cls, held in instances.items():
        new = fields_of(cls)
        old = own_fields.get(cls, set()) | {
            name for name, it in new.items() if not it.is_sure and cls not in own_fields
        }
        if cls not in own_fields and any(new.keys() - old - values_of(it).keys() for it in held):
            # With a field missing, one that the class does not know may be its earlier name.
            old |= {name for it in held for name in values_of(it) if name not in new and not name.startswith("__")}
        # The old hints are unknown. Only a change to an enum is sure to be one, and not a hint that was never kept to.
        hints = {
            name: it.hint for name, it in new.items() if not (it.expected and isinstance(it.expected(), enum.EnumMeta))
        }
        found[cls] = held, (form_of(cls), {name: (True, hints.get(name), []) for name in old})
    return found


def unnamed_beside(
    project: Project, kept: list[Place], dropped: set[str], beside: dict[str, str]
) -> Iterator[tuple[str, str]]:
    """Nothing shows which parts beside the kept ones have changed, so all must be named."""
    names = [it.name for it in kept]
    pending = [
        (it.name, it.value) for name in {it.variable for it in kept} if isinstance(it := project.find(name), Place)
    ]
    unnamed = {new for old, new in beside.items() if not any(is_within(new, it) for it in [*names, *dropped])}
    for path, value in pending:
        if path in dropped or path in names or is_code(value) or is_stateless(value):
            continue
        if any(is_within(it, path) for it in names):
            pending += [(part, member) for part, _, member in parts_of(path, UNKNOWN, value)]
        else:
            unnamed.add(path)
    for path in sorted(unnamed):
        place = project.find(path.rpartition(".")[0])
        if not (isinstance(place, Place) and is_code(place.value)):
            yield (
                path,
                f"lies beside a kept part, and {OLD}, which cannot tell whether it has changed: put it in `keep`, or it or its variable in `drop`",
            )


def unflushed(project: Project, dropped: list[str]) -> Iterator[tuple[str, str]]:
    """That code does not flush its files."""
    for name in dropped:
        place = project.find(name)
        file = place.value if isinstance(place, Place) else None
        is_buffered = isinstance(file, (io.TextIOWrapper, io.BufferedWriter, io.BufferedRandom)) and not getattr(
            file, "line_buffering", False
        )
        if is_buffered and file and not file.closed and file.writable() and f"{name}.buffer" not in dropped:
            yield (
                name,
                f"is an open file, and {OLD}, which does not flush it: once the program has, add `{name}.buffer` to `drop`",
            )
