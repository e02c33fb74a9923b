"""NumPy's default integers wrap silently at 32 bits.

docs/writing-a-harness.md: "Pydantic 2, NumPy and the agent frameworks work too", and the same
source runs natively. docs/python.md lists what differs, and says nothing of this.

NumPy's default integer has the size of a pointer, which is 32 bits in WebAssembly and 64 on every
machine that an author has.

What shows: ordinary sums and products are wrong, with no error and no warning.

Takes about 220 s.
"""

from support.guests import compare, project
from support.verdict import broken, held

folder = project(
    {
        "requirements.txt": "numpy\n",
        "main.py": """
import numpy

print("sum", numpy.arange(100_000).sum())
print("milliseconds", (numpy.array([1_700_000_000]) * 1000)[0])
""",
    }
)
if wrong := compare(folder, {"sum": "4999950000", "milliseconds": "1700000000000"}):
    broken("; ".join(wrong))
held("as on a 64-bit machine")
