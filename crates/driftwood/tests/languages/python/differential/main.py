"""Runs the cases of the module that its argument names, and prints what each returns or raises.

The test runs this in the real CPython too, and compares. That may be as old as 3.10, and short of
cores, so no case may depend on the version, on which thread goes first or on how long anything takes.
"""

import importlib
import sys

cases = importlib.import_module(sys.argv[1])
for name, case in list(vars(cases).items()):
    if name.startswith("case_") and (len(sys.argv) == 2 or name in sys.argv):
        print(name, repr(case()))
print("every case has run")


class DefinedInMain:
    pass


getattr(cases, "at_the_end", int)()
