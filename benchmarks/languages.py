#!/usr/bin/env python3
"""Measures one language in one way, and prints one line. Confine it with `taskset`.

    languages.py streaming|failover|agents go|python|typescript [OPTIONS OF THE LAB]

`streaming` and `failover` play the lab's harness. `agents` starts a hundred of the agent that
`driftwood new` writes, and has a model that takes no time answer each of them once.
"""

import http.server
import json
import os
import re
import socket
import statistics
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path
from urllib.parse import urlsplit

ROOT = Path(__file__).resolve().parent.parent
DRIFTWOOD, LAB = ROOT / "target/release/driftwood", ROOT / "target/release/driftwood-lab"
AGENTS = 100
scenario, language, *lab_options = sys.argv[1:]


def output(*command):
    environment = dict(os.environ, DRIFTWOOD_TOOLCHAINS=ROOT / ".deps/toolchains")
    result = subprocess.run(list(map(str, command)), cwd=directory, env=environment, capture_output=True, text=True)
    return result.stdout if result.returncode == 0 else sys.exit(result.stderr + result.stdout[:1000])


def play(name, **changes):
    workload = json.loads((ROOT / f"workloads/{name}.json").read_text()) | {"heap_mb": [50, 50]} | changes
    Path(directory, "workload.json").write_text(json.dumps(workload))
    return json.loads(output(LAB, "run", "workload.json", "--json", "--lang", language, *lab_options))


def streaming():
    report = play("one-executor", programs=16, duration_s=30)
    executor, delay = report["roles"]["executor"], report["delay"]["event"]
    return {
        "executor_us": executor["cpu_us_per_event"],
        "all_us": report["cpu_us_per_event"],
        "pss_mb": executor["final_pss_mb"] / report["programs"],
        "p50_ms": delay["p50_ms"],
        "p99_ms": delay["p99_ms"],
        "stall_ms": report["worst_stall_ms"],
    }


def failover():
    kill = {"at_s": 22, "do": "kill", "role": "executor", "count": 1, "for_s": 15}
    cluster = {"executors": 3, "racks": 3, "anchors": 1}
    (fault,) = play("crash-at-peak", programs=12, duration_s=30, cluster=cluster, faults=[kill])["faults"]
    return {"victims": fault["victims"], "stall_ms": fault["victim_stall_ms"]}


class Model(http.server.BaseHTTPRequestHandler):
    def do_POST(self):
        self.rfile.read(int(self.headers["content-length"]))
        event = b'data: {"id":"a","choices":[{"index":0,"delta":{"content":"Because."}}]}\n\n'
        head = b"HTTP/1.1 200 OK\r\ncontent-type: text/event-stream\r\nconnection: close\r\n\r\n"
        self.wfile.write(head + event * 20 + b"data: [DONE]\n\n")


def hear(user, ending):
    heard = b""
    while ending not in heard:
        heard += user.recv(1 << 16) or sys.exit(f"the agent hung up after {heard}")
    return heard


def start_and_ask(name):
    """Returns the user's connection, and the milliseconds until it opened and until the answer ended."""
    started = time.monotonic()
    url = urlsplit(json.loads(output(DRIFTWOOD, "start", "agent", "--name", name, "--json"))["urls"]["anchor-0"])
    user = socket.create_connection((url.hostname, url.port))
    upgrade = "Upgrade: websocket\r\nConnection: Upgrade\r\nSec-WebSocket-Version: 13\r\n"
    key = "Sec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\n"
    user.sendall(f"GET {url.path} HTTP/1.1\r\nHost: {url.netloc}\r\n{upgrade}{key}\r\n".encode())
    hear(user, b"\r\n\r\n")
    opened = time.monotonic()
    user.sendall(b"\x81\x84\0\0\0\0Why?")
    assert b"Because." in hear(user, b'"done"')
    return user, (opened - started) * 1e3, (time.monotonic() - opened) * 1e3


def executor_mb():
    """Its private memory, and the files that it maps: code and initial memory."""
    nodes = json.loads(Path(directory, ".driftwood/cluster.json").read_text())["nodes"]
    (pid,) = [node["pid"] for node in nodes if node["role"] == "executor"]
    kb = dict(re.findall(r"(\w+): +(\d+) kB", Path(f"/proc/{pid}/smaps_rollup").read_text()))
    return int(kb["Pss_Anon"]) * 1.024e-3, (int(kb["Pss_File"]) + int(kb["Pss_Shmem"])) * 1.024e-3


def agents():
    model = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Model)
    threading.Thread(target=model.serve_forever, daemon=True).start()
    url = f"http://127.0.0.1:{model.server_port}"
    output(DRIFTWOOD, "new", "--lang", language, "agent")
    output(DRIFTWOOD, "build", "agent")
    manifest = f"name='agent'\nmodule='agent.wasm'\nenv={{OPENAI_BASE_URL='{url}'}}\negress=[{{to='{url}'}}]"
    Path(directory, "agent/driftwood.toml").write_text(manifest)
    os.environ["DRIFTWOOD_SLEEP_AFTER_MS"] = "600000"
    output(DRIFTWOOD, "up", "--detach", "--executors", 1, "--racks", 1, "--anchors", 1)
    try:
        began = time.monotonic()
        output(DRIFTWOOD, "deploy", "agent/driftwood.toml")
        deploy_s = time.monotonic() - began
        first, (before, _) = start_and_ask("first"), executor_mb()
        users, starts, answers = zip(*(start_and_ask(f"p{number}") for number in range(AGENTS)))
        private, shared = executor_mb()
    finally:
        output(DRIFTWOOD, "down")
    return {
        "module_mb": Path(directory, "agent/agent.wasm").stat().st_size / 1e6,
        "deploy_s": deploy_s,
        "start_ms": statistics.median(starts),
        "answer_ms": statistics.median(answers),
        "private_mb": (private - before) / AGENTS,
        "shared_mb": shared,
    }


with tempfile.TemporaryDirectory() as directory:
    figures = {"streaming": streaming, "failover": failover, "agents": agents}[scenario]()
print(scenario, language, json.dumps({name: round(value, 1) for name, value in figures.items()}))
