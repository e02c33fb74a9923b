"""Checks itself: converted extensions, what is left out, and what was installed for the target."""

import importlib.metadata
import time
from concurrent.futures import ThreadPoolExecutor
from fractions import Fraction

import greenlet
import needs_native
import numpy
import pydantic
import pydantic_core
import uuid_utils
import xxhash
import yaml
from iminuit._core import MnUserCovariance, MnUserParameterState


def raises(kind, text, function):
    try:
        function()
    except kind as error:
        return text in str(error)


class User(pydantic.BaseModel):
    id: int


assert pydantic.VERSION.startswith("2.") and User.model_validate_json('{"id": "7"}').id == 7
assert raises(pydantic.ValidationError, "valid integer", lambda: User(id="seven"))


class Tree(pydantic.BaseModel):
    children: list["Tree"] = []
    anything: object = None


def use_deep_data():
    """Extensions have limits of their own, or borrow CPython's. Neither may end the program."""
    lists, tree, model = [], {}, Tree()
    for _ in range(100_000):
        lists, tree, model = [lists], {"children": [tree]}, Tree.model_construct(children=[model])
    for use in (
        lambda: Tree.model_validate(tree),
        lambda: Tree.model_validate_json('{"children": [' * 100_000),
        lambda: Tree.model_validate_json('{"anything": ' + "[" * 100_000),
        lambda: pydantic_core.from_json("[" * 100_000),
        lambda: pydantic_core.to_json(lists),
        lambda: pydantic_core.to_jsonable_python(tree),
        lambda: Tree(anything=lists).model_dump_json(),
        lambda: numpy.array(lists),
        lambda: yaml.safe_load("[" * 2000),
        model.model_dump_json,
        model.__repr__,
    ):
        assert raises(Exception, "", use)
    try:
        User(id=lists)
    except pydantic.ValidationError as error:
        assert "valid integer" in str(error)


use_deep_data()
with ThreadPoolExecutor() as pool:
    pool.submit(use_deep_data).result()

# Each of these needs a function that wasi-libc lacks, or has in another form.
assert xxhash.xxh3_128_hexdigest(b"a" * 300) == "5e563f2cb28d2005c1d17581d8eb7e21"
assert abs(uuid_utils.uuid7().timestamp / 1000 - time.time()) < 600
assert numpy.datetime64("today").astype(int) - time.time() // 86_400 in (-1, 0)
one = numpy.longdouble(1)
assert Fraction(*(one / 3).as_integer_ratio()) == Fraction(2**114 // 3, 2**114)
assert one + 2.0**-112 > one == one + 2.0**-113 and float(one * -2.5) == -2.5 and int(one - 8) == -7
with numpy.errstate(all="ignore"):
    assert one / 0 == numpy.inf and numpy.isnan(one * 0 / 0) and numpy.signbit(one * -0.0)
assert numpy.allclose(numpy.linalg.inv([[2, 0], [0, 4]]), [[0.5, 0], [0, 0.25]])

# These call a getter and a function that declare fewer parameters than CPython passes.
assert numpy.append([1, 2], [3]).tolist() == [1, 2, 3]
assert numpy._core._multiarray_umath._get_castingimpl(numpy.dtypes.Float32DType, numpy.dtypes.Float64DType)


def use_default_integers():
    """Each gives what it does with 64 bits, or raises."""
    numbers, seconds, cube = numpy.arange(100_000), numpy.array([1_700_000_000]), numpy.arange(24).reshape(2, 3, 4)
    for use in (
        numbers.sum,
        numbers.cumsum,
        lambda: numpy.prod(range(1, 15)),
        lambda: seconds * 1000,
        lambda: seconds[0] * 1000,
        lambda: -seconds - seconds,
        lambda: 2 ** numpy.array([40]),
        lambda: (numbers & -1) << 20,
        lambda: numbers @ numbers,
        lambda: numbers.dot(numbers),
        lambda: numpy.vecdot(numbers, numbers),
        lambda: numpy.einsum("i,i", numbers, numbers),
        lambda: numpy.add.at(seconds, 0, seconds[0]),
        lambda: numpy.array(["2025-01-01"], "datetime64[ms]").astype(int),
        lambda: numpy.full(70_000, 65_535, numpy.uint16).sum(),
    ):
        assert raises(OverflowError, "32 bits", use), use
    for use in (
        lambda it: (it.sum(1) - 50) * it[:, 0] // 7,
        lambda it: abs(-(it[::-1] ** 3)) << it % 4,
        lambda it: it @ it.transpose(0, 2, 1)[:, :, :2],
        lambda it: it[0].dot(it[1].T) + numpy.einsum("ijk->j", it),
        lambda it: numpy.add.at(copy := it.copy(), [0, 0], it[1, 1, 1] * 2 + 1) or copy,
    ):
        assert numpy.array_equal(use(cube), use(cube.astype(numpy.int64)))
    assert numbers.sum(dtype=numpy.int64) == 4_999_950_000


def cast_to_default_integers():
    """Each keeps the number, or raises."""
    for use in (
        lambda it: numpy.array(it, dtype=int),
        lambda it: numpy.array(list(it), dtype=int),
        lambda it: numpy.array(it, dtype=numpy.uint),
        lambda it: numpy.array(it + 0.5, dtype=int),
        lambda it: numpy.array(it.astype(">i8"), dtype=int),
        lambda it: numpy.array(it.astype("datetime64[ms]"), dtype=int),
        lambda it: numpy.array([it[0].astype(int), numpy.int_(it[1]), it[2].astype(int)]),
        lambda it: numpy.zeros(3, int).__iadd__(it),
        lambda it: numpy.add(numpy.tile(it, 10_000), 0, out=numpy.zeros(30_000, int))[-3:],
        lambda it: (narrow := numpy.zeros(6, int)[::2]).__setitem__(..., it) or narrow,
        lambda it: (narrow := numpy.zeros(3, int)).__setitem__([0, 1, 2], it) or narrow,
        lambda it: (narrow := numpy.zeros(3, int)).__setitem__(narrow == 0, it) or narrow,
        lambda it: (narrow := numpy.zeros(3, int)).put([0, 1, 2], it) or narrow,
        lambda it: numpy.full(3, it, dtype=int),
        lambda it: numpy.arange(0, int(it[2]) + 1, int(it[1]), dtype=int),
        lambda it: numpy.fromstring(" ".join(map(str, it)), dtype=int, sep=" "),
    ):
        assert use(numpy.array([0, 1, 2], "q") * 10**9).tolist() == [0, 10**9, 2 * 10**9]
        assert raises(OverflowError, "", lambda: use(numpy.array([0, 1, 2], "q") * 2 * 10**9 + [0, 0, 2 * 10**9])), use
    assert numpy.array([-2.7, 2.7]).astype(int).tolist() == [-2, 2]
    assert numpy.histogram([-3, 4, 5], 2)[0].tolist() == [1, 2]


for check in use_default_integers, cast_to_default_integers:
    check()
    with ThreadPoolExecutor() as pool:
        pool.submit(check).result()
assert raises(NotImplementedError, "floating point", numpy.errstate(all="raise").__enter__)
assert raises(numpy.linalg.LinAlgError, "Singular", lambda: numpy.linalg.inv([[1, 2], [2, 4]]))

# pybind11 catches a C++ exception, throws it again, and chooses among handlers by its type.
assert raises(IndexError, "", lambda: MnUserParameterState()[5])
assert raises(ValueError, "length does not match", lambda: MnUserCovariance([1, 2], 2))
assert raises(RuntimeError, "Unable to cast", lambda: MnUserCovariance([1, "two", 3], 2))
assert MnUserCovariance([1, 2, 3], 2)[1, 1] == 3

# PyO3 catches a panic in Rust. The second shows that the first left nothing behind.
for _ in range(2):
    schema = {"type": "tuple", "items_schema": [], "variadic_item_index": 5}
    assert raises(BaseException, "insertion index", lambda: pydantic_core.SchemaValidator(schema))

# PyYAML does without its extension.
assert yaml.safe_load("a: [1]") == {"a": [1]} and not yaml.__with_libyaml__
assert raises(ModuleNotFoundError, "`pyyaml` has native code", lambda: __import__("yaml._yaml"))

assert needs_native.HAS_FALLEN_BACK
assert raises(ImportError, "`cryptography.fernet.Fernet` cannot be used", needs_native.encrypt)
assert raises(ImportError, "`ctypes.CDLL` cannot be used", needs_native.load)
assert raises(ImportError, "ctypes", lambda: __import__("ctypes"))
assert isinstance(greenlet.getcurrent(), greenlet.greenlet)
assert raises(ImportError, "`greenlet` cannot be used", lambda: greenlet.greenlet(print))

installed = {distribution.name for distribution in importlib.metadata.distributions()}
assert {"six", "sniffio"} <= installed and not {"idna", "colorama"} & installed, installed
