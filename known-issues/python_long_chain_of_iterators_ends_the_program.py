"""A chain of 20,000 `map`s ends a Python program, even inside `try`.

Promise 41: a program computes what the same source does natively.

What shows: CPython does not check its depth here. Natively its stack is large enough, and the
result is `[1]`. A program runs out of stack, and traps.

Takes about 80 s.
"""

from support.guests import project, run_alone
from support.verdict import broken, held, unsure

SOURCE = """
items = iter([1])
for _ in range(20_000):
    items = map(abs, items)
print("begun")
try:
    list(items)
except RecursionError:
    pass
print("ended")
"""
output = run_alone(project({"main.py": SOURCE}))
if "begun" not in output.splitlines():
    unsure(f"the program did not start: {output[-600:]}")
if "ended" not in output.splitlines():
    broken("the program ended before it had its list")
held("the program went on")
