"""What the project's text reaches in its libraries, and so may change there."""

import os
import re
import sys
import types
from collections.abc import Iterator
from typing import Any, NamedTuple

from . import source
from .kinds import attributes, family_of, is_code

# To parse would slow every start. What these find in a comment or a string costs only a copy.
IMPORTED = re.compile(rb"\bimport\s+(\([^)]*|(?:\\\n|.)*)")
DOTTED = re.compile(rb"(?<![\w.])([A-Za-z_]\w*(?:\.\w+)+)( *[-+*/|&]?=(?!=))?")


class Reached(NamedTuple):
    """A container, an attribute that the project assigns, or an object whose property it sets."""

    path: str
    holder: Any
    name: str
    is_assigned: bool


def is_container(value: object) -> bool:
    """The interpreter's own change with every import."""
    is_interpreters = value is sys.modules or value is sys.path_importer_cache
    return value is os.environ or bool(family_of(value)) and not is_interpreters


def held_by(holder: object) -> dict[str, Any]:
    return vars(holder) if type(holder) is types.ModuleType else attributes(holder)


def _is_librarys(value: Any) -> bool:
    if issubclass(type(value), types.ModuleType):
        return not any(source.own_namespaces([value]))
    if issubclass(type(value), type):
        return not source.is_own(value)
    return not (is_code(value) or is_container(value) or source.is_own(type(value)))


def reached_from(namespace: dict[str, Any]) -> Iterator[Reached]:
    """By the dotted paths in a module's text that begin with an imported name. No property runs."""
    try:
        with open(os.path.join(source.root, namespace["__file__"]), "rb") as file:
            text = file.read()
    except OSError:
        return
    imported = set(re.findall(r"\w+|\*", b" ".join(IMPORTED.findall(text)).decode(errors="replace")))
    for dotted, assignment in dict.fromkeys(DOTTED.findall(text)):
        path, *names = dotted.decode().split(".")
        holder = namespace.get(path) if path in imported or "*" in imported else None
        last = Reached(path, None, path, False)
        for count, name in enumerate(names, 1):
            if holder is None or name.startswith("__") or not _is_librarys(holder):
                break
            is_assigned = bool(assignment) and count == len(names)
            if is_assigned and isinstance(getattr(type(holder), name, None), property):
                # It may be stored anywhere in its object.
                yield last
                break
            last = Reached(f"{last.path}.{name}", holder, name, is_assigned)
            holder = held_by(holder).get(name)
            if is_assigned or is_container(holder):
                yield last
