"""Fits the carried instances of a class to the fields that the new code gives it."""

from typing import Any

from .fields import conforms, fields_of, set_field, values_of
from .kinds import attributes, family_of, is_scalar, native_base
from .packing import describe
from .rebuilding import CannotCarry
from .start import are_equal

# What the old code says of a class: its form, and by field whether it is there at once, its hint, and
# its first value in a list, if that is known.
Shape = tuple[str, dict[str, tuple[bool, str | None, list[Any]]]]

# By the module that gives a class its `__setstate__`.
FORMS: dict[str | None, str] = {"dataclasses": "frozen with slots", "pydantic.main": "a model"}


def form_of(cls: type) -> str:
    """The state of a class of another form would be misread."""
    maker = getattr(getattr(cls, "__setstate__", None), "__module__", None)
    return FORMS.get(maker, f"based on `{native_base(cls).__name__}`")


def shape_of(cls: type) -> Shape:
    fields = {}
    for name, it in fields_of(cls).items():
        # Any other factory may draw an id, or do anything else.
        is_pure = it.make_first in (list, dict, set) or str(getattr(it.make_first, "__module__", "")).startswith(
            __package__ or ""
        )
        is_pure = is_pure or _is_plain_default(it.make_first)
        first = [it.make_first()] if it.make_first and is_pure else []
        is_plain = all(_is_plain(value) for value in first)
        fields[name] = it.is_there_at_once, it.hint, first if is_plain else []
    return form_of(cls), fields


def _is_plain_default(make: Any) -> bool:
    """A literal, or a default of pydantic's that needs no factory of the project's."""
    function = getattr(make, "func", None)
    factory = getattr(getattr(function, "__self__", None), "default_factory", None)
    return function is not None and factory in (None, list, dict, set)


def _is_plain(value: Any) -> bool:
    """Whether any code can load it."""
    if type(value) is dict:
        return all(map(_is_plain, value.items()))
    if type(value) in (list, set, tuple):
        return all(map(_is_plain, value))
    return type(value).__module__ == "builtins" and (is_scalar(value) or bool(family_of(value)))


def adapt(cls: type, instances: list[Any], shape: Shape) -> None:
    """Refuses what the new code would misread. A field that is gone may only have held its first value."""
    (form, old), new, holds = shape, fields_of(cls), f"holds a `{cls.__name__}`"
    if form != form_of(cls):
        raise CannotCarry(f"{holds}, which is {form}, but {form_of(cls)} in the code that takes it")
    gone = sorted(old.keys() - new.keys())
    added = [name for name, it in new.items() if it.is_there_at_once and not (name in old and old[name][0])]
    retyped = {
        name: it.expected() for name, it in new.items() if it.expected and name in old and old[name][1] != it.hint
    }
    for instance in instances if gone or added or retyped else ():
        has = values_of(instance)
        for name in (it for it in gone if it in has):
            if not any(are_equal(it, has[name]) for it in old[name][2]):
                raise CannotCarry(f"{holds} with `{name}`, which the code that takes it lacks")
            if name in attributes(instance):
                object.__delattr__(instance, name)
        for name, expected in retyped.items():
            if name in has and not conforms(has[name], expected):
                raise CannotCarry(
                    f"{holds} whose `{name}` is {describe(has[name])}, but `{new[name].hint}` in the code that takes it"
                )
        for name in (it for it in added if it not in has):
            if name in (has.get("__pydantic_extra__") or ()):
                raise CannotCarry(f"{holds} with `{name}` as an extra, which is a field in the code that takes it")
            if make_first := new[name].make_first:
                set_field(instance, name, make_first())
            elif new[name].is_computed or not hasattr(instance, name):
                raise CannotCarry(f"{holds} without `{name}`, which has no default")
    for name in [it for it in old if isinstance(getattr(cls, it, None), property)]:
        if not all(_still_reads(it, name) for it in instances):
            raise CannotCarry(f"{holds} with `{name}`, which is a property that reads something else in the code that takes it")


def _still_reads(instance: object, name: str) -> bool:
    stored = attributes(instance)
    return name not in stored or (read := getattr(instance, name)) is stored[name] or are_equal(stored[name], read)
