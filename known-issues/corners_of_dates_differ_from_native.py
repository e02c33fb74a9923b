"""A few odd dates give other results in a program than natively.

JavaScript's local time is a date that is shifted by the zone's offset, which may pass the last valid one.
Python's SQLite was compiled without 'localtime', and what stands in for that accepts a modifier after
it that may only come first.

Takes about 60 s.
"""

import subprocess
from pathlib import Path

from support.paths import BIN, WORK
from support.verdict import broken, held

JAVASCRIPT = 'process.env.TZ = "Asia/Tokyo"; console.log(new Date(8.64e15).toDateString());'
PYTHON = """
import sqlite3

query = "select date('2023-02-31 12:00', 'localtime', 'unixepoch')"
print(*sqlite3.connect(":memory:").execute(query).fetchone())
"""
# Each project's files, and what Node.js or CPython prints.
CASES = {
    "javascript": ({"main.js": JAVASCRIPT, "package.json": '{"type": "module"}'}, "Sat Sep 13 275760"),
    "python": ({"main.py": PYTHON, "requirements.txt": ""}, "None"),
}


def printed(name: str, files: dict[str, str]) -> str:
    project = Path(WORK, name)
    project.mkdir()
    for file, text in {**files, "driftwood.toml": 'name = "app"\nmodule = "app.wasm"\n'}.items():
        (project / file).write_text(text)
    subprocess.check_call([BIN, "build", project])
    return subprocess.check_output([BIN, "run", project], text=True).strip()


results = {name: (printed(name, files), native) for name, (files, native) in CASES.items()}
if any(ours != native for ours, native in results.values()):
    broken(f"in a program, and natively: {results}")
held("both gave the native result")
