# Wasm exceptions

2027-01-01

**The problem.** Rust's panics and C++'s `throw` are Wasm exceptions. The transform refused them, and `build` removed the handlers from Python's
extensions. So a panic in pydantic-core ended the program, and any pybind11 module would have at its first `ValueError`.

| Option | |
|---|---|
| Keep the engine's exceptions, and teach the transform `try_table` | Not built. A caught exception is an object in a heap that Wasmtime does not expose. One that is thrown would have to cross the frames that [wait in the host](continuations.md#depth), and undo the [count of depth](stack-depth.md). Pyodide's wheels also use the older encoding, which Wasmtime lacks. |
| Lower the whole program, once it is linked | Not built for Python. Every call in CPython that might reach an extension would be tested, and the build must run extensions before that. |
| **Lower each module by itself** | Chosen. An exception is an `i64`, and a call that may throw is followed by a test. |

After that there is nothing new to save. A checkpoint inside a `try` or a handler holds the exception as it would any number. The transform lowers any module or component that
needs it, and `build` lowers each extension as it converts it. Rust that is compiled from source now unwinds too.

**The costs.** pydantic-core grew from 4.35 to 5.49 MB, handlers included. What that costs in speed was not measured. A payload is one `i32` at most, which is all that LLVM throws.

**An exception cannot leave its module.** A caller in another would take the zeros that the function returns for results. So callers inside
announce themselves in a global, and a function that has to throw to any other traps. For the same reason an extension's calls to its own weak symbols are bound to it.

**C++ needs a run time,** and WASI's libc++ is built without one. Ours is `exceptions.wat`: counted references, and a reader for LLVM's tables of handlers that
leaves the matching of types to libc++abi. What libc++ would throw by itself still aborts, [but for `std::stoi` and its kin](bugs/stoi-ended-a-python-program.md).

**Evidence.** 300 random programs, in both encodings and moved to a fresh instance at every call to the host, agree with Wasmtime's own exceptions. A panic
unwinds frames of pydantic-core that have been through a move and a kill. iminuit's C++ exceptions arrive as three different Python ones.
