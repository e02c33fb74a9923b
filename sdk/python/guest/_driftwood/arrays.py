"""Has NumPy raise where WebAssembly would give another result. NumPy imports this as its last step.

Its default integer has the size of a pointer, so 32 bits here and 64 on any author's machine. Arithmetic
on it and casts to it are done in 64 bits (arrays.wat), and raise `OverflowError` if the result does not fit.
Nothing tells `int32` or `uint32` from those defaults, so they raise too, where natively they would wrap.

NumPy's structures are written to as its headers describe them, which its stable ABI keeps true. Only those of
casts are private. Their fields are found by comparing two, and the import fails if that has not worked.
"""

import contextlib
import functools
import gc
import itertools
import struct
import sys

import _driftwood_arrays as native
import numpy
from numpy._core import _multiarray_umath, _ufunc_config, einsumfunc
from numpy.lib import _histograms_impl

from . import builtin

# Those whose result can be wider than their operands. arrays.wat has two loops for each.
UFUNCS = ["add", "subtract", "multiply", "absolute", "floor_divide", "lcm", "left_shift", "negative", "power", "square"]
REFUSED_UFUNCS = ["matvec", "vecdot", "vecmat"]

# The codes of types. NumPy has two of each width, and some of its operations turn one into the other.
SIGNED, UNSIGNED = "il", "IL"
# Those that have 64 bits already, and the other numbers. A cast from any other type makes a Python integer, which is checked.
WIDE, NUMBERS = "qQmM", "bhiIlLefdgFDG"

# Places in structures, counted in words: `PyUFuncObject`, `PyArray_ArrFuncs`, `PyTypeObject` and a capsule.
FUNCTIONS, DATA, DOTFUNC, AS_NUMBER, POINTER = 6, 7, 27, 12, 2
# In `PyNumberMethods`: +, -, *, **, negation, `abs`, << and //.
OPERATORS = [0, 1, 2, 5, 6, 8, 11, 29]
# In NumPy's tables of functions: `PyUFunc_ReplaceLoopBySignature` and `_PyDataType_GetArrFuncs`.
REPLACE_LOOP, GET_ARR_FUNCS = 30, 365

TOO_WIDE = "this may not fit in 32 bits, which is all that NumPy's default integer has on Driftwood: use 64"

_dot, _first_record = native.loops()
_matmul, _refuse, _cast, _first_loop = range(_dot + 1, _dot + 5)
_casts_to_wide = _first_record + 16 * 2 * len(UFUNCS)


def _words(address):
    return native.memory(address, 4096).cast("I")


def _call(table, index, *arguments):
    return native.call(_words(_words(id(table))[POINTER])[index], *arguments)


def _replace_loop(ufunc, code, loop):
    signature, old = numpy.full(ufunc.nargs, numpy.dtype(code).num, numpy.intc), numpy.zeros(1, numpy.intc)
    addresses = (it.__array_interface__["data"][0] for it in (signature, old))
    if _call(_multiarray_umath._UFUNC_API, REPLACE_LOOP, id(ufunc), loop, *addresses) != 0:
        raise ImportError(f"this release of NumPy cannot be made to check `{ufunc.__name__}`")


def _check_arithmetic():
    for number, (name, (codes, wide_code)) in enumerate(itertools.product(UFUNCS, [(SIGNED, "q"), (UNSIGNED, "Q")])):
        ufunc = getattr(numpy, name)
        wide = ufunc.types.index(f"{wide_code * ufunc.nin}->{wide_code}")
        loop, data = (_words(_words(id(ufunc))[field])[wide] for field in (FUNCTIONS, DATA))
        struct.pack_into("4I", _words(_first_record + 16 * number), 0, loop, data, ufunc.nin, codes == SIGNED)
        for code in codes:
            _replace_loop(ufunc, code, _first_loop + number)
    for code in SIGNED + UNSIGNED:
        # A scalar's own operators only warn. Those that it would have inherited call the ufuncs.
        own, inherited = (_words(_words(id(kind))[AS_NUMBER]) for kind in (numpy.dtype(code).type, numpy.generic))
        for slot in OPERATORS:
            own[slot] = inherited[slot]
    for code in SIGNED:
        _words(_call(_multiarray_umath._ARRAY_API, GET_ARR_FUNCS, id(numpy.dtype(code))))[DOTFUNC] = _dot
        _replace_loop(numpy.matmul, code, _matmul)
        for name in REFUSED_UFUNCS:
            _replace_loop(getattr(numpy, name), code, _refuse)


def _check_casts():
    kind = {code: type(numpy.dtype(code)) for code in WIDE + NUMBERS}
    dictionaries = {id(it): it for it in gc.get_referrers(kind["q"], kind["l"]) if type(it) is dict}

    def cast(source, target):
        """The words of its `PyArrayMethodObject`. A type's `dt_slots`, fourth from its end, lead to a dictionary of those."""
        slots = _words(_words(id(kind[source]) + type(kind[source]).__basicsize__ - 16)[0])
        method = next(dictionaries[word] for word in slots if word in dictionaries)[kind[target]]
        return _words(id(method))[: type(method).__basicsize__ // 4]

    # Two casts differ in four loops in a row, of which the third takes any operands. The function before them chooses one.
    one, other = list(cast("q", "l")), list(cast("d", "l"))
    first = bytes(a != b for a, b in zip(one, other)).index(b"\1\1\1\1")
    chooser = max(index for index in range(first) if one[index])
    for source in NUMBERS:
        _words(_casts_to_wide)[numpy.dtype(source).num] = cast(source, "q")[first + 2]
    for source, target in itertools.product(WIDE + NUMBERS, SIGNED + UNSIGNED):
        if not numpy.can_cast(source, target):
            method = cast(source, target)
            struct.pack_into("4I", method, 4 * first, *[_cast] * 4)
            if source in "mM":
                method[chooser] = one[chooser]
    for source in "qdm":
        with contextlib.suppress(OverflowError):
            numpy.array([1 << 40]).astype(source).astype("l")
            raise ImportError("this release of NumPy cannot be made to check its casts")


def _is_default_integer(it):
    return isinstance(it, (numpy.ndarray, numpy.generic)) and it.dtype.char in SIGNED


def _require_same(narrow, wide):
    if not numpy.array_equal(narrow, wide):
        raise OverflowError(TOO_WIDE)


def _widened(original, dtype_position, is_exempt=lambda *_, **__: False):
    """For a function that makes integers with C's own arithmetic."""

    @functools.wraps(original)
    def function(*arguments, **options):
        is_positional = len(arguments) > dtype_position
        dtype = numpy.dtype(arguments[dtype_position] if is_positional else options.get("dtype"))
        if dtype.char not in SIGNED + UNSIGNED or is_exempt(*arguments, **options):
            return original(*arguments, **options)
        if is_positional:
            return original(*arguments[:dtype_position], "q", *arguments[dtype_position + 1 :], **options).astype(dtype)
        return original(*arguments, **options | {"dtype": "q"}).astype(dtype)

    return function


def _is_binary(source=None, dtype=None, count=-1, sep="", *_, **__):
    return not sep


def _unsigned_subtract(*operands, original=_histograms_impl._unsigned_subtract):
    """`histogram` means this to wrap."""
    return original(*(it.astype("q") if _is_default_integer(it) else it for it in operands))


@functools.wraps(_at := numpy.ufunc.at)
def at(self, array, /, *arguments):
    """The original has loops of its own."""
    if self.__name__ not in UFUNCS or type(array) is not numpy.ndarray or not _is_default_integer(array):
        return _at(self, array, *arguments)
    _at(self, wide := array.astype("q"), *arguments)
    array[...] = wide.astype(array.dtype)


def _einsum(*operands, original=einsumfunc.c_einsum, **options):
    result = original(*operands, **options)
    if _is_default_integer(result):
        options.pop("out", None)
        _require_same(result, original(*operands, **options | {"dtype": "q", "casting": "unsafe"}))
    return result


def _make_extobj(*, original=_ufunc_config._make_extobj, **settings):
    """WebAssembly has no flags for errors in floating point. NumPy's own code relies only on those that it sets by hand."""
    is_relied_on = any(it in ("call", "log", "raise") for it in settings.values() if isinstance(it, str))
    if is_relied_on and not sys._getframe(2).f_globals.get("__name__", "").startswith("numpy."):
        raise NotImplementedError("NumPy cannot detect errors in floating point on Driftwood: test results with numpy.isfinite")
    return original(**settings)


_check_arithmetic()
_check_casts()
builtin.replace(
    numpy,
    arange=_widened(numpy.arange, 3),
    fromfile=_widened(numpy.fromfile, 1, _is_binary),
    fromstring=_widened(numpy.fromstring, 1, _is_binary),
)
_histograms_impl._unsigned_subtract = _unsigned_subtract
builtin.set_members(numpy.ufunc, {"at": at})
einsumfunc.c_einsum, _ufunc_config._make_extobj = _einsum, _make_extobj
