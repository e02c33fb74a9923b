"""Checks itself: converted extensions, what is left out, and what was installed for the target."""

import importlib.metadata
import time
from fractions import Fraction

import needs_native
import numpy
import pydantic
import uuid_utils
import xxhash
import yaml


def raises(kind, text, function):
    try:
        function()
    except kind as error:
        return text in str(error)


class User(pydantic.BaseModel):
    id: int


assert pydantic.VERSION.startswith("2.") and User.model_validate_json('{"id": "7"}').id == 7
assert raises(pydantic.ValidationError, "valid integer", lambda: User(id="seven"))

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

# PyYAML does without its extension.
assert yaml.safe_load("a: [1]") == {"a": [1]} and not yaml.__with_libyaml__
assert raises(ModuleNotFoundError, "`pyyaml` has native code", lambda: __import__("yaml._yaml"))

assert needs_native.HAS_FALLEN_BACK
assert raises(ImportError, "`cryptography.fernet.Fernet` cannot be used", needs_native.encrypt)
assert raises(ImportError, "`ctypes.CDLL` cannot be used", needs_native.load)
assert raises(ImportError, "ctypes", lambda: __import__("ctypes"))

installed = {distribution.name for distribution in importlib.metadata.distributions()}
assert {"six", "sniffio"} <= installed and not {"idna", "colorama"} & installed, installed
