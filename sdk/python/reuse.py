"""Decides whether the interpreter that the last build saved will do for this one.

Saving another takes half a minute, and its machine code as long again. So an edit may add any import that the
interpreter has loaded already, and move imports between files.
"""

import hashlib
import sys
from pathlib import Path
from typing import TypedDict

from guest._driftwood import imports
from host import SDK


class Needs(TypedDict):
    # These must be the same. Importing a dependency may do anything, so their order counts too.
    fixed: list[str]
    # Every module, and every submodule that is imported as a name.
    modules: list[str]
    # What a project's own file would hide, if that is loaded.
    own_names: list[str]


def needs_of(work: Path) -> Needs:
    project, libraries = work / "root/app", [work / "root/0", work / "root/python"]

    def has_file(module: str) -> bool:
        path = module.replace(".", "/")
        return any((folder / path).is_dir() or any(folder.glob(f"{path}.*")) for folder in libraries)

    fixed, modules = [str(SDK), str((work / "installed").stat().st_mtime_ns)], []
    try:
        for module, members, _ in imports.of_libraries(project, lambda it: it in sys.stdlib_module_names or has_file(it)):
            modules += [module, *filter(has_file, (f"{module}.{it}" for it in members if it != "*"))]
    except (SyntaxError, ValueError):
        # It may only be newer than this Python. The guest will tell.
        fixed += [hashlib.sha256(path.read_bytes()).hexdigest() for path in sorted(project.rglob("*.py"))]
    tops = dict.fromkeys(module.partition(".")[0] for module in modules)
    fixed += [name for name in tops if name not in sys.stdlib_module_names]
    own_names = [path.stem for path in project.glob("*.py")] + [path.parent.name for path in project.glob("*/__init__.py")]
    return {"fixed": fixed, "modules": modules, "own_names": own_names}


def will_do(earlier: Needs, loaded: list[str], needs: Needs) -> bool:
    """`earlier` are the needs for which it was saved, and `loaded` its modules."""
    hides_one = not (set(needs["own_names"]) - set(earlier["own_names"])).isdisjoint(loaded)
    return needs["fixed"] == earlier["fixed"] and set(needs["modules"]) <= {*earlier["modules"], *loaded} and not hides_one
