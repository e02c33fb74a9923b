# A Python program's upgrade succeeded without its state

**How it showed.** With `async def driftwood_restore`, or with `uvicorn.run("main:app")`, the new code came up empty, and the old history was deleted.

**Cause.** The SDK ignored what the handler returned, so a coroutine never ran. And it called the handlers of `__main__`, while uvicorn serves a second copy
of `main.py`, with variables of its own.

**Fix.** A coroutine is run to its end. One that waits, or a generator, refuses the upgrade, as a generator now does in TypeScript. If uvicorn has been given `main:…`,
that copy's handlers are used. If `main` has been imported otherwise, both copies must give the same state and have the same `driftwood_restore`, or the upgrade is refused.
To make `main` another name for `__main__` would have broken circular imports that work in CPython.

**Tests.** `state_handlers_run_to_their_end_in_the_copy_of_main_that_serves_or_else_refuse`.

**Cost.** A running program that has imported `main` only for a constant cannot be upgraded if its state is in `main.py`, as nothing shows which copy is in use.
