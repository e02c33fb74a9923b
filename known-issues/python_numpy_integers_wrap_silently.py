"""NumPy's default integers wrap silently at 32 bits.

Promise 41: a program computes what the same source does natively.

NumPy's default integer has the size of a pointer, which is 32 bits in WebAssembly and 64 on every
machine that an author has.

What shows: ordinary sums and products are wrong, with no error and no warning. And WebAssembly has
no flags for floating-point errors, so `errstate` never raises for one.

Takes about 220 s.
"""

from support.guests import compare, project
from support.verdict import broken, held

SOURCE = """
import numpy

print("sum", numpy.arange(100_000).sum())
print("milliseconds", (numpy.array([1_700_000_000]) * 1000)[0])
try:
    with numpy.errstate(all="raise"):
        print("division", (numpy.ones(1) / 0)[0])
except FloatingPointError:
    print("division refused")
"""
NATIVE = {"sum": "4999950000", "milliseconds": "1700000000000", "division": "refused"}

if wrong := compare(project({"requirements.txt": "numpy\n", "main.py": SOURCE}), NATIVE):
    broken("; ".join(wrong))
held("as on a 64-bit machine")
