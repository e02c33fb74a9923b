"""Some corners give other results in a program than natively.

In Go and JavaScript a connection to a closed port succeeds. JavaScript's dropped answers use up its streams if their server
is silent and the program keeps their signal.

Takes about 90 s.
"""

import socket
import subprocess
import threading
from pathlib import Path

from support.paths import BIN, WORK
from support.verdict import broken, held

JAVASCRIPT = """
import net from "node:net";

const { CLOSED, SILENT } = process.env;
console.log(await new Promise((tell) => net.connect(CLOSED, "127.0.0.1", () => tell("connected")).on("error", () => tell("refused"))));

const { signal } = new AbortController();
let answered = 0;
while (answered < 300 && (await fetch(`http://127.0.0.1:${SILENT}`, { signal }).then(({ ok }) => ok, () => false))) answered++;
console.log(answered);
process.exit(0);
"""
GO = """package main

import ("fmt"; "net"; "os")

func main() {
	_, err := net.Dial("tcp", "127.0.0.1:"+os.Getenv("CLOSED"))
	fmt.Println(map[bool]string{true: "connected", false: "refused"}[err == nil])
}
"""
# Each project's files, and what it prints natively.
CASES = {
    "javascript": ({"main.js": JAVASCRIPT, "package.json": '{"type": "module"}'}, ["refused", "300"]),
    "go": ({"main.go": GO, "go.mod": "module app\n"}, ["refused"]),
}

closed, silent = socket.socket(), socket.create_server(("127.0.0.1", 0))
closed.bind(("127.0.0.1", 0))
CLOSED, SILENT = (it.getsockname()[1] for it in (closed, silent))
MANIFEST = f"""name = "app"
module = "app.wasm"
env = {{ CLOSED = "{CLOSED}", SILENT = "{SILENT}" }}
egress = [{{ to = "tcp://127.0.0.1:{CLOSED}" }}, {{ to = "http://127.0.0.1:{SILENT}" }}]
"""


def begin_answers() -> None:
    clients = []
    while True:
        clients.append(client := silent.accept()[0])
        client.recv(1 << 16)
        client.sendall(b"HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n1\r\na\r\n")


def printed(name: str, files: dict[str, str]) -> list[str]:
    project = Path(WORK, name)
    project.mkdir()
    for file, text in {**files, "driftwood.toml": MANIFEST}.items():
        (project / file).write_text(text)
    subprocess.check_call([BIN, "build", project])
    return subprocess.check_output([BIN, "run", project], text=True).split()


threading.Thread(target=begin_answers, daemon=True).start()
results = {name: (printed(name, files), native) for name, (files, native) in CASES.items()}
if any(ours != native for ours, native in results.values()):
    broken(f"in a program, and natively: {results}")
held("all gave the native result")
