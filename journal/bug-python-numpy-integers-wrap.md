# NumPy's default integer has 32 bits (open)

**How it shows.** `numpy.arange(100_000).sum()` was 704982704, not 4999950000, with no error and no warning. That now raises, but
`numpy.array(wide, dtype=int)`, `narrow += wide` and `narrow[:] = wide` still cut a number short, and `tobytes` gives half as many bytes.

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
   `OverflowError` if the result does not fit. That covers ten ufuncs with their reductions, scalars' operators, and `dot` and `matmul` of signed integers. `astype`, `einsum` and `ufunc.at`
   are checked from Python, and `vecdot`, `matvec` and `vecmat` refuse such integers.

**What is left.** A cast's loops are in private structures, for which there is no such function. They could be found by their layout in each release,
which was not tried. Nothing can give the bytes of a 64-bit array. A NumPy of our own, compiled with another default, was not tried either: there are no
headers to compile it against, and `nonzero`, `argsort` and `argmax` would still return `intp`. The whole fix is 64-bit memory, for which there is neither
a CPython from componentize-py nor a wheel.

**Floating point.** WebAssembly has no flags for its errors, so `errstate(all="raise")` silently did nothing. Asking for `raise`, `call` or `log` now raises
`NotImplementedError`, except from NumPy's own code: `linalg` sets its flag by hand, and does report a singular matrix.

**Test.** `extensions_work_or_fail_loudly_and_dependencies_are_chosen_for_the_target`.

**Cost.** `int32` and `uint32` are the same types as the defaults, so code that means them to wrap raises too. Adding such arrays took 18 ns for each element, where it
took 4.5, and the rarer operations about 185 (one run each, on an overloaded machine).

**Meanwhile,** give `dtype=numpy.int64`.
