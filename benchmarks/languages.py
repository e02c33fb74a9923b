#!/usr/bin/env python3
"""Measures one language in one way, and prints one line. Confine it with `taskset`.

    languages.py SCENARIO go|python|typescript [OPTIONS]

    streaming, failover   The lab's harness. The options are the lab's.
    agents                Memory and first answers of a hundred of the agent that `driftwood new` writes.
    cpu                   CPU for each event while 64 of those stream. The options are for `driftwood up`.
    native                The same agents as ordinary processes, but not in Go. The options are the interpreter's.
    cpu-dense,
    native-dense          Those two with 160 agents at a fifth of the rate, which fills the executors well.
    edit                  From saving a one-line change to that agent, under `driftwood dev`, until it has run.
"""

import asyncio
import collections
import contextlib
import json
import os
import re
import socket
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from urllib.parse import urlsplit

ROOT = Path(__file__).resolve().parent.parent
DRIFTWOOD, LAB = ROOT / "target/release/driftwood", ROOT / "target/release/driftwood-lab"
IDLE_AGENTS, STREAMING_AGENTS, EDITS = 100, 64, 3
EVENTS_PER_S, EVENTS_PER_ANSWER, WARM_S, MEASURED_S = 100, 500, 30, 30

scenario, language, *options = sys.argv[1:]
if scenario in ("cpu-dense", "native-dense"):
    scenario, STREAMING_AGENTS, EVENTS_PER_S = scenario.removesuffix("-dense"), 160, 20
os.environ |= {"DRIFTWOOD_TOOLCHAINS": str(ROOT / ".deps/toolchains"), "DRIFTWOOD_SLEEP_AFTER_MS": "600000"}

# Stands in for the module `driftwood` on Node.js.
NATIVE_SERVE = """import { WebSocketServer } from "ws";
export const serve = ({ websocket }) =>
  new WebSocketServer({ host: "127.0.0.1", port: process.env.PORT }).on("connection", websocket);"""

# For each language: the main file, a place in it, and a line for that place which prints its argument.
EDITED = {
    "go": ("main.go", "func main() {\n", 'log.Print("{}")\n'),
    "python": ("main.py", "conversation = []\n", 'print("{}")\n'),
    "typescript": ("main.ts", "let lastTurn = Promise.resolve();\n", 'console.log("{}");\n'),
}


def output(*command):
    result = subprocess.run(list(map(str, command)), capture_output=True, text=True)
    return result.stdout if result.returncode == 0 else sys.exit(result.stderr + result.stdout[:1000])


def play(name, **changes):
    workload = json.loads((ROOT / f"workloads/{name}.json").read_text()) | {"heap_mb": [50, 50]} | changes
    Path("workload.json").write_text(json.dumps(workload))
    return json.loads(output(LAB, "run", "workload.json", "--json", "--lang", language, *options))


async def streaming():
    report = play("one-executor", programs=16, duration_s=30)
    executor, delay = report["roles"]["executor"], report["delay"]["event"]
    return {
        "executor_us": executor["cpu_us_per_event"],
        "all_us": report["cpu_us_per_event"],
        "pss_mb": report["final_pss_mb"]["executor"] / report["programs"],
        "p50_ms": delay["p50_ms"],
        "p99_ms": delay["p99_ms"],
        "stall_ms": report["worst_stall_ms"],
    }


async def failover():
    kill = {"at_s": 22, "do": "kill", "role": "executor", "count": 1, "for_s": 15}
    cluster = {"executors": 3, "racks": 3, "anchors": 1}
    (fault,) = play("crash-at-peak", programs=12, duration_s=30, cluster=cluster, faults=[kill])["faults"]
    return {"victims": fault["victims"], "stall_ms": fault["victim_stall_ms"]}


async def start_model(events, gap_s):
    """Returns its URL."""
    event = b'data: {"id":"a","object":"chat.completion.chunk","created":1,"model":"m",'
    event += b'"choices":[{"index":0,"delta":{"content":"Because."},"finish_reason":null}]}\n\n'

    async def answer(reader, writer):
        with contextlib.suppress(OSError, asyncio.CancelledError):
            head = await reader.readuntil(b"\r\n\r\n")
            await reader.readexactly(int(re.search(rb"(?i)content-length: *(\d+)", head)[1]))
            writer.write(b"HTTP/1.1 200 OK\r\ncontent-type: text/event-stream\r\nconnection: close\r\n\r\n")
            began = time.monotonic()
            for sent in range(events):
                await asyncio.sleep(began + sent * gap_s - time.monotonic())
                writer.write(event)
                await writer.drain()
            writer.write(b'data: {"id":"a","choices":[{"index":0,"delta":{},"finish_reason":"stop"}]}\n\n')
            writer.write(b"data: [DONE]\n\n")
            writer.close()

    server = await asyncio.start_server(answer, "127.0.0.1", 0)
    return f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}"


class User:
    events = 0

    async def connect(self, url):
        url = urlsplit(url)
        self.reader, self.writer = await asyncio.open_connection(url.hostname, url.port)
        upgrade = "Upgrade: websocket\r\nConnection: Upgrade\r\nSec-WebSocket-Version: 13\r\n"
        key = "Sec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\n"
        self.writer.write(f"GET {url.path} HTTP/1.1\r\nHost: {url.netloc}\r\n{upgrade}{key}\r\n".encode())
        await self.reader.readuntil(b"\r\n\r\n")
        return self

    async def ask(self):
        self.writer.write(b"\x81\x84\0\0\0\0Why?")
        while b"Because." in (message := await self.reader.readuntil(b"}")):
            User.events += 1
        assert b'"done"' in message, message


def new_agent(model):
    output(DRIFTWOOD, "new", "--lang", language, "agent")
    manifest = f"name='agent'\nmodule='agent.wasm'\nenv={{OPENAI_BASE_URL='{model}'}}\negress=[{{to='{model}'}}]"
    Path("agent/driftwood.toml").write_text(manifest)


@contextlib.contextmanager
def cluster(*flags):
    """Gives its nodes, once the agent is built."""
    output(DRIFTWOOD, "build", "agent")
    output(DRIFTWOOD, "up", "--detach", *flags)
    try:
        yield json.loads(Path(".driftwood/cluster.json").read_text())["nodes"]
    finally:
        output(DRIFTWOOD, "down")


def start(name):
    return json.loads(output(DRIFTWOOD, "start", "agent", "--name", name, "--json"))["urls"]["anchor-0"]


def descendants(pid):
    children = [int(it) for task in Path(f"/proc/{pid}/task").glob("*/children") for it in task.read_text().split()]
    return children + [it for child in children for it in descendants(child)]


def memory_mb(executor):
    """Its and its workers' private memory, and the files that they map: code and initial memory."""
    kb = collections.Counter()
    for pid in [executor, *descendants(executor)]:
        rollup = Path(f"/proc/{pid}/smaps_rollup").read_text()
        kb.update({name: int(size) for name, size in re.findall(r"(\w+): +(\d+) kB", rollup)})
    return kb["Pss_Anon"] * 1.024e-3, (kb["Pss_File"] + kb["Pss_Shmem"]) * 1.024e-3


async def agents():
    async def start_and_ask(name):
        started = time.monotonic()
        user = await User().connect(start(name))
        opened = time.monotonic()
        await user.ask()
        return user, (opened - started) * 1e3, (time.monotonic() - opened) * 1e3

    new_agent(await start_model(20, 0))
    with cluster("--executors", 1, "--racks", 1, "--anchors", 1) as nodes:
        (executor,) = [node["pid"] for node in nodes if node["role"] == "executor"]
        began = time.monotonic()
        output(DRIFTWOOD, "deploy", "agent")
        deploy_s = time.monotonic() - began
        first, (before, _) = await start_and_ask("first"), memory_mb(executor)
        users, starts, answers = zip(*[await start_and_ask(f"p{number}") for number in range(IDLE_AGENTS)])
        private, shared = memory_mb(executor)
    return {
        "module_mb": Path("agent/agent.wasm").stat().st_size / 1e6,
        "deploy_s": deploy_s,
        "start_ms": statistics.median(starts),
        "answer_ms": statistics.median(answers),
        "private_mb": (private - before) / IDLE_AGENTS,
        "shared_mb": shared,
    }


async def cpu_per_event(urls, groups):
    """`groups` has the processes that count, by name. Those in "agents" are split into user and system time."""

    async def keep_asking(user, delay_s):
        await asyncio.sleep(delay_s)
        while True:
            await user.ask()

    def sample():
        ticks = collections.Counter()
        for name, pids in groups.items():
            for pid in pids:
                user, system = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[11:13]
                ticks["agents_user" if name == "agents" else name] += int(user)
                ticks["agents_system" if name == "agents" else name] += int(system)
        return User.events, ticks

    users, answer_s = [await User().connect(url) for url in urls], EVENTS_PER_ANSWER / EVENTS_PER_S
    tasks = [asyncio.create_task(keep_asking(user, answer_s * n / len(users))) for n, user in enumerate(users)]
    await asyncio.sleep(WARM_S)
    before = sample()
    await asyncio.sleep(MEASURED_S)
    events, ticks = (new - old for new, old in zip(sample(), before))
    assert all([task.cancel() for task in tasks]), "a user has failed"
    us = {f"{name}_us": used * 1e6 / os.sysconf("SC_CLK_TCK") / events for name, used in ticks.items()}
    return {"events_per_s": events / MEASURED_S, "all_us": sum(us.values()), **us}


async def cpu():
    new_agent(await start_model(EVENTS_PER_ANSWER, 1 / EVENTS_PER_S))
    with cluster("--executors", 2, "--racks", 2, "--anchors", 1, *options) as nodes:
        output(DRIFTWOOD, "deploy", "agent")
        urls, groups = [start(f"p{number}") for number in range(STREAMING_AGENTS)], collections.defaultdict(list)
        for node in nodes:
            role = node["role"] if node["role"] in ("executor", "anchor") else "rest"
            groups[role].append(node["pid"])
            groups["agents" if role == "executor" else role] += descendants(node["pid"])
        return await cpu_per_event(urls, groups)


async def native():
    model = await start_model(EVENTS_PER_ANSWER, 1 / EVENTS_PER_S)
    new_agent(model)
    os.chdir("agent")
    if language == "python":
        output(sys.executable, "-m", "pip", "install", "--target=.", "-r", "requirements.txt")
        Path("main.py").write_text(Path("main.py").read_text().replace("8080", 'int(os.environ["PORT"])'))
        command = [sys.executable, *options, "main.py"]
    else:
        output("npm", "install", "esbuild@0.25", "ws@8")
        Path("serve.js").write_text(NATIVE_SERVE)
        output("npx", "esbuild", "main.ts", "--bundle", "--platform=node", "--loader:.html=text", "--alias:driftwood=./serve.js", "--outfile=main.cjs")
        command = ["node", *options, "main.cjs"]
    with contextlib.ExitStack() as running:
        urls, pids = [], []
        for _ in range(STREAMING_AGENTS):
            with socket.create_server(("127.0.0.1", 0)) as free:
                port = free.getsockname()[1]
            agent = subprocess.Popen(command, env=os.environ | {"OPENAI_BASE_URL": model, "PORT": str(port)})
            running.callback(agent.kill)
            urls.append(f"ws://127.0.0.1:{port}/")
            pids.append(agent.pid)
            while agent.poll() is None and not is_listening(port):
                time.sleep(0.02)
        return await cpu_per_event(urls, {"agents": pids})


def is_listening(port):
    return f":{port:04X} 00000000:0000 0A" in Path("/proc/net/tcp").read_text()


async def edit():
    new_agent("http://127.0.0.1:1")
    name, place, line = EDITED[language]
    main, seconds = Path("agent", name), []
    source = main.read_text()
    with cluster(*options):
        dev = subprocess.Popen([DRIFTWOOD, "dev", "agent"], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        try:
            for number in range(1 + EDITS):
                began, text = time.monotonic(), "edited" + "!" * number
                main.write_text(source.replace(place, place + line.format(text)))
                printed = "".join(iter(lambda: "" if text in (it := dev.stdout.readline()) else it, ""))
                parts = re.search(r"built in (\S+) s, deployed in (\S+) s", printed) or sys.exit(printed)
                seconds.append([time.monotonic() - began, *map(float, parts.groups())])
        finally:
            dev.terminate()
            dev.wait()
    whole, build, deploy = zip(*seconds[1:])
    medians = {"edit_s": whole, "build_s": build, "deploy_s": deploy}
    return {name: statistics.median(each) for name, each in medians.items()} | {"worst_s": max(whole)}


with tempfile.TemporaryDirectory() as directory:
    os.chdir(directory)
    measure = {it.__name__: it for it in (streaming, failover, agents, cpu, native, edit)}[scenario]
    figures = asyncio.run(measure())
print(*sys.argv[1:], json.dumps({name: round(value, 1) for name, value in figures.items()}))
