"""Installs a project's dependencies for WebAssembly. Usage: install.py PROJECT WORK.

They go in WORK/root/0. A package with compiled code takes the first of these that it has:

1. A wheel in pure Python.
2. A wheel for Pyodide, whose extensions `driftwood build` converts after this script.
3. A wheel for Linux. Its extensions are compiled again if they are in Rust, and left out if not.

An extension that is left out becomes a module that raises `ModuleNotFoundError` with the reason. Many
packages, such as PyYAML, then do without it. For the others, the build fails at the import.
"""

import importlib.metadata
import re
import shutil
import sys
from pathlib import Path

import requirements
import rust
from host import SDK, fail, renew, run

# The name by which `driftwood build` knows an extension that was compiled here.
FROM_SOURCE = ".wasm32-wasip1.so"

# These are in Rust but need OpenSSL, threads or sockets, which a build would take minutes to find out.
NEVER_COMPILED = {"cryptography", "hf-xet", "pyqwest", "tokenizers", "watchfiles"}

# ELF, and Mach-O for what pip has compiled from a source distribution on macOS.
NATIVE_MAGIC = (b"\x7fELF", b"\xcf\xfa\xed\xfe")


def install(project, work):
    packages, stamp = work / "root/0", work / "installed"
    needed = requirements.read(project)
    description = f"{SDK}\n{needed}"
    if needed.is_self_contained() and stamp.exists() and stamp.read_text(encoding="utf-8") == description:
        return
    stamp.unlink(missing_ok=True)
    renew(packages)
    if needed.wanted:
        run_pip(project, work, needed, packages)
    shutil.rmtree(packages / "bin", ignore_errors=True)
    distributions = list(importlib.metadata.distributions(path=[str(packages)]))
    is_final = all([replace_native_code(distribution, packages) for distribution in distributions])
    # build.py goes by this file's age to tell whether the packages have changed.
    stamp.write_text(description if is_final else "", encoding="utf-8")


def run_pip(project, work, needed, packages):
    listing = project / "requirements.txt"
    if not listing.exists():
        listing = work / "requirements.txt"
        listing.write_text(needed.wanted, encoding="utf-8")
    (work / "constraints.txt").write_text(needed.constraints, encoding="utf-8")
    command = [sys.executable, SDK / "target_pip.py", "install", "--no-compile", "--prefer-binary"]
    command += [f"--target={packages}", f"--requirement={listing}", f"--constraint={work}/constraints.txt"]
    result = run(command, cwd=project)
    if result.returncode != 0:
        complaint = result.stdout[max(result.stdout.lower().find("error:"), 0) :].strip()
        remedy = "check the names and versions; programs run on CPython 3.14, with `sys_platform == 'wasi'`"
        fail(f"pip cannot install the dependencies\n{complaint}", remedy)


def replace_native_code(distribution, packages):
    """Returns false if the next build may do better, because a tool or the network was missing."""
    wheel = distribution.read_text("WHEEL")
    if "-none-any" in wheel:
        return True
    name, version = distribution.metadata["Name"].lower().replace("_", "-"), distribution.version
    if name == "greenlet":
        (packages / "greenlet/__init__.py").write_text("from _driftwood.greenlets import *\n")
    if name == "numpy":
        with (packages / "numpy/__init__.py").open("a") as file:
            file.write('\n__import__("_driftwood.arrays")\n')
    is_final = True
    for path in filter(is_native, (packages / file for file in distribution.files)):
        code, module = path.read_bytes(), path.name.partition(".")[0]
        path.unlink()
        if path.suffix != ".so" or f"PyInit_{module}".encode() not in code:
            continue
        reason = "has no wheel for WebAssembly"
        is_rust = "Generator: maturin" in wheel or re.search(rb"/rustc/[0-9a-f]{40}", code)
        if is_rust and distribution.read_text("direct_url.json"):
            # What an index has under that name and version may be quite other code.
            reason += ", and only a package from an index can be compiled"
        elif is_rust and name not in NEVER_COMPILED:
            try:
                shutil.copyfile(rust.extension(name, version, module), path.with_name(module + FROM_SOURCE))
                continue
            except rust.Failure as failure:
                reason += f", and {failure}"
                is_final &= failure.is_final
        leave_out(path.with_name(f"{module}.py"), f"`{name}` has native code and {reason}")
    return is_final


def is_native(path):
    if not path.is_file():
        return False
    with path.open("rb") as file:
        return file.read(4) in NATIVE_MAGIC


def leave_out(path, reason):
    # mypyc and Cython leave the source beside what they have compiled from it.
    if not path.exists():
        path.write_text(f"from _driftwood.absent import LeftOut\n\nraise LeftOut({reason!a})\n")


if __name__ == "__main__":
    install(*map(Path, sys.argv[1:]))
