"""Builds small Python and TypeScript projects under lib.WORK, and runs them without a cluster."""

import http.server
import os
import shutil  # noqa: F401
import subprocess
import sys
import threading

sys.path.insert(0, os.path.dirname(os.path.dirname(os.path.abspath(__file__))))
import lib

ENV = {**os.environ, "XDG_CACHE_HOME": f"{lib.WORK}/cache"}


def build(files, manifest="", app="app"):
    """`files` maps names to their text. Returns the project's folder."""
    folder = f"{lib.WORK}/projects/{lib.NAME}-{app}"
    os.makedirs(folder, exist_ok=True)
    extra = {"package.json": '{"type": "module"}'} if "main.js" in files else {}
    for name, text in {
        **extra,
        **files,
        "driftwood.toml": f'name = "{app}"\nmodule = "app.wasm"\n{manifest}\n',
    }.items():
        with open(f"{folder}/{name}", "w") as file:
            file.write(text)
    done = subprocess.run(
        [lib.BIN, "build", folder], env=ENV, capture_output=True, text=True, timeout=900
    )
    if done.returncode:
        lib.unsure(f"the build failed: {done.stdout}{done.stderr}")
    return folder


def run(folder, *flags, timeout=400):
    """What `driftwood run` prints. The first run of a module also compiles it, which can take a minute."""
    done = subprocess.run(
        [lib.BIN, "run", folder, *flags],
        env=ENV,
        stdin=subprocess.DEVNULL,
        capture_output=True,
        text=True,
        timeout=timeout,
    )
    return (done.stdout + done.stderr).strip()


def compare(folder, expected, *flags):
    """The program prints `name value` lines. Returns those that differ from `expected`, in words."""
    output = run(folder, *flags)
    got = dict(line.split(" ", 1) for line in output.splitlines() if " " in line)
    if missing := [name for name in expected if name not in got]:
        lib.unsure(f"the program did not report {missing}: {output[-600:]}")
    allowed = {name: want if isinstance(want, list) else [want] for name, want in expected.items()}
    return [
        f"{name} is {got[name]}, not {allowed[name][0]}"
        for name in expected
        if got[name] not in allowed[name]
    ]


def server(answer):
    """Serves `answer(path, body)`, which gives the bytes of a 200. Returns the URL and the manifest's rule for it."""

    class Handler(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            body = answer(self.path, self.read_body())
            self.send_response(200)
            self.send_header("Content-Length", str(len(body)))
            self.end_headers()
            self.wfile.write(body)

        def read_body(self):
            if "chunked" not in self.headers.get("Transfer-Encoding", ""):
                return self.rfile.read(int(self.headers.get("Content-Length", 0)))
            parts = []
            while size := int(self.rfile.readline(), 16):
                parts.append(self.rfile.read(size + 2)[:-2])
            self.rfile.readline()
            return b"".join(parts)

        do_POST = do_PUT = do_GET

        def log_message(self, *_):
            pass

    listener = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler)
    threading.Thread(target=listener.serve_forever, daemon=True).start()
    url = f"http://127.0.0.1:{listener.server_port}"
    return url, f'[env]\nSERVER = "{url}"\n[[egress]]\nto = "{url}"'
