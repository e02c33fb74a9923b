"""Turns a Python project into a component. `driftwood build` runs this, with the host's Python.

Usage: build.py PROJECT WORK. It leaves WORK/component.wasm, and in WORK/root the files that the
program may read:

    app/      the project
    0/        its dependencies    } componentize-py mounts its search path under these numbers,
    1/        this SDK's guest/   } and the modules that it has loaded remember where they were
    python/   the standard library
"""

import os
import re
import shutil
import subprocess
import sys
import zipfile
from pathlib import Path

from immortal import immortalize

SDK = Path(__file__).parent

# No wheel is built for this platform, which leaves pip with those that are pure Python.
TARGET = ["--platform=wasi_wasm32", "--python-version=3.14", "--only-binary=:all:"]

# Pydantic 2 has native code. This constraint saves pip from trying each of its releases.
CONSTRAINTS = "pydantic>=1.10.25,<2\n"

# Native packages for which guest/ has a replacement, and the version that the replacement claims.
REPLACED = {"jiter": "0.99"}


def fail(problem, remedy):
    sys.exit(f"{problem}\nhelp: {remedy}")


def requirements(project):
    """Pip's arguments for the project's dependencies, and the text that they come from."""
    listing, pyproject = project / "requirements.txt", project / "pyproject.toml"
    if listing.exists():
        return ["--requirement", str(listing)], listing.read_text()
    if not pyproject.exists():
        return [], ""
    if sys.version_info < (3, 11):
        fail("reading pyproject.toml takes Python 3.11", "list dependencies in requirements.txt")
    import tomllib

    names = tomllib.loads(pyproject.read_text()).get("project", {}).get("dependencies", [])
    return names, "\n".join(names)


def write_empty_wheel(directory, name, version):
    info = f"{name}-{version}.dist-info"
    with zipfile.ZipFile(directory / f"{name}-{version}-py3-none-any.whl", "w") as wheel:
        wheel.writestr(f"{info}/METADATA", f"Metadata-Version: 2.1\nName: {name}\nVersion: {version}\n")
        wheel.writestr(f"{info}/WHEEL", "Wheel-Version: 1.0\nRoot-Is-Purelib: true\nTag: py3-none-any\n")
        wheel.writestr(f"{info}/RECORD", "")


def install(project, work, packages):
    arguments, text = requirements(project)
    stamp, wanted = work / "installed", f"{SDK}\n{text}"
    # A path or an included file can change while the text does not.
    is_self_contained = not re.search(r"^\s*[-./]|file:", text, re.MULTILINE)
    if is_self_contained and stamp.exists() and stamp.read_text() == wanted:
        return
    stamp.unlink(missing_ok=True)
    renew(packages)
    if arguments:
        wheels = renew(work / "wheels")
        for name, version in REPLACED.items():
            write_empty_wheel(wheels, name, version)
        (wheels / "constraints.txt").write_text(CONSTRAINTS)
        pip = [sys.executable, "-m", "pip", "install", "--no-compile", "--disable-pip-version-check"]
        places = [f"--target={packages}", f"--find-links={wheels}", f"--constraint={wheels}/constraints.txt"]
        result = run(pip + TARGET + places + arguments, cwd=project)
        if result.returncode != 0:
            explain_pip(result.stdout)
        shutil.rmtree(packages / "bin", ignore_errors=True)
    stamp.write_text(wanted)


def explain_pip(output):
    complaint = output[max(output.find("ERROR:"), 0) :].strip()
    missing = re.search(r"No matching distribution found for (\S+)", complaint)
    if re.search(r"\(constraint\) pydantic", complaint):
        fail(
            f"a dependency needs pydantic 2, whose core is native code\n{complaint}",
            "use a release of it that accepts pydantic 1.10",
        )
    if missing and "Retrying" not in output:
        fail(
            f"`{missing[1]}` has no pure-Python wheel: it has native code, or does not exist",
            "native code cannot run in a harness; use a pure-Python package, or call a service",
        )
    fail(f"pip cannot install the dependencies\n{complaint}", "each needs a pure-Python wheel")


def refuse_native_code(root):
    for path in root.rglob("*"):
        if path.suffix in (".so", ".pyd", ".dylib"):
            fail(
                f"`{Path(*path.relative_to(root).parts[1:])}` is native code",
                "native code cannot run in a harness; use a pure-Python package, or call a service",
            )


def is_left_out(path):
    """Hidden files may hold secrets, and the rest is of use only on this machine."""
    return (
        path.name.startswith(".")
        or path.name in ("__pycache__", "node_modules", "driftwood.toml")
        or path.suffix == ".wasm"
        or any((path / marker).exists() for marker in ("pyvenv.cfg", "cluster.json"))
    )


def copy(source, destination):
    shutil.rmtree(destination, ignore_errors=True)
    left_out = lambda parent, names: [name for name in names if is_left_out(Path(parent, name))]
    shutil.copytree(source, destination, ignore=left_out)


def renew(directory):
    shutil.rmtree(directory, ignore_errors=True)
    directory.mkdir(parents=True)
    return directory


def run(command, **options):
    return subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, **options)


def componentize(root, output):
    """Runs guest/_driftwood_main.py in Wasm, and saves the memory that this leaves."""
    command = [sys.executable, "-c", "import componentize_py; componentize_py.script()"]
    command += ["--wit-path", SDK / "wit", "--world", "program", "componentize", "_driftwood_main"]
    for name in ("0", "1", "app", "python"):
        command += ["--python-path", root / name]
    # Otherwise it would add the packages of an active environment, which are for this machine.
    environment = {name: value for name, value in os.environ.items() if name != "VIRTUAL_ENV"}
    environment.update(PYTHONPATH=str(SDK.parent / "packages"), RUST_BACKTRACE="0")
    result = run(command + ["--output", output], env=environment, cwd=root)
    if result.returncode != 0:
        ours = re.search(r"<driftwood>(.*)</driftwood>", result.stdout, re.DOTALL)
        sys.exit(ours[1] if ours else result.stdout)


def main(project, work):
    root = work / "root"
    install(project, work, root / "0")
    copy(SDK / "guest", root / "1")
    copy(project, root / "app")
    renew(root / "python")
    refuse_native_code(root)
    componentize(root, work / "component.wasm")
    listing = root / "python/objects"
    immortalize(work / "component.wasm", listing)
    listing.unlink()


if __name__ == "__main__":
    main(*map(Path, sys.argv[1:]))
