# Python has the words of a 32-bit machine (a limit)

**How it shows.** `min(sys.maxsize, 1_700_000_000_000)` is 2147483647, so a search for the earliest time that starts from `sys.maxsize` finds none.
`struct.pack("l", 1)` and `array("l")` have four bytes to a number, where Linux and macOS have eight.

**Cause.** Programs have 32-bit pointers, and CPython says so truthfully. [NumPy](python-numpy-integers-wrap.md) differs for the same reason.

**What was tried.** Setting `sys.maxsize` to 2⁶³ − 1. That corrects the minimum, but it is also what code passes to C for "no limit". Reading a file with `gzip` then raised, as did
`islice`, `str.split`, `re`, `deque` and `csv.field_size_limit` when given it. And libraries test it to learn how large a pointer is. It was not kept.

**Why the rest has no fix.** The native codes of `struct` and `array` describe C's own types, and extensions read those buffers by them. The whole fix is 64-bit
memory, for which componentize-py has no CPython.

**It is a documented limit,** and covers `hash()` too. A script that was expected to fail took 220 s to show it. `case_words_have_32_bits_as_documented` now asserts
the sizes in a guest that is built anyway.

**Meanwhile,** use `math.inf`, and the code `q`.
