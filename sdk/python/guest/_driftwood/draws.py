"""Has the functions of `random` draw from the host, so that a fork does not repeat its parent's numbers.

A program that seeds them, or asks for their state, wants numbers that repeat, and gets the stock
generator from then on. This must be imported before any library takes its own references to them.
"""

import random

from . import builtin

_generator = random._inst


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
