# Python has the words of a 32-bit machine (open)

**How it shows.** `min(sys.maxsize, 1_700_000_000_000)` is 2147483647, so a search for the earliest time that starts from `sys.maxsize` finds none.
`struct.pack("l", 1)` and `array("l")` have four bytes to a number, where Linux and macOS have eight.

**Cause.** Programs have 32-bit pointers, and CPython says so truthfully. [NumPy](bug-python-numpy-integers-wrap.md) differs for the same reason.

**What was tried.** Setting `sys.maxsize` to 2⁶³ − 1. That corrects the minimum, but it is also what code passes to C for "no limit". Reading a file with `gzip` then raised, as did
`islice`, `str.split`, `re`, `deque` and `csv.field_size_limit` when given it. And libraries test it to learn how large a pointer is. It was not kept.

**Why the rest has no fix.** The native codes of `struct` and `array` describe C's own types, and extensions read those buffers by them. The whole fix is 64-bit
memory, for which componentize-py has no CPython.

**Test.** [`python_has_the_words_of_a_32_bit_machine.py`](../known-issues/python_has_the_words_of_a_32_bit_machine.py), which is expected to fail.

**Meanwhile,** use `math.inf`, and the code `q`.
