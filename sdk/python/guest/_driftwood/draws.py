"""Has the functions of `random` draw from the host, so that a fork does not repeat its parent's numbers.

A program that seeds them, or asks for their state, wants numbers that repeat, and gets the stock
generator from then on. This must be imported before any library takes its own references to them.
"""

import functools
import math
import random

from . import builtin

WIDE_MODULUS = 2**61 - 1

_generator = random._inst


def _seed(self, a=None, version=2, original=random.Random.seed):
    """A float stands for its hash, which is that of a machine with 64 bits."""
    original(self, _wide_hash(a) % 2**64 if isinstance(a, float) and a == a else a, version)


def _wide_hash(number):
    if math.isinf(number):
        return hash(number)
    numerator, denominator = abs(number).as_integer_ratio()
    size = numerator * pow(denominator, -1, WIDE_MODULUS) % WIDE_MODULUS
    # -1 means failure in C.
    return size if number >= 0 else -2 if size == 1 else -size


random.Random.seed = functools.wraps(random.Random.seed)(_seed)


def from_host():
    """Called as a program starts. The generator's other methods are all made of these two."""
    host = random.SystemRandom()
    _generator.random, _generator.getrandbits = host.random, host.getrandbits


def _from_memory():
    """Returns whether that is a change."""
    vars(_generator).pop("getrandbits", None)
    return vars(_generator).pop("random", None) is not None


def seed(a=None, version=2):
    if a is not None:
        _from_memory()
    _generator.seed(a, version)


def getstate():
    if _from_memory():
        _generator.seed()
    return _generator.getstate()


def setstate(state):
    _from_memory()
    _generator.setstate(state)


builtin.replace(
    random,
    getrandbits=lambda k, /: _generator.getrandbits(k),
    getstate=getstate,
    random=lambda: _generator.random(),
    seed=seed,
    setstate=setstate,
)
