# NumPy's default integer has 32 bits (a limit)

**How it shows.** `numpy.arange(100_000).sum()` was 704982704, not 4999950000, with no error and no warning. Nor was there one when `numpy.array(wide, dtype=int)`,
`narrow += wide` or `narrow[:] = wide` cut a number short. All those now raise, but `tobytes` still gives half as many bytes, and `frombuffer` twice as many numbers.

**Cause.** NumPy 2 defines its default integer as `intp`, the size of a pointer, when it is compiled. Programs have 32-bit pointers. It gives
the same results on any 32-bit machine, and authors have none.

**What was tried,** with NumPy 2.6.0.

1. Changing the constant in the wheel. The library has no names for its functions, and we found no call that takes the constant as the default
   integer: it seems to have been inlined. Nothing would tell those uses from the ones for indices, where C writes 32-bit values, and
   each version that a project may choose would differ.
2. Widening what `array`, `arange`, `zeros` and the like return. That corrects the sum above. But `multiply([1_700_000_000], 1000)`, `sum` of a list,
   `astype(int)` and `random.randint` convert in C, and still wrap. And it makes new silent errors: `array([1]).dtype == int` and
   `issubdtype(array([1]).dtype, int)` become false. It was not kept.
3. **Making overflow an error, which was kept** (`arrays.py`, `arrays.wat`). NumPy lets a ufunc's inner loop be replaced. Ours compute in 64 bits, and raise
   `OverflowError` if the result does not fit. That covers ten ufuncs with their reductions, scalars' operators, and `dot` and `matmul` of signed integers. `einsum` and `ufunc.at`
   are checked from Python, and `vecdot`, `matvec` and `vecmat` refuse such integers.
4. **The same for casts, which was kept.** Their loops are in private structures, which are found by comparing two casts. The import tries three, and fails unless
   they raise. `arange`, `fromstring` and `fromfile` have loops of their own, and are run in 64 bits. `histogram` means a subtraction to wrap, and is widened.
   1,841 calls of NumPy's public functions then gave the same numbers with either width, or raised, but for `frombuffer` and the reciprocal of 0.

**What is left, and why it has no fix.** An array's bytes are its memory, which `memoryview`, `hashlib` and `write` read with no call that could widen them. Nor can
they be refused: `dtype(int)`, `dtype("int32")` and `dtype("<i4")` are one object, so an error would also stop each program that names the width, and gets the right
bytes today. A NumPy of our own, compiled with another default, was not tried: there are no headers to compile it against, and `nonzero`, `argsort` and `argmax`
would still return `intp`. The whole fix is 64-bit memory, for which there is neither a CPython from componentize-py nor a wheel.

**Floating point.** WebAssembly has no flags for its errors, so `errstate(all="raise")` silently did nothing. Asking for `raise`, `call` or `log` now raises
`NotImplementedError`, except from NumPy's own code: `linalg` sets its flag by hand, and does report a singular matrix.

**Test.** `extensions_work_or_fail_loudly_and_dependencies_are_chosen_for_the_target`.

**Cost.** `int32` and `uint32` are the same types as the defaults, so code that means them to wrap raises too, as `astype(uint32)` of -1 does. Adding such arrays took 18 ns for each element, where it
took 4.5, and the rarer operations about 185 (one run each, on an overloaded machine). A cast takes 30 to 40 ns.

**Meanwhile,** give `dtype=numpy.int64`.
