"""Imports, during the build, the libraries that the project will import when it starts.

This only saves time and memory: a module loaded here is compiled once and shared by all programs.
Any other is loaded from the bundle when it is asked for.
"""

import contextlib
import importlib
import importlib.util
import json
import socket
import sys
import traceback
from pathlib import Path

from . import absent, entropy, imports

# componentize-py cannot save more than 128 MiB, and share.py needs the rest.
HEAP_BYTES_MAX = 108 << 20

# What a library imports on its first use, which a user would otherwise wait for.
ON_FIRST_USE = {
    "anthropic": ["anthropic.resources.messages.messages"],
    "anyio": ["anyio._backends._asyncio", "anyio._core._sockets", "anyio.streams.tls"],
    "httpx": ["httpcore", "anyio"],
    "httpx2": ["httpcore2", "anyio"],
    "openai": ["openai.resources.chat.chat", "openai.resources.responses.responses"],
    "socket": ["encodings.idna"],
    "uvicorn": ["uvicorn.lifespan.on", "uvicorn.loops.auto", "uvicorn.protocols.http.auto", "uvicorn.protocols.websockets.auto"],
    "websockets": ["websockets.asyncio.server"],
}


@contextlib.contextmanager
def _without_network():
    """The C library would keep the build's handle to the network, which means nothing later."""

    def refuse(*arguments, **options):
        raise OSError("there is no network while a library is being imported by the build")

    originals = socket.socket.__init__, socket._socket.getaddrinfo
    socket.socket.__init__ = socket._socket.getaddrinfo = refuse
    yield
    socket.socket.__init__, socket._socket.getaddrinfo = originals


@_without_network()
def libraries_of(project, plan):
    """`plan` is a file in which one run of the build tells the next what to leave until programs start."""
    plan = Path(plan)
    earlier = json.loads(plan.read_text()) if plan.exists() else None
    excess = []

    def check_memory(module):
        # A block this large comes from the top of the heap.
        if excess or id(bytes(1 << 20)) > HEAP_BYTES_MAX:
            excess.append(module)

    with entropy.Watch(check_memory) as watch:
        if earlier is None:
            _follow_imports(project)
        for module in earlier or []:
            _load_if_present(module)

    reasons = [f"importing `{culprit}` draws random numbers or reads the clock" for culprit in sorted(watch.culprits)]
    reasons += [f"shared memory is full at `{module}`" for module in excess[:1]]
    if reasons:
        left = watch.dependents([*watch.culprits, *excess])
        modules = [module for module in earlier or watch.loaded if module not in left]
        if modules == earlier:
            _stop("error", f"{reasons[0]}\nhelp: import it inside a function")
        plan.write_text(json.dumps(modules))
        packages = sorted({module.partition(".")[0] for module in left} - sys.stdlib_module_names)
        _stop("again", f"{', and '.join(reasons)}, so each program will import for itself: {', '.join(packages)}")


def _follow_imports(project):
    try:
        for module, members, place in imports.of_libraries(Path(project), importlib.util.find_spec):
            _load(module, members, place)
    except SyntaxError as error:
        _stop("error", "".join(traceback.format_exception_only(error)).rstrip())
    for library, modules in list(ON_FIRST_USE.items()) * 2:
        for module in modules if library in sys.modules else []:
            _load_if_present(module)


def _load(module, members, place):
    try:
        __import__(module, fromlist=members)
    except ModuleNotFoundError as error:
        if isinstance(error, absent.LeftOut):
            remedy = "use a package that has a wheel in pure Python or for Pyodide, or call a service"
        elif (error.name or "").lstrip("_").partition(".")[0] in sys.stdlib_module_names:
            remedy = "that part of the standard library does not exist in WebAssembly"
        else:
            remedy = "add its package to requirements.txt"
        _stop("error", f"{place}: cannot import `{module}`: {error}\nhelp: {remedy}")
    except Exception:
        _stop("error", f"{place}: cannot import `{module}`\n{traceback.format_exc()}")


def _load_if_present(module):
    try:
        importlib.import_module(module)
    except ImportError:
        pass


def _stop(kind, text):
    """The markers let build.py pick this out of what componentize-py prints."""
    print(f"<driftwood-{kind}>{text}</driftwood>", file=sys.stderr, flush=True)
    raise SystemExit(1)
