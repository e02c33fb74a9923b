"""Which files are the project's own, and what the text of one says about its names."""

import ast
import functools
import os
from collections.abc import Iterable, Iterator

root = "/app/"

FUNCTIONS = (ast.FunctionDef, ast.AsyncFunctionDef)
CONSTRUCTORS = ("__init__", "__post_init__")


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
        # By class: its instances' attributes, and whether each instance has them from the start.
        self.fields: dict[str, dict[str, bool]] = {}
        self._read(ast.parse(text, path).body, (), False)

    def _read(self, body: Iterable[ast.AST], scope: tuple[ast.AST, ...], repeats: bool) -> None:
        path = [getattr(it, "name", "") for it in scope]
        for node in body:
            if isinstance(node, (*FUNCTIONS, ast.ClassDef)):
                line = min(it.lineno for it in [node, *node.decorator_list])
                if isinstance(node, FUNCTIONS):
                    self.functions[line, node.name] = ".".join([*path, node.name])
                    self.defaults[line, node.name] = [*node.args.defaults, *filter(None, node.args.kw_defaults)]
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
            for target in _targets(node):
                self._assign(target, node, scope, path, repeats)
            for part in ("body", "handlers", "cases", "orelse", "finalbody"):
                self._read(getattr(node, part, ()), scope, repeats or isinstance(node, ast.While))

    def _assign(
        self, target: ast.AST, node: ast.AST, scope: tuple[ast.AST, ...], path: list[str], repeats: bool
    ) -> None:
        if isinstance(target, ast.Attribute):
            owner = getattr(target.value, "id", None) or getattr(target.value, "attr", "")
            if not owner and getattr(getattr(target.value, "func", None), "id", "") != "type":
                return
            self.attributes.add((owner, target.attr))
            classes = [at for at, it in enumerate(scope[:-1]) if isinstance(it, ast.ClassDef)]
            if owner == "self" and classes:
                at = classes[-1] + 1
                self._add_field(path[:at], target.attr, path[at] in CONSTRUCTORS)
        elif isinstance(target, ast.Name) and all(isinstance(it, ast.ClassDef) for it in scope):
            if getattr(node, "targets", [getattr(node, "target", None)]) == [target]:
                if isinstance(node, (ast.Assign, ast.AnnAssign)) and node.value:
                    self.initial[".".join([*path, target.id])] = node.value
            if not scope:
                self.assigned.add(target.id)
                self.rebound.update([target.id] if repeats else [])
            elif isinstance(node, ast.AnnAssign):
                self._add_field(path, target.id, True)

    def _add_field(self, owner: list[str], name: str, is_there_at_once: bool) -> None:
        if name.startswith("__") and not name.endswith("__"):
            name = f"_{owner[-1].lstrip('_')}{name}"
        fields = self.fields.setdefault(".".join(owner), {})
        fields[name] = fields.get(name, False) or is_there_at_once


def _targets(node: ast.AST) -> Iterator[ast.AST]:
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


def source_of(file: str) -> Source | None:
    return None if module_of(file) is None else read(file)


def is_as_written(initial: ast.expr | None, value: object) -> bool | None:
    """None if it is not written out."""
    try:
        return bool(ast.literal_eval(initial) == value) if initial else None
    except (ValueError, TypeError):
        return None
