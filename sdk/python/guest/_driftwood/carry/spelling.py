"""Which keys the project's text spells out. Any other key of a dict is data, such as an id or a row of a file."""

import ast
import enum
import functools
import os
import sys
from typing import Any, NamedTuple

from . import source
from .kinds import Step, is_code


class Words(NamedTuple):
    # The keys of literals, and any text outside functions.
    declared: set[Any]
    # Text in functions, which may run at the start or only later.
    mentioned: set[str]
    # Attributes that are assigned to anything but `self`.
    assigned: set[str]


def words() -> Words:
    return _words(len(sys.modules))


@functools.lru_cache(1)
def _words(_modules: int) -> Words:
    found = Words(set(), set(), set())
    for path in {it["__file__"] for it in source.own_namespaces(list(sys.modules.values()))}:
        with open(os.path.join(source.root, path), "rb") as file:
            pending: list[tuple[Any, set[Any]]] = [(ast.parse(file.read()), found.declared)]
        while pending:
            node, texts = pending.pop()
            if type(node) is ast.Constant:
                texts.update([node.value] if type(node.value) is str else [])
                continue
            if type(node) is ast.Dict:
                found.declared.update(it.value for it in node.keys if type(it) is ast.Constant)
            elif type(node) is ast.Call:
                is_dict = getattr(node.func, "id", "") == "dict"
                (found.declared if is_dict else texts).update(it.arg for it in node.keywords if it.arg)
            elif type(node) is ast.Attribute and type(node.ctx) is ast.Store and getattr(node.value, "id", "") != "self":
                found.assigned.add(node.attr)
            elif isinstance(node, (*source.FUNCTIONS, ast.Lambda)):
                texts = found.mentioned
            pending += [(it, texts) for it in ast.iter_child_nodes(node)]
    return found


def is_declared(holder: type, step: Step) -> bool:
    return step[0] or not issubclass(holder, dict) or _is_spelled(step[1])


def _is_spelled(key: object) -> bool:
    if type(key) is tuple:
        return all(map(_is_spelled, key))
    return key in words().declared or isinstance(key, enum.Enum) or is_code(key)
