"""Which files are the project's own, and what the text of one says about its names."""

import ast
import functools
import os
import sys
import types
from collections.abc import Iterable, Iterator
from typing import Any, NamedTuple

root = "/app/"

FUNCTIONS = (ast.FunctionDef, ast.AsyncFunctionDef)
CONSTRUCTORS = ("__init__", "__post_init__")


class Written(NamedTuple):
    """What a class's text says of one attribute of its instances."""

    is_there_at_once: bool = False
    # It is declared, or a constructor sets it once, whatever its arguments are.
    is_sure: bool = False
    annotation: ast.expr | None = None
    first: ast.expr | None = None
    # The position and the name of the parameter whose default `first` is.
    parameter: tuple[int, str] | None = None
    is_set_by_constructor: bool = False


class Source:
    """Reads statements only, since users wait for this, and expressions are most of a tree."""

    def __init__(self, path: str) -> None:
        with open(os.path.join(root, path), "rb") as file:
            text = file.read()
        self.serves_state = b"/.driftwood/" in text
        # Top-level names: what each import stands for, as a level, a module and a member.
        self.imported: dict[str, tuple[int, str, str]] = {}
        self.defined: set[str] = set()
        self.assigned: set[str] = set()
        # Those that a function or an endless loop assigns.
        self.rebound: set[str] = set()
        # What is assigned as `owner.name`, wherever that is.
        self.attributes: set[tuple[str, str]] = set()
        # The first values of top-level names, and of `Class.name`.
        self.initial: dict[str, ast.expr] = {}
        # Dotted names, by first line and own name.
        self.functions: dict[tuple[int, str], str] = {}
        # The default arguments, likewise.
        self.defaults: dict[tuple[int, str], list[ast.expr]] = {}
        self.nonlocals: set[str] = set()
        # The first and last line of each loop.
        self.loops: list[tuple[int, int]] = []
        # By class and name.
        self.fields: dict[str, dict[str, Written]] = {}
        # By class, the positions and names of what its constructor may pass to a base's. With `*`, it may be any.
        self.passed: dict[str, set[int | str]] = {}
        self._read(ast.parse(text, path).body, (), False)

    def _read(self, body: Iterable[ast.AST], scope: tuple[ast.AST, ...], repeats: bool) -> None:
        path = [getattr(it, "name", "") for it in scope]
        for node in body:
            if isinstance(node, (*FUNCTIONS, ast.ClassDef)):
                line = min(it.lineno for it in [node, *node.decorator_list])
                if isinstance(node, FUNCTIONS):
                    self.functions[line, node.name] = ".".join([*path, node.name])
                    self.defaults[line, node.name] = [*node.args.defaults, *filter(None, node.args.kw_defaults)]
                    if node.name == "__init__":
                        self.passed[".".join(path)] = set(_passed_on(node))
                if not scope:
                    self.defined.add(node.name)
                self._read(node.body, (*scope, node), False)
                continue
            if isinstance(node, ast.Global):
                self.rebound.update(node.names)
            elif isinstance(node, ast.Nonlocal):
                self.nonlocals.update(node.names)
            elif isinstance(node, (ast.Import, ast.ImportFrom)) and not scope:
                level, module = getattr(node, "level", 0), getattr(node, "module", None) or ""
                for it in node.names:
                    self.imported[it.asname or it.name] = level, module, it.name
            elif isinstance(node, (ast.For, ast.AsyncFor, ast.While)):
                self.loops.append((node.lineno, node.end_lineno or node.lineno))
            for target in targets(node):
                self._assign(target, node, scope, path, repeats or isinstance(node, ast.AugAssign))
            for part in ("body", "handlers", "cases", "orelse", "finalbody"):
                self._read(getattr(node, part, ()), scope, repeats or isinstance(node, ast.While))

    def _assign(
        self, target: ast.AST, node: ast.AST, scope: tuple[ast.AST, ...], path: list[str], repeats: bool
    ) -> None:
        value = _value_of(target, node)
        if isinstance(target, ast.Attribute):
            owner = getattr(target.value, "id", None) or getattr(target.value, "attr", "")
            if not owner and getattr(getattr(target.value, "func", None), "id", "") != "type":
                return
            self.attributes.add((owner, target.attr))
            classes = [at for at, it in enumerate(scope[:-1]) if isinstance(it, ast.ClassDef)]
            if owner == "self" and classes:
                at = classes[-1] + 1
                function = scope[at]
                is_first = path[at] in CONSTRUCTORS and isinstance(function, FUNCTIONS)
                written = _set_by(function, node, value) if is_first else Written()  # type: ignore[arg-type]
                self._add_field(path[:at], target.attr, written)
        elif isinstance(target, ast.Name) and all(isinstance(it, ast.ClassDef) for it in scope):
            if value:
                self.initial[".".join([*path, target.id])] = value
            if not scope:
                self.assigned.add(target.id)
                self.rebound.update([target.id] if repeats else [])
            elif isinstance(node, ast.AnnAssign):
                self._add_field(path, target.id, Written(True, True, node.annotation))

    def _add_field(self, owner: list[str], name: str, written: Written) -> None:
        if name.startswith("__") and not name.endswith("__"):
            name = f"_{owner[-1].lstrip('_')}{name}"
        fields = self.fields.setdefault(".".join(owner), {})
        earlier = fields.get(name, Written())
        if earlier.is_there_at_once and written.is_there_at_once:
            is_declared = earlier.annotation and earlier.is_sure and not earlier.first
            first = written.first if is_declared else None
            annotation, is_set = earlier.annotation or written.annotation, earlier.is_set_by_constructor or written.is_set_by_constructor
            fields[name] = Written(True, earlier.is_sure, annotation, first, written.parameter, is_set)
        elif not earlier.is_there_at_once:
            fields[name] = written


def _set_by(constructor: ast.FunctionDef | ast.AsyncFunctionDef, node: ast.AST, value: ast.expr | None) -> Written:
    """A parameter stands for its annotation and its default."""
    annotation, arguments = getattr(node, "annotation", None), constructor.args
    positional = [*arguments.posonlyargs, *arguments.args]
    defaults = [*[None] * (len(positional) - len(arguments.defaults)), *arguments.defaults, *arguments.kw_defaults]
    given_by = None
    for at, (parameter, default) in enumerate(zip([*positional, *arguments.kwonlyargs], defaults, strict=True)):
        if isinstance(value, ast.Name) and value.id == parameter.arg:
            stores = (it.id for it in ast.walk(constructor) if type(it) is ast.Name and type(it.ctx) is ast.Store)
            annotation, value = annotation or parameter.annotation, None if parameter.arg in stores else default
            given_by = at, parameter.arg
            break
    is_sure = node in constructor.body
    return Written(True, is_sure, annotation, value if is_sure else None, given_by, True)


def _passed_on(constructor: ast.AST) -> Iterator[int | str]:
    for call in ast.walk(constructor):
        if type(call) is ast.Call and type(call.func) is ast.Attribute and call.func.attr == "__init__":
            # `super()` gives `self` by itself.
            yield from range(len(call.args) + (type(call.func.value) is ast.Call))
            yield from [it.arg or "*" for it in call.keywords] + ["*" for it in call.args if type(it) is ast.Starred]


def _value_of(target: ast.AST, node: ast.AST) -> ast.expr | None:
    """What the statement assigns to that target, also in `a, b = 1, 2`."""
    if not isinstance(node, (ast.Assign, ast.AnnAssign)):
        return None
    for whole in node.targets if isinstance(node, ast.Assign) else [node.target]:
        if whole is target:
            return node.value
        if isinstance(whole, ast.Tuple) and isinstance(node.value, ast.Tuple) and target in whole.elts:
            parts = [*whole.elts, *node.value.elts]
            if len(whole.elts) == len(node.value.elts) and not any(isinstance(it, ast.Starred) for it in parts):
                return node.value.elts[whole.elts.index(target)]
    return None


def targets(node: ast.AST) -> Iterator[ast.AST]:
    items = [it.optional_vars for it in getattr(node, "items", ())]
    pending = [*getattr(node, "targets", ()), getattr(node, "target", None), *items]
    while pending:
        match pending.pop():
            case ast.Tuple(elts=parts) | ast.List(elts=parts):
                pending += parts
            case ast.Starred(value=part):
                pending.append(part)
            case ast.AST() as target:
                yield target


read = functools.cache(Source)


def module_of(file: object) -> str | None:
    """The first steps of the names in one of the project's files. main.py's have none."""
    if not isinstance(file, str) or not file.endswith(".py"):
        return None
    path = os.path.normpath(os.path.join(root, file))
    # A module that a library has made up may name a file that is nowhere.
    if not path.startswith(root) or path != file and not os.path.isfile(path):
        return None
    name = path[len(root) : -len(".py")].removesuffix("/__init__").replace("/", ".")
    return "" if name == "main" else name


def own_namespaces(modules: Iterable[object]) -> Iterator[dict[str, Any]]:
    for module in modules:
        if issubclass(type(module), types.ModuleType):
            # To ask a lazy module for an attribute would load it.
            namespace = object.__getattribute__(module, "__dict__")
            if module_of(namespace.get("__file__")) is not None:
                yield namespace


def is_own(cls: type) -> bool:
    return _is_own_module(cls.__module__)


@functools.cache
def _is_own_module(name: str) -> bool:
    return any(own_namespaces([sys.modules.get(name)]))


def source_of(file: str) -> Source | None:
    return None if module_of(file) is None else read(file)


def is_as_written(initial: ast.expr | None, value: object) -> bool | None:
    """None if it is not written out."""
    try:
        return bool(ast.literal_eval(initial) == value) if initial else None
    except (ValueError, TypeError):
        return None
