"""Some corners give other results in a program than natively. Each line of a project prints one.

Takes about 120 s.
"""

import socket
import subprocess
import threading
from pathlib import Path

from support.paths import BIN, WORK
from support.verdict import broken, held

JAVASCRIPT = r"""
import tls from "node:tls";
import "./helper.cjs";

const run = eval;
console.log("RegExp.$1:", /(.)\1/iu.test("\u{10428}\u{10400}") && RegExp.$1.codePointAt(0), /(.)\1/iu.test("\u{10400}\u{10428}") && RegExp.$1.codePointAt(0));
try {
  console.log("eval by another name:", run("/\\p{L}/u").test("\u00e9"));
} catch {
  console.log("eval by another name: throws");
}
console.log("U+FCF2:", "\ufcf2".localeCompare("\ufcf2".normalize("NFKD"), "en", { sensitivity: "accent" }));
const connect = (tell) => tls.connect(process.env.PORT, "127.0.0.1", () => tell("connected")).on("error", () => tell("fails"));
console.log("a failed handshake:", await new Promise(connect));
process.exit(0);
"""
PYTHON = """
import errno, os, sqlite3

query = "select date('2024-01-31 12:00', '+1 month', 'localtime', 'subsec', 'floor')"
print("floor:", sqlite3.connect(":memory:").execute(query).fetchone()[0])
try:
    os.stat("absent", dir_fd=1)
except OSError as error:
    print("dir_fd:", errno.errorcode[error.errno])
"""
PROJECTS = {
    "javascript": {
        "main.js": JAVASCRIPT,
        "helper.cjs": 'require("./inner.cjs");',
        "inner.cjs": 'console.log("module.parent:", Boolean(module.parent));',
        "package.json": '{"type": "module"}',
    },
    "python": {"main.py": PYTHON},
}
# In Node.js 20, and in CPython with SQLite 3.46 or later.
NATIVE = [
    "module.parent: true",
    "RegExp.$1: 66600 66560",
    "eval by another name: true",
    "U+FCF2: 0",
    "a failed handshake: fails",
    "floor: 2024-02-29",
    "dir_fd: ENOTDIR",
]

without_tls = socket.create_server(("127.0.0.1", 0))
PORT = without_tls.getsockname()[1]
threading.Thread(target=lambda: without_tls.accept()[0].close(), daemon=True).start()


def printed(name: str, files: dict[str, str]) -> list[str]:
    manifest = f"""name = "app"
module = "app.wasm"
env = {{ PORT = "{PORT}" }}
egress = [{{ to = "tls://127.0.0.1:{PORT}" }}]
"""
    project = Path(WORK, name)
    project.mkdir()
    for file, text in {**files, "driftwood.toml": manifest}.items():
        (project / file).write_text(text)
    subprocess.check_call([BIN, "build", project])
    return subprocess.check_output([BIN, "run", project], text=True).splitlines()


lines = [line for name, files in PROJECTS.items() for line in printed(name, files)]
if wrong := [line for line, native in zip(lines, NATIVE, strict=True) if line != native]:
    broken(f"these differ from native: {wrong}")
held("all gave the native result")
