"""A process that runs jobs, and the server from which it takes its orders and its inputs.

    POST /ready    the jobs' names    ─▶ an order, such as `3 sha256 2 MB`
    POST /done                        ─▶ nothing; the process's CPU time is read while it waits
    POST /ready    the last round's answer
"""

import queue
import subprocess
import threading
import time
from collections.abc import Callable
from http.server import SimpleHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Self

MEASURED_S, TIMEOUT_S = 0.4, 1800


class Subject:
    def __init__(self, command: Callable[..., list[str | Path]], inputs: Path) -> None:
        self.orders: queue.Queue[bytes] = queue.Queue()
        self.answers: queue.Queue[bytes] = queue.Queue()
        self.began_s = self.spent_s = 0.0
        subject = self

        class Handler(SimpleHTTPRequestHandler):
            def translate_path(self, path: str) -> str:
                return f"{inputs}{path}"

            def log_message(self, *_: object) -> None:
                pass

            def do_GET(self) -> None:
                if not self.path.startswith("/git/"):
                    return super().do_GET()
                references = upload_pack(inputs, b"", "--advertise-refs")
                self.answer(b"001e# service=git-upload-pack\n0000" + references, "advertisement")

            def do_POST(self) -> None:
                body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
                self.answer(upload_pack(inputs, body) if self.path.startswith("/git/") else subject.handle(self.path, body))

            def answer(self, body: bytes, kind: str = "result") -> None:
                self.send_response(200)
                self.send_header("Content-Type", f"application/x-git-upload-pack-{kind}")
                self.send_header("Content-Length", str(len(body)))
                self.end_headers()
                self.wfile.write(body)

        self.server = ThreadingHTTPServer(("127.0.0.1", 0), Handler)
        threading.Thread(target=self.server.serve_forever, daemon=True).start()
        self.process = subprocess.Popen(command(f"http://127.0.0.1:{self.server.server_port}"))
        self.jobs = self.next_answer().decode().splitlines()
        self.overhead_s = min(self.run(self.jobs[0], 0)[0] for _ in range(5))

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.process.kill()
        self.process.wait()
        self.server.shutdown()

    def cpu_s(self) -> float:
        """This is how Linux numbers the clock of another process."""
        return time.clock_gettime(~self.process.pid << 3 | 2)

    def handle(self, path: str, body: bytes) -> bytes:
        if path == "/done":
            self.spent_s = self.cpu_s() - self.began_s
            return b""
        self.answers.put(body)
        order = self.orders.get()
        self.began_s = self.cpu_s()
        return order

    def next_answer(self) -> bytes:
        for _ in range(TIMEOUT_S):
            try:
                return self.answers.get(timeout=1)
            except queue.Empty:
                if self.process.poll() is not None:
                    break
        raise SystemExit(f"error: no answer from {self.process.args!r}")

    def run(self, job: str, rounds: int) -> tuple[float, bytes]:
        self.orders.put(f"{rounds} {job}".encode())
        answer = self.next_answer()
        return self.spent_s, answer

    def measure(self, job: str) -> tuple[float, bytes]:
        """The seconds for a round, and the answer. The shorter runs before the last warm a JIT compiler up."""
        self.run(job, 0)
        rounds = 1
        while True:
            spent_s, answer = self.run(job, rounds)
            if spent_s >= MEASURED_S:
                return (spent_s - self.overhead_s) / rounds, answer
            rounds = int(rounds * min(20, 1.3 * MEASURED_S / spent_s)) + 1


def upload_pack(inputs: Path, request: bytes, *flags: str) -> bytes:
    command: list[str | Path] = ["git", "upload-pack", "--stateless-rpc", *flags, inputs / "repository"]
    return subprocess.run(command, input=request, stdout=subprocess.PIPE).stdout
