"""What the scripts need: the pages' code, commands, and a server that stands in for every outside service."""

import json
import re
import subprocess
import threading
import time
from collections.abc import Callable
from dataclasses import dataclass
from email.message import Message
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

HERE = Path(__file__).parent
REPOSITORY = HERE.parents[4]
PATIENCE_SECONDS = 120


@dataclass
class Request:
    path: str
    headers: Message
    body: bytes


class Service(BaseHTTPRequestHandler):
    requests: list[Request] = []
    may_finish_command = threading.Event()

    def do_POST(self) -> None:
        body = self.rfile.read(int(self.headers["Content-Length"]))
        self.requests.append(Request(self.path, self.headers, body))
        kind, answer = "application/json", "{}"
        if self.path == "/exec":
            if json.loads(body)["command"] == "hang up":
                return
            self.may_finish_command.wait()
            answer = json.dumps({"output": "3 passed"})
        elif self.path.endswith("/chat/completions"):
            chunk = {"choices": [{"index": 0, "delta": {"content": "Good day."}, "finish_reason": "stop"}]}
            kind, answer = "text/event-stream", f"data: {json.dumps(chunk)}\n\ndata: [DONE]\n\n"
        self.send_response(200)
        self.send_header("Content-Type", kind)
        self.send_header("Content-Length", str(len(answer)))
        self.end_headers()
        self.wfile.write(answer.encode())


server = ThreadingHTTPServer(("127.0.0.1", 0), Service)
threading.Thread(target=server.serve_forever, daemon=True).start()
SERVICE = f"http://127.0.0.1:{server.server_port}"


def received(path: str) -> list[Request]:
    return [it for it in Service.requests if it.path == path]


def blocks(page: str, language: str) -> list[str]:
    return re.findall(rf"(?ms)^```{language}\n(.*?)^```", (REPOSITORY / page).read_text())


def cli(*arguments: str) -> str:
    return subprocess.check_output(["driftwood", *arguments], text=True)


def program(name: str) -> dict:
    return next(it for it in json.loads(cli("ps", "--json")) if it["name"] == name)


def until(what: str, holds: Callable[[], object]) -> None:
    deadline = time.monotonic() + PATIENCE_SECONDS
    while not holds():
        assert time.monotonic() < deadline, f"never: {what}"
        time.sleep(0.05)
