"""Finds the libraries that a project imports as it starts. build.py uses this too, on the author's Python."""

import ast
import re
from collections.abc import Callable, Iterator
from pathlib import Path

# A module, the names that are taken from it, and the file and line.
Import = tuple[str, list[str], str]


def of_libraries(project: Path, is_library: Callable[[str], object]) -> Iterator[Import]:
    """Follows the imports at the top of main.py, through the project's own modules. Raises `SyntaxError`."""
    pending, seen, roots = [project / "main.py"], set(), [project]
    sets_path = False
    while pending:
        path = pending.pop()
        if path in seen:
            continue
        seen.add(path)
        sets_path = sets_path or re.search(rb"sys\.path|addsitedir", path.read_bytes()) is not None
        for module, members, place in _imports_in(path, project):
            top = module.partition(".")[0]
            # It may be in a folder that the project puts on `sys.path`, such as `src`.
            if sets_path and top and not _files_of(top, roots) and not (project / top).is_dir() and not is_library(top):
                roots += sorted({it.parent for pattern in (top, f"{top}.py") for it in project.rglob(pattern)})
            # A directory without `__init__.py` is a package only if no library has its name.
            if _files_of(top, roots) or (any((it / top).is_dir() for it in roots) and not (top and is_library(top))):
                for name in [module, *(f"{module}.{member}" for member in members)]:
                    pending += _files_of(name, roots)
            else:
                yield module, members, place


def _imports_in(path: Path, project: Path) -> Iterator[Import]:
    name = path.relative_to(project)
    for statement in ast.parse(path.read_bytes(), str(name)).body:
        place = f"{name}:{statement.lineno}"
        match statement:
            case ast.Import(names):
                yield from ((alias.name, [], place) for alias in names)
            case ast.ImportFrom(module, names, level):
                package = name.parts[:-level] if level else ()
                yield ".".join([*package, *filter(None, [module])]), [alias.name for alias in names], place


def _files_of(module: str, roots: list[Path]) -> list[Path]:
    paths = [it.joinpath(*module.split(".")) for it in roots]
    return [file for path in paths for file in (path / "__init__.py", Path(f"{path}.py")) if file.is_file()]
