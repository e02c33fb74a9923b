"""An array of NumPy's default integers has half as many bytes as it has natively.

Promise 41: a program computes what the same source does natively.

NumPy's default integer has the size of a pointer, which is 32 bits in WebAssembly and 64 on every
machine that an author has.

What shows: a number that does not fit raises, but raw bytes are written and read four to a number,
with no error and no warning.

Takes about 220 s.
"""

from support.guests import compare, project
from support.verdict import broken, held

SOURCE = """
import numpy

print("written", len(numpy.arange(3).tobytes()))
print("read", len(numpy.frombuffer(bytes(24), dtype=int)))
"""
NATIVE = {"written": "24", "read": "3"}

if wrong := compare(project({"requirements.txt": "numpy\n", "main.py": SOURCE}), NATIVE):
    broken("; ".join(wrong))
held("as on a 64-bit machine")
