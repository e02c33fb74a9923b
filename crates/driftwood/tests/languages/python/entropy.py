"""Prints what libraries drew at random while they were imported, and what they draw next."""

import multiprocessing
import random
import sqlite3
import sys
import time

import calendared
import constant
import dated
import derived
import generators
import indirect
import moment
import native
import numpy.random
import timed
import today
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
print("seeded by the clock", timed.GENERATOR.random())
print("made from the date", dated.STAMP)
print("sqlite", sqlite3.connect(":memory:").execute("select random()").fetchone()[0])
print("authkey", multiprocessing.current_process().authkey.hex())

assert moment.STARTED <= time.monotonic()
assert not sys._is_immortal(today) and not sys._is_immortal(calendared), "these have the build's date"
assert constant.alias.KEY is constant.KEY
assert generators.SEEDED.random() == random.Random(7).random()
for module in (constant, generators, moment, numpy.random):
    assert sys._is_immortal(module), f"{module} need not have been left out of the shared memory"
