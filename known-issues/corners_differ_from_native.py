"""Some corners give other results in a program than natively.

A connection to a closed port succeeds under a `tls://` rule.

Takes about 90 s.
"""

import socket
import subprocess
from pathlib import Path

from support.paths import BIN, WORK
from support.verdict import broken, held

JAVASCRIPT = """
import tls from "node:tls";

const { CLOSED } = process.env;
console.log(await new Promise((tell) => tls.connect(CLOSED, "127.0.0.1", () => tell("connected")).on("error", () => tell("refused"))));
process.exit(0);
"""
# Each project's files, and its rule's scheme.
CASES = {
    "javascript": ({"main.js": JAVASCRIPT, "package.json": '{"type": "module"}'}, "tls"),
}

closed = socket.socket()
closed.bind(("127.0.0.1", 0))
CLOSED = closed.getsockname()[1]


def printed(name: str, files: dict[str, str], scheme: str) -> str:
    manifest = f"""name = "app"
module = "app.wasm"
env = {{ CLOSED = "{CLOSED}" }}
egress = [{{ to = "{scheme}://127.0.0.1:{CLOSED}" }}]
"""
    project = Path(WORK, name)
    project.mkdir()
    for file, text in {**files, "driftwood.toml": manifest}.items():
        (project / file).write_text(text)
    subprocess.check_call([BIN, "build", project])
    return subprocess.check_output([BIN, "run", project], text=True).strip()


results = {name: printed(name, files, scheme) for name, (files, scheme) in CASES.items()}
if "connected" in results.values():
    broken(f"natively each is refused, but in a program: {results}")
held("all gave the native result")
