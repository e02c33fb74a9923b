"""A cluster from `driftwood up`, with default settings, in which each executor has its own cores."""

import collections
import contextlib
import json
import os
import re
import shutil
import signal
import subprocess
import sys
import time
import urllib.error
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from namespaces import until

OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))
STARTS_AT_ONCE = 8


class Cluster:
    def __init__(self, binary: Path, folder: Path, cores: list[list[int]], shared: list[int]) -> None:
        """`cores` has each executor's. All other nodes have the `shared` ones."""
        self.binary, self.folder, self.shared = binary, folder, shared
        self.cores = {f"executor-{number}": its for number, its in enumerate(cores)}
        self.stopped: set[str] = set()

    def run(self, *arguments: object, cores: list[int] | None = None) -> str:
        pinned = ["taskset", "--cpu-list", ",".join(map(str, cores))] if cores else []
        done = subprocess.run(
            [*pinned, str(self.binary), *map(str, arguments)],
            env=os.environ | {"DRIFTWOOD_DIR": str(self.folder)},
            capture_output=True,
            text=True,
        )
        if done.returncode:
            sys.exit(f"error: `driftwood {arguments[0]}` failed: {done.stderr}{done.stdout}")
        return done.stdout

    def up(self, is_replicated: bool) -> None:
        """It has all cores until `pin`, so that modules compile quickly."""
        count, stores = len(self.cores), ["--replicated"] if is_replicated else []
        self.run("up", "--detach", "--executors", count, "--racks", count, "--anchors", 1, *stores)

    def pin(self) -> None:
        # A node sizes its pools of threads when it starts.
        for name in ["anchor-0", *self.cores]:
            self.kill(name)
            self.start(name)
        for name, node in self._nodes().items():
            for pid in [] if name in self.cores else _family(node["pid"]):
                for thread in Path(f"/proc/{pid}/task").glob("*"):
                    with contextlib.suppress(OSError):
                        os.sched_setaffinity(int(thread.name), self.shared)

    def kill(self, name: str) -> None:
        self.stopped.add(name)
        pid = self._nodes()[name]["pid"]
        for it in _family(pid):
            with contextlib.suppress(ProcessLookupError):
                os.kill(it, signal.SIGKILL)
        # The benchmark is the first process of its namespace, so nodes become its children.
        with contextlib.suppress(ChildProcessError):
            os.waitpid(pid, 0)

    def start(self, name: str, is_empty: bool = False) -> None:
        if is_empty:
            shutil.rmtree(self._nodes()[name]["dir"])
        self.run("up", "--detach", "--only", name, cores=self.cores.get(name, self.shared))
        self.stopped.remove(name)

    def deploy(self, app: str, module: Path, model: str, env: dict[str, str]) -> None:
        lines = [f'name = "{app}"', f'module = "{module}"', "[env]"]
        lines += [f'{key} = "{value}"' for key, value in env.items()]
        lines += ["[[egress]]", f'to = "{model}"']
        (manifest := self.folder / f"{app}.toml").write_text("\n".join(lines))
        self.run("deploy", manifest)

    def start_programs(self, app: str, count: int) -> list[str]:
        """Their URLs."""

        def start(name: str) -> str:
            for _ in range(60):
                code, program = self.call("programs", {"app": app, "name": name, "request": name})
                if code < 300:
                    return str(program["urls"]["anchor-0"]).rstrip("/")
                time.sleep(1)
            sys.exit(f"error: {name} did not start: {program}")

        with ThreadPoolExecutor(STARTS_AT_ONCE) as pool:
            return list(pool.map(start, (f"{app}-{number}" for number in range(count))))

    def call(self, path: str, body: object = None) -> tuple[int, Any]:
        file = self._file()
        headers = {"Authorization": f"Bearer {file['token']}", "Content-Type": "application/json"}
        data = None if body is None else json.dumps(body).encode()
        request = urllib.request.Request(f"{file['api']}/v1/{path}", data, headers)
        try:
            answer = OPENER.open(request, timeout=60)
        except urllib.error.HTTPError as error:
            answer = error
        return answer.status, json.loads(answer.read() or "{}")

    def problems(self) -> list[str]:
        return list(self.call("status")[1].get("problems", ["no status"]))

    def wait_until_green(self, seconds: float) -> None:
        until(lambda: not self.problems(), seconds)

    def programs_by_executor(self) -> dict[str, int]:
        owners = collections.Counter(it["executor"] for it in self.call("programs?urls=false")[1])
        return {name: owners[name] for name in self.cores}

    def loads(self) -> dict[str, float]:
        """`driftwood_load` of each executor that runs, and under "cluster" the leader's."""
        loads = {}
        for name, node in self._nodes().items():
            if node["role"] in ("executor", "controller") and name not in self.stopped:
                with contextlib.suppress(OSError):
                    text = OPENER.open(f"{node['metrics']}/metrics", timeout=2).read().decode()
                    if found := re.search(r"^driftwood_load (\S+)$", text, re.MULTILINE):
                        loads[name if name in self.cores else "cluster"] = float(found[1])
        return loads

    def _file(self) -> Any:
        return json.loads((self.folder / "cluster.json").read_text())

    def _nodes(self) -> dict[str, Any]:
        return {it["name"]: it for it in self._file()["nodes"]}


def _family(pid: int) -> list[int]:
    children: list[str] = []
    for file in Path(f"/proc/{pid}/task").glob("*/children"):
        with contextlib.suppress(OSError):
            children += file.read_text().split()
    return [pid, *(it for child in children for it in _family(int(child)))]
