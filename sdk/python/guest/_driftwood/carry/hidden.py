"""Finds the state that the project's classes and functions hold, which are otherwise no variables."""

import ast
import enum
import functools
import types
from collections.abc import Iterator
from typing import Any

from .kinds import family_of, is_code, is_leaf, is_scalar, wrapped_by, wraps_objects
from .source import Source, is_as_written, source_of

# What `owner` is in `owner.name = ...`, where a method assigns to its class. The last is `type(self)`.
OWN_CLASS = ("cls", "__class__", "")
CACHE = type(functools.cache(len))


def state_in(name: str, value: object, text: Source, assigned: set[tuple[str, str]]) -> Iterator[tuple[str, Any]]:
    """By dotted name. `assigned` has each `owner.name` that the project assigns."""
    if hides_state(value):
        yield name, value
    if isinstance(value, enum.EnumMeta) or not isinstance(value, (type, types.FunctionType)):
        return
    yield from _in_factories(name, value)
    # A decorator knows the function by another name.
    if isinstance(value, types.FunctionType):
        assigned = assigned | {(name.rpartition(".")[2], it) for _, it in assigned if not is_code(vars(value).get(it))}
    owners = (name.rpartition(".")[2], *(OWN_CLASS if isinstance(value, type) else ()))
    for attribute, member in list(vars(value).items()):
        path, initial = f"{name}.{attribute}", text.initial.get(f"{name}.{attribute}")
        member = getattr(member, "__func__", member) if isinstance(member, (classmethod, staticmethod)) else member
        if attribute.startswith("__") and attribute.endswith("__"):
            continue
        if any((owner, attribute) in assigned for owner in owners) or wraps_objects(member):
            yield path, member
        elif is_code(member) or isinstance(member, CACHE):
            if getattr(member, "__qualname__", "").startswith(f"{name}.") or hides_state(member):
                yield from state_in(path, member, text, assigned)
        elif initial and _may_have_changed(attribute, initial, member):
            yield path, member


def _in_factories(name: str, cls: object) -> Iterator[tuple[str, Any]]:
    """As in `field(default_factory=count().__next__)`."""
    for table in ("__dataclass_fields__", "__pydantic_fields__"):
        for key, field in vars(cls).get(table, {}).items():
            if wraps_objects(factory := field.default_factory) and not all(map(is_leaf, wrapped_by(factory))):
                yield f"{name}.{key}", factory


def _may_have_changed(attribute: str, initial: ast.expr, value: object) -> bool:
    # A descriptor keeps its state in instances, and pydantic's settings are a dict.
    if hasattr(type(value), "__get__") or attribute == "model_config":
        return False
    is_same = is_as_written(initial, value)
    return is_same is False if is_scalar(value) else not is_same


def hides_state(function: Any, seen: tuple[object, ...] = ()) -> bool:
    """In a cache, a closure or a default argument. No other code could be given that."""
    if isinstance(function, CACHE):
        return function.cache_info().currsize > 0
    if not isinstance(function, types.FunctionType) or function in seen:
        return False
    code, inner = function.__code__, [getattr(function, "__wrapped__", None)]
    if text := source_of(code.co_filename):
        defaults = [*(function.__defaults__ or ()), *(function.__kwdefaults__ or {}).values()]
        for initial, value in zip(text.defaults.get((code.co_firstlineno, code.co_name), ()), defaults, strict=False):
            # One that is given by a name is that variable's business.
            is_same = isinstance(initial, (ast.Name, ast.Attribute)) or is_as_written(initial, value)
            is_filled = family_of(value) and (is_same is False or value and not is_same)
            if is_filled or hasattr(type(value), "__next__") and not is_same:
                return True
        for name, cell in zip(code.co_freevars, function.__closure__ or (), strict=True):
            try:
                value = cell.cell_contents
            except ValueError:
                continue
            if name in text.nonlocals or not (is_scalar(value) or is_code(value) or isinstance(value, CACHE)):
                return True
            inner.append(value)
    return any(hides_state(it, (*seen, function)) for it in inner)
