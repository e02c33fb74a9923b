"""Prints what libraries drew at random while they were imported, and what they draw next."""

import multiprocessing
import random
import sys

import constant
import derived
import generators
import indirect
import native
import numpy.random
import used
import uuid_utils

print("constant", constant.KEY.hex())
print("alias", constant.alias.KEY.hex())
print("derived", derived.DIGEST)
print("used", used.DIGEST)
print("seeded at random", generators.UNSEEDED.random())
print("drawn from random", indirect.NUMBER)
print("drawn from numpy", indirect.sampled.NUMBER)
print("drawn by an extension", native.ID)
print("numpy", numpy.random.random())
print("random", random.random())
print("uuid_utils", uuid_utils.uuid4())
print("authkey", multiprocessing.current_process().authkey.hex())

assert constant.alias.KEY is constant.KEY
assert generators.SEEDED.random() == random.Random(7).random()
for module in (constant, generators, numpy.random):
    assert sys._is_immortal(module), f"{module} need not have been left out of the shared memory"
