# NumPy's default integer has 32 bits (open)

**How it shows.** `numpy.arange(100_000).sum()` is 704982704, not 4999950000. There is no error and no warning.

**Cause.** NumPy 2 defines its default integer as `intp`, the size of a pointer, when it is compiled. Programs have 32-bit pointers. It gives
the same results on any 32-bit machine, and authors have none.

**What was tried,** with NumPy 2.6.0.

1. Changing the constant in the wheel. The library has no names for its functions, and we found no call that takes the constant as the default
   integer: it seems to have been inlined. Nothing would tell those uses from the ones for indices, where C writes 32-bit values, and
   each version that a project may choose would differ.
2. Widening what `array`, `arange`, `zeros` and the like return. That corrects the sum above. But `multiply([1_700_000_000], 1000)`, `sum` of a list,
   `astype(int)` and `random.randint` convert in C, and still wrap. And it makes new silent errors: `array([1]).dtype == int` and
   `issubdtype(array([1]).dtype, int)` become false. It was not kept.

A NumPy of our own, compiled with another default, would mend more, and was not tried. It could not mend everything: `nonzero`, `argsort` and `argmax`
return `intp`, so `nonzero([0, 0, 0, 1])[0] * 10**9` would still wrap. WebAssembly has no flag for overflow that could turn that into an error.
The whole fix is 64-bit memory, for which there is neither a CPython from componentize-py nor a wheel.

**Meanwhile,** give `dtype=numpy.int64`.
