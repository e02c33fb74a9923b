"""Two corners give other results in a program than natively, and no error.

In JavaScript a tick comes after a promise, unless a timer has queued both. `chown` succeeds and changes nothing,
where Linux either changes the owner or fails.

Takes about 60 s.
"""

import subprocess
from pathlib import Path

from support.paths import BIN, WORK
from support.verdict import broken, held

JAVASCRIPT = """
import fs from "node:fs";

fs.stat("/", () => {
  Promise.resolve("promise").then(console.log);
  process.nextTick(console.log, "tick");
});
"""
PYTHON = """
import os

os.mkdir("/tmp/given")
try:
    os.chown("/tmp/given", 7, 7)
    print(os.stat("/tmp/given").st_uid == 7)
except PermissionError:
    print(True)
"""
# Each project's files, and what Node.js or CPython prints.
CASES = {
    "javascript": ({"main.js": JAVASCRIPT, "package.json": '{"type": "module"}'}, "tick\npromise"),
    "python": ({"main.py": PYTHON, "requirements.txt": ""}, "True"),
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
