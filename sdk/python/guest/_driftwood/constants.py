"""Draws a library's random constants again when a program starts.

Most draws at import look like `_KEY = os.urandom(32)`. Running that one statement again costs far
less than loading the library again, and comes to the same if nothing has used the value yet.
"""

import ast
import dis
import gc
import sys
import types
import uuid
from typing import NamedTuple

IMMUTABLE = (bytes, float, int, str, uuid.UUID)


class Constant(NamedTuple):
    namespace: dict
    expression: object
    # Every module's variable that has the value, as a namespace and a name.
    places: list

    def renew(self):
        value = eval(self.expression, self.namespace)
        for namespace, name in self.places:
            namespace[name] = value


def find(module, line, importers):
    """What the statement at that line assigns, or None if running it again would not do."""
    statements = ast.parse(_source(vars(module))).body
    statement = next((node for node in statements if node.lineno <= line <= node.end_lineno), None)
    match statement:
        case ast.Assign(targets=[ast.Name(name)]) | ast.AnnAssign(target=ast.Name(name)):
            value = vars(module).get(name)
        case _:
            return None
    if type(value) not in IMMUTABLE:
        return None
    places = _variables_with(id(value))
    # Any other reference is from somewhere that cannot be updated. The probe counts this function's own.
    probe = object()
    references, own_references = map(sys.getrefcount, (value, probe))
    if references - own_references != len(places):
        return None
    for namespace, name in places:
        others = [vars(sys.modules[other]) for other in importers[namespace["__name__"]] if other in sys.modules]
        if any(_is_read_by_body(_source(each), name) for each in [namespace, *others]):
            return None
    if _is_read_by_function_that_ran({name for _, name in places}):
        return None
    return Constant(vars(module), compile(ast.Expression(statement.value), module.__file__, "eval"), places)


def _variables_with(address):
    modules = {id(module): module for module in sys.modules.values() if isinstance(module, types.ModuleType)}
    namespaces = map(vars, modules.values())
    return [(space, name) for space in namespaces for name, value in space.items() if id(value) == address]


def _source(namespace):
    path = namespace.get("__file__") or ""
    if not path.endswith(".py"):
        return b""
    with open(path, "rb") as file:
        return file.read()


def _is_read_by_body(source, name):
    """Whether the module, or a class in it, reads a variable or an attribute of that name."""

    def reads(node):
        match node:
            case ast.Name(id=read, ctx=ast.Load()) | ast.Attribute(attr=read) if read == name:
                return True
            case ast.FunctionDef() | ast.AsyncFunctionDef():
                return any(map(reads, [*node.decorator_list, node.args]))
        return any(map(reads, ast.iter_child_nodes(node)))

    return name.encode() in source and reads(ast.parse(source))


def _is_read_by_function_that_ran(names):
    """CPython rewrites a function's first instruction when it first runs."""
    functions = (each for each in gc.get_objects() if type(each) is types.FunctionType)
    readers = (function.__code__ for function in functions if not names.isdisjoint(function.__code__.co_names))
    return any(step.opname == "RESUME_CHECK" for code in readers for step in dis.get_instructions(code, adaptive=True))
