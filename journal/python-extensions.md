# Native extensions for Python

2027-01-01

None of eleven current agent frameworks could be built. All need pydantic 2, whose core is in Rust, and the SDK offered pydantic 1
and a JSON parser of its own in place of `jiter`. Times here are from a shared 32-core machine with a load average of 50 to 450.

componentize-py links any shared library on its path against its own C library and interpreter. So the question was only where to get
such libraries, for authors who have no compiler.

## Where they come from

| Option | |
|---|---|
| Wheels for WASI | PyPI had none for any package that we looked at. |
| Our own index of wheels | A service to run, and always behind what frameworks ask for. |
| Compile everything | A prototype took 3.5 minutes for pydantic-core alone, and every author would need Rust. |
| **Convert wheels for Pyodide** | The maintainers publish them, for pydantic-core, jiter, NumPy and more. Converting is one pass over the file. |
| **Compile Rust where there is no such wheel** | LangGraph needs three. They took 7.6 minutes of CPU together, with the standard library, once. |

Pyodide's wheels are for Emscripten, whose C library differs from WASI's, and the linker compares only names and signatures. So imports
are checked against a list. Writing the list found one difference that the prototype had passed over: wasi-libc's `struct tm` has an extra
field, for which NumPy's callers of `localtime_r` leave no room.

What differs is replaced by a small library. The prototype's was in C, which would have meant committing a binary or needing a compiler.
Ours is in WebAssembly's text format. NumPy also wants 24 functions for 128-bit floats, which would be unreadable there, so they call into
Python and use exact fractions.

## Packages that cannot be had

Resolving with WebAssembly's tags alone fails on any C extension anywhere in the tree, though PyYAML and MarkupSafe work without theirs. The
prototype repacked each by hand. We take the wheel for Linux, keep its Python files, and put a module that raises in the place of each
extension. That needs no list, gives Rust packages their Python half for free, and makes the error name the package at the import that needed it.

A few are imported unconditionally and hardly used, such as `cryptography` by the MCP SDK. The prototype's stand-ins sat in `sys.modules`,
and so defeated `try: import … except ImportError`. Ours look at the importing frame's table of exception handlers, and exist only for an import
that has none.

## How much can be shared

All five tested frameworks in one project failed to build: componentize-py cannot read back more than 128 MiB of memory. The build now watches the
heap as it imports, and leaves what does not fit for each program to load.

## pip, and not uv

pip judged markers for the machine that ran it. uv is faster, but its WebAssembly targets are Pyodide's, for which libraries choose the browser's
`fetch` over sockets, and it does not read pip's configuration. We pin pip and set the markers from inside. `uv.lock` becomes constraints.

## What is left

smolagents and Google's ADK were tried as far as importing them, which works. Strands, AutoGen, Agno and LlamaIndex have each taken a turn. The last imports
SQLAlchemy's `asyncio` extension, which asks for `greenlet` inside a `try` and raises if it is missing, so that package has a stand-in of its own.

Exceptions were at first removed from converted wheels, and are now [lowered](exceptions.md). C extensions cannot be compiled from source,
because no registry that we use has CPython 3.14's headers for WebAssembly.
