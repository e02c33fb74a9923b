"""Compiles a package's Rust extension from its source distribution, once for each machine.

The result is a shared library that leaves the C library and Python undefined, for componentize-py
to link against its own. That takes position-independent code, and Rust ships none for WASI 0.1, so
its standard library is compiled too. Zig's wheel supplies the linker, and a compiler for the C
that some crates contain.
"""

import fcntl
import hashlib
import json
import os
import re
import shlex
import shutil
import subprocess
import sys
from pathlib import Path

from host import SDK, TOOLCHAIN, note, read_text, renew, run
from pip._vendor import tomli

ZIG = "ziglang==0.16.0"
DEBIAN_PACKAGES = ["rustc-web", "rust-web-src"]
TARGET = "wasm32-wasip1"
# What is in here depends on none of the other tools, so it outlives their versions.
CACHE = TOOLCHAIN.parent / "python-rust"

WORKSPACE = re.compile(rb"^\s*\[\s*workspace\s*[].]", re.MULTILINE)

PYO3_CONFIG = """\
implementation=CPython
version=3.14
shared=true
pointer_width=32
suppress_build_script_link_lines=true
"""


class Failure(Exception):
    def __init__(self, reason, is_final=False):
        super().__init__(reason)
        self.is_final = is_final


def extension(name, version, module):
    """The compiled library's path."""
    recipe = hashlib.sha256(Path(__file__).read_bytes()).hexdigest()[:8]
    library = CACHE / f"{name}-{version}-{module}-{recipe}.wasm"
    log = library.with_suffix(".log")
    CACHE.mkdir(exist_ok=True)
    with open(CACHE / "lock", "w") as lock:
        if not library.exists():
            fcntl.flock(lock, fcntl.LOCK_EX)
        if not library.exists() and not log.exists():
            _compile(name, version, module, library, log)
    if not library.exists():
        raise Failure(f"does not compile for it (delete {log} to try again)", is_final=True)
    return library


def _compile(name, version, module, library, log):
    if not shutil.which("cargo"):
        raise Failure("compiling it takes `cargo`: install Rust, and run `rustup component add rust-src`")
    variables = {**_rustc(), **_cross_compilation(_zig())}
    note(f"compiling {name} {version} for WebAssembly, which takes a minute or two and is done once")
    source = renew(CACHE / "source")
    command = [sys.executable, SDK / "target_pip.py", "source", f"{name}=={version}", source]
    _require("download its source", command, {"TMPDIR": renew(CACHE / "tmp")})
    # Vendored crates would hide those that the standard library needs. The lock file still pins them.
    shutil.rmtree(source / ".cargo", ignore_errors=True)
    manifest, features = _crate(source)
    _make_workspace(source, manifest)
    common = [f"--manifest-path={manifest}", f"--target={TARGET}", "-Zbuild-std=std,panic_unwind"]
    # Outside the source, whose rust-toolchain.toml would have rustup download another compiler.
    _require("download its crates", ["cargo", "fetch", *common], variables, cwd=CACHE)
    command = ["cargo", "rustc", *common, "--release", "--lib", "--crate-type=cdylib"]
    command += [f"--features={','.join(features)}", "--message-format=json-render-diagnostics"]
    result = run(command, variables, cwd=CACHE)
    lines = result.stdout.splitlines()
    messages = [json.loads(line) for line in lines if line.startswith('{"reason"')]
    made = [Path(file) for message in messages for file in message.get("filenames", []) if file.endswith(".wasm")]
    if result.returncode == 0 and made and f"PyInit_{module}".encode() in made[-1].read_bytes():
        os.replace(shutil.copyfile(made[-1], CACHE / "partial"), library)
    elif result.returncode < 0 or re.search(r"signal: \d|No space left|failed to download", result.stdout):
        raise Failure(f"the compiler was cut short: {lines[-1]}")
    else:
        log.write_text("\n".join(line for line in lines if not line.startswith("{")), encoding="utf-8")
    shutil.rmtree(source)


def _crate(source):
    """Its manifest and features, as maturin or setuptools-rust is told them."""
    pyproject, setup = source / "pyproject.toml", source / "setup.py"
    try:
        tools = tomli.loads(read_text(pyproject)).get("tool", {}) if pyproject.exists() else {}
    except tomli.TOMLDecodeError as error:
        raise Failure(f"its pyproject.toml cannot be read: {error}", is_final=True) from error
    settings = tools.get("maturin") or tools.get("setuptools-rust", {}).get("ext-modules", [{}])[0]
    features = [feature for feature in settings.get("features", []) if isinstance(feature, str)]
    if setup.exists() and (listed := re.search(r"features=\[(.*?)\]", setup.read_text(encoding="utf-8"))):
        features += re.findall(r"[\w/-]+", listed[1])
    return source / (settings.get("manifest-path") or settings.get("path") or "Cargo.toml"), features


def _make_workspace(source, manifest):
    """Cargo looks for one in every directory above, and would find any that the cache happens to be in."""
    candidates = [directory / "Cargo.toml" for directory in manifest.parents if directory.is_relative_to(source)]
    # Cargo takes a newer TOML than Python's parser does.
    if not any(WORKSPACE.search(path.read_bytes()) for path in candidates if path.exists()):
        with open(manifest, "a", encoding="utf-8") as file:
            file.write("\n[workspace]\n")


def _rustc():
    """The variables that select a compiler which has the source of its standard library."""
    if shutil.which("rustc"):
        sysroot = run(["rustc", "--print=sysroot"], cwd=CACHE, stderr=subprocess.DEVNULL).stdout.strip()
        if Path(sysroot, "lib/rustlib/src/rust/library").exists():
            return {}
    root = CACHE / "debian"
    if not root.exists():
        if not shutil.which("apt-get"):
            raise Failure("compiling it takes Rust's own source: run `rustup component add rust-src`")
        _unpack_debians_rustc(root)
    libraries = [root / "usr/lib", *root.glob("usr/lib/*-linux-gnu")]
    return {"RUSTC": root / "usr/bin/rustc", "LD_LIBRARY_PATH": ":".join(map(str, libraries))}


def _unpack_debians_rustc(root):
    """Installs nothing, and needs no privileges: apt gets state of its own, and only downloads."""
    note("downloading Debian's Rust compiler; `rustup component add rust-src` would make yours do")
    scratch = renew(CACHE / "apt")
    for directory in ("lists/partial", "archives/partial"):
        (scratch / directory).mkdir(parents=True)
    apt = ["apt-get", f"-oDir::State::lists={scratch}/lists", f"-oDir::Cache={scratch}", "-oDebug::NoLocking=1"]
    what = "get Rust's own source (`rustup component add rust-src` is another way)"
    _require(what, [*apt, "update"])
    _require(what, [*apt, "install", "--yes", "--download-only", "--no-install-recommends", *DEBIAN_PACKAGES])
    for package in scratch.glob("archives/*.deb"):
        _require(what, ["dpkg", "--extract", package, scratch / "root"])
    (scratch / "root").rename(root)
    shutil.rmtree(scratch)


def _zig():
    root = CACHE / ZIG
    if not root.exists():
        partial = renew(CACHE / "zig")
        _require(f"install {ZIG}", [sys.executable, "-m", "pip", "install", f"--target={partial}", ZIG])
        partial.rename(root)
    return root / "ziglang"


def _cross_compilation(zig):
    """Writes the files that Cargo needs in order to use Zig, and returns the variables that name them."""
    tools = CACHE / "tools"
    headers = [zig / "lib/include", *(zig / "lib/libc/include" / name for name in ("wasm-wasi-musl", "generic-musl"))]
    includes = " ".join(f"-isystem {shlex.quote(str(path))}" for path in headers)
    start = f"#!/bin/sh\nexec {shlex.quote(str(zig / 'zig'))}"
    files = {
        "cc": f'{start} clang "$@" --target={TARGET} -fPIC -nostdinc {includes}\n',
        "ar": f'{start} ar "$@"\n',
        # Rust passes `-flavor wasm` first, which only a linker of several flavours accepts.
        "linker": f'#!/bin/sh\n[ "$1" = -flavor ] && shift 2\n{start.splitlines()[1]} wasm-ld "$@"\n',
        # Empty, so that what Rust needs of the C library stays undefined.
        "libc.a": "!<arch>\n",
        "pyo3.cfg": PYO3_CONFIG,
    }
    tools.mkdir(exist_ok=True)
    for name, text in files.items():
        # Cargo compiles again whatever is older than these.
        if not (tools / name).exists() or (tools / name).read_text() != text:
            (tools / name).write_text(text)
            (tools / name).chmod(0o755)
    flags = ["-Crelocation-model=pic", "-Clink-self-contained=no", f"-Clinker={tools}/linker", f"-L{tools}"]
    # PyO3 turns a panic into a Python exception, provided that it unwinds.
    flags += ["-Cpanic=unwind", "-Ctarget-feature=+exception-handling"]
    flags += [f"-Clink-arg={flag}" for flag in ("--experimental-pic", "--shared", "--unresolved-symbols=import-dynamic")]
    # One profile for all, so that they share the standard library.
    profile = {"LTO": "off", "PANIC": "unwind", "CODEGEN_UNITS": 16, "OPT_LEVEL": 3, "DEBUG": "false", "STRIP": "true"}
    return {
        **{f"CARGO_PROFILE_RELEASE_{name}": value for name, value in profile.items()},
        "AR_wasm32_wasip1": tools / "ar",
        "CC_wasm32_wasip1": tools / "cc",
        "CARGO_ENCODED_RUSTFLAGS": "\x1f".join(flags),
        "CARGO_TARGET_DIR": CACHE / "target",
        "PYO3_BUILD_EXTENSION_MODULE": 1,
        "PYO3_CONFIG_FILE": tools / "pyo3.cfg",
        "RUSTC_BOOTSTRAP": 1,
    }


def _require(what, command, variables={}, **options):
    result = run(command, variables, **options)
    if result.returncode != 0:
        raise Failure(f"the build cannot {what}:\n{result.stdout.strip()[-1000:]}")
