"""A local cluster with one app, driven only through the command line and signals."""

import contextlib
import json
import os
import re
import shutil
import subprocess
import sys
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import psutil

from .provider import SECRET

HERE = Path(__file__).resolve().parent
REPOSITORY = HERE.parents[1]
TEMPLATES = ["go", "python", "typescript"]
FRAMEWORKS = ["openai-agents", "vercel-ai"]
PATIENCE_S = 180


def require(holds: object, complaint: object) -> None:
    if not holds:
        sys.exit(f"BROKEN: {complaint!s:.3000}")


def until(what: str, condition: Callable[[], object]) -> None:
    deadline = time.time() + PATIENCE_S
    while not condition():
        require(time.time() < deadline, f"waited in vain for {what}")
        time.sleep(0.2)


def build(binary: Path, agent: str) -> Path:
    """A template is built as `driftwood new` writes it. Delete target/history to build again."""
    folder = REPOSITORY / "target/history" / agent
    if not (folder / f"{agent}.wasm").exists():
        shutil.rmtree(folder, ignore_errors=True)
        if agent in TEMPLATES:
            subprocess.run([binary, "new", "--lang", agent, folder], check=True, stdout=subprocess.DEVNULL)
        else:
            shutil.copytree(HERE / "agents" / agent, folder)
            (folder / "driftwood.toml").write_text(f'name = "{agent}"\nmodule = "{agent}.wasm"\n')
        toolchains = {"DRIFTWOOD_TOOLCHAINS": str(REPOSITORY / ".deps/toolchains")}
        subprocess.run([binary, "build", folder], env=toolchains | dict(os.environ), check=True)
    return folder / f"{agent}.wasm"


class Cluster:
    def __init__(self, binary: Path, folder: Path, **settings: int) -> None:
        """Each of the `settings` becomes a variable, after `DRIFTWOOD_`."""
        self.binary, self.folder = binary, folder
        variables = {"DIR": folder, "EVICT_AFTER_MS": 5000} | settings
        self.env = os.environ | {f"DRIFTWOOD_{name}": str(value) for name, value in variables.items()}

    def __enter__(self) -> "Cluster":
        if (done := self.run("up", "--detach", "--executors", 3, "--racks", 3, "--anchors", 1)).returncode:
            self.run("down")
            sys.exit(done.stderr)
        return self

    def __exit__(self, *_: object) -> None:
        self.run("down")

    def run(self, *args: object) -> subprocess.CompletedProcess[str]:
        return subprocess.run([self.binary, *map(str, args)], env=self.env, capture_output=True, text=True)

    def cli(self, *args: object) -> str:
        done = self.run(*args)
        require(done.returncode == 0, f"{args}: {done.stderr}")
        return done.stdout

    def json(self, *args: object) -> Any:
        return json.loads(self.cli(*args, "--json"))

    def deploy(self, module: Path, server: str = "", version: int = 1, keep: str = "7d", size: str = "1GiB") -> None:
        text = f'name = "app"\nmodule = "{module}"\nmemory = "1GiB"\nhistory = {{ keep = "{keep}", size = "{size}" }}\n'
        if server:
            self.cli("secret", "set", "KEY", SECRET)
            text += f"""
                workspace = {{ size = "16MiB" }}
                env = {{ VERSION = "{version}", OPENAI_BASE_URL = "{server}/v1", OPENAI_API_KEY = "unused", TOOL_URL = "{server}/tool" }}
                [[egress]]
                to = "{server}"
                headers = {{ Authorization = "Bearer ${{secret.KEY}}" }}
                resume = "last-event-id"
            """
        text += "".join(re.findall(r"(?ms)^\[upgrade\].*?\n\n", module.with_name("driftwood.toml").read_text()))
        (manifest := self.folder / "app.toml").write_text(text)
        self.cli("deploy", manifest)

    def program(self, name: str) -> Any:
        return next(it for it in self.json("ps") if it["name"] == name)

    def info(self) -> Any:
        return json.loads((self.folder / "cluster.json").read_text())

    def crash(self, *nodes: str) -> None:
        """Kills them with all their descendants, and starts them again."""
        roots = [psutil.Process(it["pid"]) for it in self.info()["nodes"] if it["name"] in nodes]
        victims = [it for root in roots for it in [root, *root.children(recursive=True)]]
        for process in victims:
            with contextlib.suppress(psutil.NoSuchProcess):
                process.kill()
        for node in nodes:
            until(f"{node} to start", lambda node=node: not self.run("up", "--detach", "--only", node).returncode)  # type: ignore[misc]

    def objects(self, program_id: object, kind: str = "") -> dict[Path, int]:
        """The size of each that the store has for the program, and whose name begins with `kind`."""
        found = {}
        for file in (self.folder / "embedded/store/programs" / str(program_id)).glob(f"{kind}*"):
            with contextlib.suppress(FileNotFoundError):
                found[file] = file.stat().st_size
        return found
