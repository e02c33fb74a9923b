"""A local cluster, driven through the command line and its nodes' processes."""

import contextlib
import json
import os
import shutil
import signal
import subprocess
import time

import psutil

from .paths import BIN, WORK
from .verdict import broken, unsure
from .waiting import PATIENCE_S, until


class Cluster:
    """`with Cluster("--replicated") as c:` runs `up` with those flags, and afterwards `down`."""

    def __init__(self, *flags, directory=f"{WORK}/cluster", env={}):
        self.dir, self.flags = directory, flags
        self.env = {**os.environ, "DRIFTWOOD_DIR": self.dir, **env}

    def __enter__(self):
        shutil.rmtree(self.dir, ignore_errors=True)
        self.cli("up", "--detach", *self.flags)
        return self

    def __exit__(self, *_):
        self.cli("down", check=False, timeout=20)

    # Commands

    def run(self, *command, timeout=None):
        words = [str(word) for word in command]
        options = dict(env=self.env, cwd="/", capture_output=True, text=True, timeout=timeout)
        return subprocess.run(words, **options)

    def cli(self, *args, check=True, timeout=None):
        """What `driftwood ARGS` prints. Without `check` it may fail, and its errors are included."""
        try:
            done = self.run(BIN, *args, timeout=timeout)
        except subprocess.TimeoutExpired:
            return f"(no answer in {timeout} s)"
        if check and done.returncode:
            raise RuntimeError(f"{args}: {done.stdout}{done.stderr}")
        return (done.stdout + ("" if check else done.stderr)).strip()

    def json(self, *args):
        return json.loads(self.cli(*args, "--json"))

    def deploy(self, app, module, manifest=""):
        path = f"{WORK}/{app}.toml"
        with open(path, "w") as file:
            file.write(f'name = "{app}"\nmodule = "{module}"\n{manifest}\n')
        return self.cli("deploy", path)

    def status(self):
        answer = self.cli("status", "--json", check=False, timeout=20)
        try:
            return json.JSONDecoder().raw_decode(answer)[0]
        except ValueError:
            return {"leader": None, "problems": [answer]}

    def problems(self):
        return self.status()["problems"]

    def is_green(self):
        return not self.problems()

    # Programs

    def start_program(self, app, name):
        """Returns its URL."""
        return _http_url(self.json("start", app, "--name", name), 0)

    def inspect(self, name):
        return self.json("inspect", name)

    def url(self, name, anchor=0):
        return _http_url(self.inspect(name), anchor)

    def owner(self, name):
        """Waits while the program is between executors."""

        def executor():
            return next(it["executor"] for it in self.json("ps") if it["name"] == name)

        return until(executor, PATIENCE_S) or unsure(f"{name} stayed on no executor")

    def migrate(self, name, executor):
        """It is repeated only if a busy machine has had an executor evicted."""

        def boots():
            executors = [it for it in self.json("nodes") if it["role"] == "executor"]
            return {it["name"]: it["boot"] for it in executors if it["state"] == "up"}

        def is_there():
            if executor not in (before := boots()):
                return False
            done = self.run(BIN, "migrate", name, "--to", executor)
            if not done.returncode and self.owner(name) == executor:
                return True
            if boots() == before:
                broken(f"{name} did not move to {executor}, with nobody evicted: {done.stderr}")

        if not until(is_there, PATIENCE_S, 1):
            unsure(f"{name} did not move to {executor}")

    def states(self):
        return {program["name"]: program["state"] for program in self.json("ps")}

    # Nodes

    def info(self):
        with open(f"{self.dir}/cluster.json") as file:
            return json.load(file)

    def nodes(self, role):
        return [node for node in self.info()["nodes"] if node["role"] == role]

    def node(self, name):
        return next(node for node in self.info()["nodes"] if node["name"] == name)

    def address(self, name):
        return f"127.0.0.1:{self.node(name)['ports'][0]}"

    def log(self, name):
        with open(f"{self.dir}/logs/{name}.log", errors="replace") as file:
            return file.read()

    def process(self, name):
        return psutil.Process(self.node(name)["pid"])

    def zygotes(self, executor):
        return self.process(executor).children()

    def workers(self, executor):
        return [worker for zygote in self.zygotes(executor) for worker in zygote.children()]

    def kill(self, name, how=signal.SIGKILL):
        """Signals a node and all its descendants."""
        signal_tree(self.node(name)["pid"], how)

    def pause(self, name):
        self.kill(name, signal.SIGSTOP)

    def resume(self, name):
        self.kill(name, signal.SIGCONT)

    def revive(self, name):
        time.sleep(0.3)
        self.cli("up", "--detach", "--only", name)


def signal_tree(pid, how):
    with contextlib.suppress(psutil.NoSuchProcess):
        root = psutil.Process(pid)
        for process in [root, *root.children(recursive=True)]:
            with contextlib.suppress(psutil.NoSuchProcess):
                process.send_signal(how)


def _http_url(program, anchor):
    return program["urls"][f"anchor-{anchor}"].replace("ws://", "http://").rstrip("/")
