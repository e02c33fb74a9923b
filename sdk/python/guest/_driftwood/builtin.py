"""Lets a function in Python stand in for one in C."""

import functools
import gc
import sys

# Code that has looked a member up refers to it without counting.
_replaced = []


class Builtin:
    """As a class's attribute it does not become a method, and it is copied and pickled by name."""

    def __init__(self, function, module, name):
        functools.update_wrapper(self, function)
        self.__module__, self.__name__, self.__qualname__ = module.__name__, name, name

    def __call__(self, /, *arguments, **options):
        return self.__wrapped__(*arguments, **options)

    def __get__(self, instance, owner=None):
        """Having this makes it a routine to `inspect`."""
        return self

    def __reduce__(self):
        return self.__name__


def replace(module, **functions):
    for name, function in functions.items():
        setattr(module, name, Builtin(function, module, name))


def set_members(owner, new):
    """A class in C refuses new attributes, but its dictionary does not."""
    [members] = gc.get_referents(vars(owner))
    _replaced.extend(map(members.get, new))
    members.update(new)
    sys._clear_internal_caches()
