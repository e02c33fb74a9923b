# Deep nesting, or freeing a long chain, ended a Python program for good

**How it showed.** A message of 100,000 opening brackets, given to `json.loads` inside `try`, trapped with "call stack exhausted", and `retry`
replayed the trap. So did dropping 30,000 linked objects. [Lowering CPython's limit to 256 KiB](../python-threads.md) cured those two and left the class:
freeing or collecting nested lists, and several kinds of endless call, still trapped.

**Cause.** CPython measures depth by the stack that C keeps in memory. In WebAssembly a function whose locals all fit in registers takes none of
that, so no limit on it is low enough, and [the host's limit on frames](../stack-depth.md) came first.

**Fix.** The build rewrites the linked component (`project/python/interpreter.rs`).

- Each function that checks its depth, in CPython or an extension, takes at least 256 bytes. A level was measured to hold at most one of the host's
  values for each byte, so 768 KiB is a fifth of the host's limit.
- Five functions that recurse with no check, and crash natively, are given one: three hashes, `marshal` of sets, and `deepcopy` of an XML element.
- Freeing is put off 32 KiB sooner, so that finalizers in a long chain have room.
- A thread's stack is a block of the heap, and unchecked recursion would have run on into other blocks. That now traps, as on the main stack.
- The host also bounds all waiting threads' frames together. The scheduler has a lower bound of its own, which raises `RecursionError`.

Making a greenlet raises, so there are no other stacks. [Iterators and other wrappers](python-chain-of-iterators-ends-the-program.md) were given checks later.

**Tests.** `deep_nesting_works_or_raises_and_long_chains_are_freed_on_every_thread`: before the fix, five of its six cases trapped and the other failed.
`extensions_work_or_fail_loudly_…` gives deep data to pydantic-core, NumPy and PyYAML.

**Cost.** JSON may be nested about 2,800 deep, where it was 16,000, and a tuple that is hashed about as much. Recursion through Python and C may go three times
as deep as before. A few instructions in each function that has a frame (not measured), and a pass over the module in each build (0.4 s of CPU with five frameworks, in one run of a debug build).
