"""Which keys the project's text spells out. Any other key of a dict is data, such as an id or a row of a file."""

import ast
import collections
import enum
import functools
import os
import sys
from collections.abc import Iterator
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
    # The names of the objects that are given attributes by names which the text does not show.
    open_to_any: set[str]
    # By name, the text that gives it its value. Modules are not told apart.
    definitions: dict[str, list[ast.AST]]


def words() -> Words:
    return _words(len(sys.modules))


@functools.lru_cache(1)
def _words(_modules: int) -> Words:
    found = Words(set(), set(), set(), set(), collections.defaultdict(list))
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
                _note_setter(node, found)
            elif type(node) is ast.Attribute and node.attr == "__dict__":
                found.open_to_any.add(_last_name(node.value))
            elif type(node) is ast.Attribute and type(node.ctx) is ast.Store and getattr(node.value, "id", "") != "self":
                found.assigned.add(node.attr)
            elif isinstance(node, (ast.stmt, ast.alias)):
                for name, text in _defined_by(node, texts is found.declared):
                    found.definitions[name].append(text)
            if isinstance(node, (*source.FUNCTIONS, ast.Lambda)):
                texts = found.mentioned
            pending += [(it, texts) for it in ast.iter_child_nodes(node)]
    return found


def _note_setter(call: ast.Call, found: Words) -> None:
    match call:
        case ast.Call(ast.Name("setattr"), [_, ast.Constant(str(name)), _]):
            found.assigned.add(name)
        case ast.Call(ast.Name("setattr" | "vars"), [holder, *_]):
            found.open_to_any.add(_last_name(holder))


def _last_name(node: ast.AST) -> str:
    return getattr(node, "id", None) or getattr(node, "attr", "")


def _defined_by(node: Any, is_outside_functions: bool) -> Iterator[tuple[str, ast.AST]]:
    if isinstance(node, (*source.FUNCTIONS, ast.ClassDef)):
        yield node.name, node
    elif type(node) is ast.alias and node.asname:
        yield node.asname, ast.Name(node.name, ast.Load())
    text = node.iter if isinstance(node, ast.For) else node
    for target in [*source.targets(node), *([node.value] if type(node) is ast.Expr else [])]:
        if type(node) not in (ast.With, ast.AsyncWith, ast.Expr) and _last_name(target):
            yield _last_name(target), text
        # What a function stores in it may have been stored only after the start.
        while is_outside_functions and isinstance(target, (ast.Subscript, ast.Attribute, ast.Call)):
            is_call, target = isinstance(target, ast.Call), getattr(target, "func", None) or target.value  # type: ignore[union-attr]
            if not is_call and _last_name(target):
                yield _last_name(target), text


def words_of(path: str) -> set[Any]:
    """Those of the text that gives a variable its value, and of all that this uses."""
    return _words_of(path, len(sys.modules))


@functools.cache
def _words_of(path: str, _modules: int) -> set[Any]:
    names, found = path.split("."), set()
    for name in names:
        for node in (it for text in words().definitions.get(name, ()) for it in ast.walk(text)):
            if type(node) is ast.Constant:
                found.add(node.value)
            elif type(node) is ast.keyword:
                found.add(node.arg)
            elif _is_read(node) and _last_name(node) not in names:
                names.append(_last_name(node))
    return found


def _is_read(node: ast.AST) -> bool:
    return type(getattr(node, "ctx", None)) is ast.Load and _last_name(node) in words().definitions


def is_declared(holder: type, step: Step, variable: str) -> bool:
    return step[0] or not issubclass(holder, dict) or _is_spelled(step[1], variable)


def is_mentioned(key: object) -> bool:
    """Whether any of the project's text has it."""
    if type(key) is tuple:
        return all(map(is_mentioned, key))
    return key in words().declared or key in words().mentioned or isinstance(key, enum.Enum) or is_code(key)


def _is_spelled(key: object, variable: str) -> bool:
    if type(key) is tuple:
        return all(_is_spelled(it, variable) for it in key)
    return key in words().declared and key in words_of(variable) or isinstance(key, enum.Enum) or is_code(key)
