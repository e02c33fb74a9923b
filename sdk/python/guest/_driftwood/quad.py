"""Arithmetic on C's `long double`, for extensions such as NumPy.

WebAssembly has no instructions for these 128-bit numbers, so compilers call functions, and the
interpreter's C library does not export them. They are too rarely used to need to be fast. Each
function here takes two operands, as bits, and returns bits. crates/driftwood/src/project/python
gives them their C names.
"""

import math
from fractions import Fraction
from typing import NamedTuple


class Format(NamedTuple):
    """One of IEEE 754's binary formats. Finite numbers other than zero are fractions, and the rest floats."""

    exponent_bits: int
    fraction_bits: int

    def decode(self, bits):
        top, fraction = (1 << self.exponent_bits) - 1, bits & (1 << self.fraction_bits) - 1
        sign, exponent = -1 if bits >> sum(self) & 1 else 1, bits >> self.fraction_bits & top
        if exponent == top:
            return math.copysign(math.nan if fraction else math.inf, sign)
        significand = fraction | bool(exponent) << self.fraction_bits
        scale = Fraction(2) ** (max(exponent, 1) - top // 2 - self.fraction_bits)
        return sign * significand * scale if significand else sign * 0.0

    def encode(self, number):
        top = (1 << self.exponent_bits) - 1
        infinity = top << self.fraction_bits
        sign = (math.copysign(1, _approximate(number)) < 0) << sum(self)
        if isinstance(number, float) or not number:
            return sign | (infinity | math.isnan(number) << self.fraction_bits - 1 if number else 0)
        size = abs(Fraction(number))
        power = size.numerator.bit_length() - size.denominator.bit_length()
        power = max(power - (size < Fraction(2) ** power), 1 - top // 2)
        # Rounding up carries into the exponent, as it should.
        significand = round(size / Fraction(2) ** (power - self.fraction_bits))
        return sign | min(((power + top // 2 - 1) << self.fraction_bits) + significand, infinity)


SINGLE, DOUBLE, QUAD = Format(8, 23), Format(11, 52), Format(15, 112)


def _approximate(number):
    """A float of the same sign and kind, which is all that matters beside a zero, an infinity or a NaN."""
    return number if isinstance(number, float) else float((number > 0) - (number < 0))


def _add(a, b):
    if isinstance(a, float) and isinstance(b, float) or not (_is_finite(a) and _is_finite(b)):
        return _approximate(a) + _approximate(b)
    return Fraction(a) + Fraction(b)


def _multiply(a, b):
    return _approximate(a) * _approximate(b) if isinstance(a, float) or isinstance(b, float) else a * b


def _divide(a, b):
    return _multiply(a, 1 / b if b else math.copysign(math.inf, b))


def _is_finite(number):
    return math.isfinite(_approximate(number))


def _compare(a, b, if_unordered):
    a, b = QUAD.decode(a), QUAD.decode(b)
    return if_unordered if a != a or b != b else (a > b) - (a < b)


def _truncate(a, _):
    number = QUAD.decode(a)
    return int(number) if _is_finite(number) else 0


def _classify(a, _):
    """NaN, infinite, zero, subnormal and normal are 0 to 4."""
    number = QUAD.decode(a)
    if isinstance(number, float):
        return 0 if math.isnan(number) else 1 if number else 2
    return 4 if a >> QUAD.fraction_bits & 0x7FFF else 3


def _arithmetic(operation):
    return lambda a, b: QUAD.encode(operation(QUAD.decode(a), QUAD.decode(b)))


def _conversion(source, destination):
    return lambda a, _: destination.encode(source.decode(a))


OPERATIONS = {
    "add": _arithmetic(_add),
    "subtract": _arithmetic(lambda a, b: _add(a, -b)),
    "multiply": _arithmetic(_multiply),
    "divide": _arithmetic(_divide),
    "less": lambda a, b: _compare(a, b, 1),
    "greater": lambda a, b: _compare(a, b, -1),
    "unordered": lambda a, b: _compare(a, b, None) is None,
    "classify": _classify,
    "from_single": _conversion(SINGLE, QUAD),
    "from_double": _conversion(DOUBLE, QUAD),
    "to_single": _conversion(QUAD, SINGLE),
    "to_double": _conversion(QUAD, DOUBLE),
    "from_signed": lambda a, _: QUAD.encode(a - (a >> 63 << 64)),
    "from_unsigned": lambda a, _: QUAD.encode(a),
    "to_integer": _truncate,
}
