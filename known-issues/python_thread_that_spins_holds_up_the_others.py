"""A Python thread that spins on a flag never lets the thread run that would set it.

Takes about 60 s.
"""

import subprocess
from pathlib import Path

from support.paths import BIN, WORK
from support.verdict import broken, held

MAIN = """
import threading, time

flag, end = [], time.monotonic() + 20
threading.Timer(5, flag.append, [1]).start()
while not flag and time.monotonic() < end:
    pass
print(bool(flag))
"""

project = Path(WORK, "spinner")
project.mkdir()
(project / "main.py").write_text(MAIN)
(project / "driftwood.toml").write_text('name = "app"\nmodule = "app.wasm"\n')
subprocess.check_call([BIN, "build", project])
if subprocess.check_output([BIN, "run", project], text=True).strip() != "True":
    broken("a timer of 5 s had not run after 20 s")
held("the timer ran beside the loop")
