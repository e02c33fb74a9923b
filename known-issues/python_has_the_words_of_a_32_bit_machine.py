"""Python and NumPy silently have the words of a 32-bit machine.

Promise 41: a program computes what the same source does natively.

`sys.maxsize`, C's `long` and NumPy's default integer have the size of a pointer, which is 32 bits in
WebAssembly and 64 on every machine that an author has.

What shows: raw bytes are written and read four to a number, and `sys.maxsize` is less than a time in
milliseconds, with no error and no warning.

Takes about 220 s.
"""

from support.guests import compare, project
from support.verdict import broken, held

SOURCE = """
import struct, sys, numpy

print("earliest", min(sys.maxsize, 1_700_000_000_000))
print("packed", len(struct.pack("l", 1)))
print("written", len(numpy.arange(3).tobytes()))
print("read", len(numpy.frombuffer(bytes(24), dtype=int)))
"""
NATIVE = {"earliest": "1700000000000", "packed": "8", "written": "24", "read": "3"}

if wrong := compare(project({"requirements.txt": "numpy\n", "main.py": SOURCE}), NATIVE):
    broken("; ".join(wrong))
held("as on a 64-bit machine")
