"""The fields that a class gives its instances, whether it is the project's or a library's."""

import ast
import collections
import functools
import sys
import types
import typing
from collections.abc import Callable
from typing import Any, NamedTuple

from . import source
from .kinds import attributes, is_scalar, type_name

EMPTY = {"list": list, "dict": dict, "set": set, "tuple": tuple, "deque": collections.deque}


class Field(NamedTuple):
    is_there_at_once: bool
    is_sure: bool
    # The text of its annotation, or else the name of its first value's type. Each code has its own.
    hint: str | None
    # Makes what `hint` stands for.
    expected: Callable[[], Any] | None
    make_first: Callable[[], Any] | None
    # A constructor overwrites whatever default its class has.
    is_computed: bool = False


def fields_of(cls: Any) -> dict[str, Field]:
    return _fields_of(cls)


@functools.cache
def _fields_of(cls: type) -> dict[str, Field]:
    fields: dict[str, Field] = {}
    for at, base in reversed(list(enumerate(cls.__mro__))):
        module = sys.modules.get(base.__module__)
        # Pydantic's own bases have long files, and no fields.
        if module and not base.__module__.startswith(("pydantic.", "typing", "abc", "builtins")):
            for name, written in _written(base).items():
                if written.parameter and any(_passed_by(it) & {*written.parameter, "*"} for it in cls.__mro__[:at]):
                    written = written._replace(first=None)
                field, earlier = _field(written, vars(module)), fields.get(name)
                if field and (field.is_there_at_once or not earlier):
                    fields[name] = field
    for name, make_first in _declared(cls).items():
        earlier = fields.get(name) or Field(True, True, None, None, None)
        make_first = earlier.make_first if earlier.is_computed else make_first or earlier.make_first
        fields[name] = earlier._replace(is_there_at_once=True, make_first=make_first)
    return fields


def _source_of(cls: type) -> source.Source | None:
    try:
        return source.read(vars(sys.modules[cls.__module__])["__file__"])
    except (KeyError, OSError, SyntaxError, TypeError, ValueError):
        return None


def _written(cls: type) -> dict[str, source.Written]:
    return text.fields.get(cls.__qualname__.replace(".<locals>", ""), {}) if (text := _source_of(cls)) else {}


def _passed_by(cls: type) -> set[int | str]:
    return text.passed.get(cls.__qualname__.replace(".<locals>", ""), set()) if (text := _source_of(cls)) else set()


def _field(written: source.Written, namespace: dict[str, Any]) -> Field | None:
    make_first = _maker(written.first, namespace) if written.first else None
    hint, expected = None, None
    if written.annotation:
        hint = ast.unparse(written.annotation)
        if "ClassVar" in hint or "InitVar" in hint:
            return None
        expected = functools.partial(_evaluate, hint, namespace)
    elif make_first and (first := make_first()) is not None:
        hint, expected = type_name(type(first)), functools.partial(type, first)
    return Field(written.is_there_at_once, written.is_sure, hint, expected, make_first, written.is_set_by_constructor and written.is_sure)


def _evaluate(hint: str, namespace: dict[str, Any]) -> Any:
    try:
        found = eval(hint, dict(namespace))
        return _evaluate(found, namespace) if isinstance(found, str) else found
    except Exception:
        return Any


def _maker(node: ast.expr, namespace: dict[str, Any]) -> Callable[[], Any] | None:
    """For a literal, an empty container or a constant, which are the same for every instance."""
    if isinstance(node, ast.Call) and not node.args and not node.keywords:
        return EMPTY.get(ast.unparse(node.func).removeprefix("collections."))
    try:
        ast.literal_eval(node)
        return functools.partial(ast.literal_eval, node)
    except (ValueError, TypeError):
        name, *steps = ast.unparse(node).split(".")
    # A name in lower case may be a local, or change.
    if name in namespace and name[0].isupper() and all(map(str.isidentifier, steps)):
        value = functools.reduce(lambda it, step: getattr(it, step, node), steps, namespace[name])
        return (lambda: value) if is_scalar(value) else None
    return None


def _declared(cls: type) -> dict[str, Callable[[], Any] | None]:
    """Those of a named tuple, a dataclass, or a class of attrs or pydantic, with what makes their defaults."""

    def constant(value: object) -> Callable[[], Any]:
        return lambda: value

    found: dict[str, Callable[[], Any] | None] = {}
    if issubclass(cls, tuple):
        defaults = getattr(cls, "_field_defaults", {})
        found |= {it: constant(defaults[it]) if it in defaults else None for it in getattr(cls, "_fields", ())}
    for name, it in getattr(cls, "__dataclass_fields__", {}).items():
        if it._field_type.name == "_FIELD":
            has_default = type(it.default).__name__ not in ("_MISSING_TYPE", "FieldInfo")
            found[name] = (
                it.default_factory if callable(it.default_factory) else constant(it.default) if has_default else None
            )
    for it in getattr(cls, "__attrs_attrs__", ()):
        is_plain = type(it.default).__name__ not in ("_Nothing", "Factory")
        factory = None if getattr(it.default, "takes_self", True) else it.default.factory
        found[it.name] = constant(it.default) if is_plain else factory
    if hasattr(cls, "__pydantic_core_schema__"):
        for name, it in (getattr(cls, "__pydantic_fields__", None) or getattr(cls, "model_fields", {})).items():
            found[name] = None if it.is_required() else functools.partial(it.get_default, call_default_factory=True)
        for name, it in getattr(cls, "__private_attributes__", {}).items():
            has_default = type(it.default).__name__ != "PydanticUndefinedType"
            found[name] = it.default_factory or (functools.partial(it.get_default) if has_default else None)
    return found


def values_of(instance: Any) -> dict[str, Any]:
    if isinstance(instance, tuple):
        return dict(zip(getattr(instance, "_fields", ()), instance, strict=False))
    stored = attributes(instance)
    return stored | (stored.get("__pydantic_private__") or {})


def set_field(instance: Any, name: str, value: object) -> None:
    if name in getattr(type(instance), "__private_attributes__", ()):
        private = attributes(instance).get("__pydantic_private__") or {}
        name, value = "__pydantic_private__", private | {name: value}
    object.__setattr__(instance, name, value)


def conforms(value: Any, hint: Any) -> bool:
    """False only if it is sure not to."""
    origin, arguments = typing.get_origin(hint), typing.get_args(hint)
    if origin in (typing.Union, types.UnionType):
        return any(conforms(value, it) for it in arguments)
    if origin is typing.Literal:
        return any(type(value) is type(it) and value == it for it in arguments)
    if origin in (typing.Annotated, typing.Final):
        return conforms(value, arguments[0])
    cls = type(None) if hint is None else origin or getattr(hint, "__supertype__", hint)
    try:
        if not isinstance(value, (int, float) if cls is float else cls) or cls is int and type(value) is bool:
            return False
    except TypeError:
        return True
    if isinstance(value, dict) and len(arguments) == 2:
        return all(conforms(key, arguments[0]) and conforms(it, arguments[1]) for key, it in value.items())
    if isinstance(value, tuple) and arguments and arguments[-1] is not ... and origin is tuple:
        return len(value) == len(arguments) and all(map(conforms, value, arguments))
    if isinstance(value, (list, tuple, set, frozenset, collections.deque)) and arguments:
        return all(conforms(it, arguments[0]) for it in value)
    return True
