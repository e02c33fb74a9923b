"""Shared by this folder's reproductions: the guest in _guest, a server on a thread, backups, and clusters of 0.3.0."""

import contextlib
import hashlib
import http.server
import json
import os
import shutil
import subprocess
import sys
import threading
import time
from urllib.parse import urlencode

HERE = os.path.dirname(os.path.abspath(__file__))
sys.path[:0] = [HERE, os.path.dirname(HERE)]
import lib  # noqa: E402

CONTROL = "--control" in sys.argv
NEW, OLD = lib.BIN, os.environ.get("DRIFTWOOD_030")


def build(binary=NEW):
    """Runs `driftwood build` on a copy of _guest, once. Returns the module's path."""
    mark = hashlib.sha256(
        open(f"{HERE}/_guest/main.go", "rb").read() + binary.encode()
    ).hexdigest()[:12]
    to = f"{lib.WORK}/guests/backups-{mark}"
    if not os.path.exists(f"{to}/guest.wasm"):
        mine = f"{to}-{os.getpid()}"
        os.makedirs(os.path.dirname(to), exist_ok=True)
        subprocess.run(["cp", "-r", "--no-preserve=mode", f"{HERE}/_guest", mine], check=True)
        with open(f"{mine}/driftwood.toml", "w") as file:
            file.write('name = "guest"\nmodule = "guest.wasm"\n')
        subprocess.run(
            [binary, "build", mine],
            check=True,
            stdout=subprocess.DEVNULL,
            env={**os.environ, "XDG_CACHE_HOME": f"{lib.WORK}/cache"},
        )
        with contextlib.suppress(OSError):
            os.rename(mine, to)
        shutil.rmtree(mine, ignore_errors=True)
    return f"{to}/guest.wasm"


def counter():
    """Builds _counter.c, once. Returns the module's path."""
    mark = hashlib.sha256(open(f"{HERE}/_counter.c", "rb").read()).hexdigest()[:12]
    to = f"{lib.WORK}/guests/counter-{mark}.wasm"
    if not os.path.exists(to):
        os.makedirs(os.path.dirname(to), exist_ok=True)
        caches = {
            "ZIG_GLOBAL_CACHE_DIR": f"{lib.WORK}/cache/zig",
            "ZIG_LOCAL_CACHE_DIR": f"{lib.WORK}/cache/zig",
        }
        zig = [sys.executable, "-m", "ziglang", "cc", "--target=wasm32-wasi", "-O2", "-s", "-w"]
        subprocess.run(
            [*zig, f"{HERE}/_counter.c", "-o", f"{to}.{os.getpid()}"],
            check=True,
            env={**os.environ, **caches},
        )
        os.rename(f"{to}.{os.getpid()}", to)
    return to


class Cluster(lib.Cluster):
    """One that can be made by 0.3.0, and knows the guest."""

    def __init__(self, *flags, name="a", env=None, binary=NEW):
        if env is None:
            env = {}
        key = f"{lib.WORK}/backup.key"
        if not os.path.exists(key):
            with open(key, "wb") as file:
                file.write(os.urandom(32))
        env = {"DRIFTWOOD_BACKUP_KEY_FILE": key, "DRIFTWOOD_EVICT_AFTER_MS": "3000", **env}
        super().__init__(*flags, name=f"{lib.NAME[:24]}{'-c' * CONTROL}-{name}", env=env)
        self.binary = binary

    def run(self, *args, timeout=330):
        return subprocess.run(
            [self.binary, *map(str, args)],
            env=self.env,
            capture_output=True,
            text=True,
            timeout=timeout,
        )

    def dw(self, *args, check=True, timeout=330):
        try:
            done = self.run(*args, timeout=timeout)
        except subprocess.TimeoutExpired:
            return f"(no answer in {timeout} s)"
        if check and done.returncode:
            raise RuntimeError(f"{args}: {done.stdout}{done.stderr}")
        return (done.stdout + ("" if check else done.stderr)).strip()

    def step_up(self):
        """docs/operations/upgrading.md, for a local cluster."""
        self.dw("down")
        self.binary = NEW
        self.dw("up", "--detach")

    def start(self, app, name, *flags):
        """On a busy machine, executors call themselves overloaded now and then."""
        for _ in range(60):
            done = self.run("start", app, "--name", name, *flags)
            if not done.returncode:
                return
            if "no executor can take it" not in done.stderr:
                break
            time.sleep(1)
        raise RuntimeError(done.stderr)

    def ask(self, name, path, /, data=None, timeout=60, **query):
        return lib.get(f"{self.url(name)}{path}?{urlencode(query)}", data, timeout)

    def state(self, name, path="/get", timeout=60):
        answer = self.ask(name, path, timeout=timeout)
        return (
            json.loads(answer)
            if answer.startswith("{")
            else {"count": None, "notes": None, "error": answer}
        )

    def problems(self):
        return json.JSONDecoder().raw_decode(self.dw("status", "--json", check=False))[0][
            "problems"
        ]

    def states(self):
        return {it["name"]: it["state"] for it in self.js("ps")}


@contextlib.contextmanager
def folder(name="backups"):
    path = f"{lib.WORK}/f-{lib.NAME}{'-c' * CONTROL}-{name}"
    shutil.rmtree(path, ignore_errors=True)
    os.makedirs(path)
    try:
        yield path
    finally:
        shutil.rmtree(path, ignore_errors=True)


def server(answer):
    """Serves `answer(handler)`, which gives the text of a 200. Returns the URL."""

    class Handler(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            self.body = self.rfile.read(int(self.headers.get("Content-Length", 0))).decode()
            body = answer(self).encode()
            self.send_response(200)
            self.send_header("Content-Length", str(len(body)))
            self.end_headers()
            self.wfile.write(body)

        do_POST = do_GET

        def handle(self):
            with contextlib.suppress(OSError):
                super().handle()

        def log_message(self, *_):
            pass

    listener = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler)
    listener.daemon_threads = True
    threading.Thread(target=listener.serve_forever, daemon=True).start()
    return f"http://127.0.0.1:{listener.server_port}"
