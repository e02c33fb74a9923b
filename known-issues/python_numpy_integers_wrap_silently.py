"""NumPy's default integers wrap silently at 32 bits.

Promise 41: a program computes what the same source does natively.

NumPy's default integer has the size of a pointer, which is 32 bits in WebAssembly and 64 on every
machine that an author has.

What shows: arithmetic and `astype` raise, but other casts from 64 bits cut a number short with no
error and no warning. And an array of default integers has half as many bytes.

Takes about 220 s.
"""

from support.guests import compare, project
from support.verdict import broken, held

SOURCE = """
import numpy

wide = numpy.array([1_700_000_000_000])
print("converted", numpy.array(wide, dtype=int)[0])
total = numpy.zeros(1, dtype=int)
total += wide
print("added", total[0])
print("bytes", len(numpy.arange(3).tobytes()))
"""
NATIVE = {"converted": "1700000000000", "added": "1700000000000", "bytes": "24"}

if wrong := compare(project({"requirements.txt": "numpy\n", "main.py": SOURCE}), NATIVE):
    broken("; ".join(wrong))
held("as on a 64-bit machine")
