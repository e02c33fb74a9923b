"""A few of Python's libraries give other results than they do natively, with no error.

Promise 41: a program computes what the same source does natively.

What shows: a seed that is a float gives other numbers than on a 64-bit machine, SQLite ignores
`check_same_thread`, and `sys._current_frames()` is not keyed by threads' identifiers.

Takes about 80 s.
"""

import subprocess
import sys

from support.guests import compare, project
from support.verdict import broken, held

SOURCE = """
import random, sqlite3, sys, threading

print("seeded", random.Random(1.5).randrange(10**6))
database = sqlite3.connect(":memory:")

def on_another_thread():
    print("listed", threading.get_ident() in sys._current_frames())
    try:
        database.execute("select 1")
        print("shared allowed")
    except sqlite3.ProgrammingError:
        print("shared refused")

thread = threading.Thread(target=on_another_thread)
thread.start()
thread.join()
"""
native = subprocess.check_output([sys.executable, "-c", SOURCE], text=True)
expected = dict(line.split() for line in native.splitlines())
if wrong := compare(project({"main.py": SOURCE}), expected):
    broken("; ".join(wrong))
held("the results are CPython's")
