"""Turns a Python project into a component, once its dependencies are installed and converted.

Usage: build.py PROJECT WORK. It leaves WORK/interpreter.wasm, which has the libraries loaded and
none of the project's code, and in WORK/root the files that the program may read:

    app/      the project
    0/        its dependencies    } componentize-py mounts its search path under these numbers,
    1/        this SDK's guest/   } and the modules that it has loaded remember where they were
    python/   the standard library
"""

import json
import re
import shutil
import sys
from pathlib import Path

import reuse
from host import SDK, TOOLCHAIN, fail, note, renew, run
from immortal import immortalize

CLUSTERS_OWN = re.compile(
    r"cluster\.json|secrets\.key|certs|logs|embedded|run|(executor|anchor|controller|journal|metadata|store)-\d+"
)


def refuse_native_code(app):
    for path in app.rglob("*"):
        if path.suffix in (".so", ".pyd", ".dylib"):
            fail(
                f"`{path.relative_to(app)}` is native code",
                "list its package among the dependencies, and the build will look for one in WebAssembly",
            )


def is_left_out(path):
    """Hidden files may hold secrets, and the rest is of use only on this machine."""
    return (
        path.name.startswith(".")
        or path.name in ("__pycache__", "node_modules", "driftwood.toml")
        or path.suffix == ".wasm"
        or (path / "pyvenv.cfg").exists()
        or holds_a_cluster(path)
    )


def holds_a_cluster(path: Path) -> bool:
    """A project may have a cluster.json of its own."""
    return (path / "cluster.json").exists() and any((path / it).exists() for it in ("secrets.key", "certs", "embedded"))


def goes_without_saying(path: Path, project: Path) -> bool:
    is_ours = path.parent == project and path.is_file()
    return is_ours or path.name.startswith(".") or path.name == "__pycache__"


def refuse_clusters_keys(path):
    """A cluster's own directory is left out, but a link can lead into one, or the project can be one."""
    real = path.resolve()
    for part in (real, *real.parents):
        is_cluster = all((part.parent / name).exists() for name in ("cluster.json", "secrets.key"))
        if is_cluster and CLUSTERS_OWN.fullmatch(part.name):
            fail(
                f"cannot give {path} to programs: it is part of the cluster in {part.parent}, with its keys",
                "remove the link, or give the cluster a --dir of its own",
            )


def refuse_stray_link(path: Path, project: Path) -> None:
    """A link in somebody else's project can lead to anything that whoever builds it may read."""
    if not path.is_symlink():
        return
    refusal = f"cannot give {path} to programs: it leads"
    if not path.exists():
        fail(f"{refusal} nowhere", "remove the link")
    real = path.resolve()
    if not real.is_relative_to(project.resolve()):
        remedy = "copy that into the project; if it is a package, list its path among the dependencies"
        fail(f"{refusal} out of the project, to {real}", remedy)
    if any(real == parent.resolve() for parent in path.parents):
        fail(f"{refusal} back to a directory that it is in", "remove the link")


def refuse_link_to_hidden(path: Path, project: Path) -> None:
    if not path.is_symlink():
        return
    target = path.resolve().relative_to(project.resolve())
    if any(part.startswith(".") for part in target.parts):
        fail(
            f"cannot give {path} to programs: it leads to {target}, which is hidden and may hold secrets",
            "if every program may read that, put a copy in place of the link",
        )


def copy(source, destination):
    def left_out(parent, names):
        left = [name for name in names if is_left_out(Path(parent, name))]
        for path in sorted(Path(parent, name) for name in left):
            if not goes_without_saying(path, Path(source)):
                note(f"programs will not have `{path.relative_to(source)}`")
        for name in sorted(set(names) - set(left)):
            refuse_stray_link(Path(parent, name), Path(source))
            refuse_clusters_keys(Path(parent, name))
            refuse_link_to_hidden(Path(parent, name), Path(source))
        return left

    shutil.rmtree(destination, ignore_errors=True)
    shutil.copytree(source, destination, ignore=left_out)


def componentize(root, output):
    """Runs guest/_driftwood_main.py in Wasm, and saves the memory that this leaves.

    It asks for another run if a library has drawn random numbers, as guest/_driftwood/entropy.py explains.
    """
    command = [sys.executable, "-c", "import componentize_py; componentize_py.script()"]
    command += ["--wit-path", SDK / "wit", "--world", "program", "componentize", "_driftwood_main"]
    for name in ("0", "1", "app", "python"):
        command += ["--python-path", root / name]
    variables = {"PYTHONPATH": TOOLCHAIN / "packages", "RUST_BACKTRACE": 0}
    while (result := run(command + ["--output", output], variables, cwd=root)).returncode != 0:
        ours = re.search(r"<driftwood-(error|again)>(.*)</driftwood>", result.stdout, re.DOTALL)
        if not ours or ours[1] == "error":
            sys.exit(ours[2] if ours else result.stdout)
        note(ours[2])


def main(project, work):
    root, interpreter, stamp = work / "root", work / "interpreter.wasm", work / "saved.json"
    copy(project, root / "app")
    refuse_native_code(root / "app")
    earlier = stamp.read_text() if interpreter.exists() and stamp.exists() else None
    if earlier and reuse.will_do(**json.loads(earlier), needs=reuse.needs_of(work)):
        return
    stamp.unlink(missing_ok=True)
    copy(SDK / "guest", root / "1")
    zones = TOOLCHAIN / "packages/tzdata/zoneinfo"
    shutil.copytree(zones, root / "1/zoneinfo-data", ignore=shutil.ignore_patterns("__*", "*.zi"))
    kept = renew(work / "kept")
    if earlier:
        (root / "python").rename(kept / "python")
    renew(root / "python")
    try:
        componentize(root, kept / interpreter.name)
    except SystemExit:
        # The cause is usually a typo, and the last interpreter will do again once that is mended.
        if earlier:
            shutil.rmtree(root / "python")
            (kept / "python").rename(root / "python")
            stamp.write_text(earlier)
        raise
    (kept / interpreter.name).replace(interpreter)
    shutil.rmtree(kept)
    immortalize(interpreter, root / "python/objects")
    loaded = (root / "python/loaded").read_text(encoding="utf-8").splitlines()
    for leftover in ("loaded", "objects", "plan.json"):
        (root / "python" / leftover).unlink(missing_ok=True)
    stamp.write_text(json.dumps({"earlier": reuse.needs_of(work), "loaded": loaded}))


if __name__ == "__main__":
    main(*map(Path, sys.argv[1:]))
