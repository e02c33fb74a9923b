# 20,000 nested `map`s ended a Python program

**How it showed.** `list` of such a chain trapped, even inside `try`. Natively it works, until the stack of 8 MiB runs out and CPython crashes.

**Cause.** An iterator in C calls the next with no check of its depth. We tried some 55 other kinds of nesting, 200,000 deep, and 20 more trapped:
partials, bound methods, mapping proxies, generic aliases, properties, `csv.reader` and the constants of code.

**Fix.** The build gives each such function [a check](python-deep-nesting-ends-the-program.md), so it raises `RecursionError`. Matching the native depth
would take a stack of 8 MiB for each thread, and more frames than the host allows. A wrapper's level takes 64 bytes of the stack, not 256.

So does each of the two functions through which `functools.cache` calls. A cached function could recurse about 820 times, which is less than
Python's own limit of 1,000, and less than the documents said.

**Test.** `deep_nesting_works_or_raises_and_long_chains_are_freed_on_every_thread`: the cases of iterators, of wrappers and of calls.

**Cost.** About 12,000 iterators may be nested. A chain that is longer, but not long enough to trap, used to work and now raises. A check in each step of
such an iterator and in each call of a partial or a bound method from C, which was not measured.
