"""The cluster of ../partition/_hosts.py, in which each node also has a share of the cores, and may have an environment, of its own."""

import fcntl
import hashlib
import os
import shutil
import signal
import subprocess
import sys
import time  # noqa: F401

HERE = os.path.dirname(os.path.abspath(__file__))
sys.path.insert(0, f"{os.path.dirname(HERE)}/partition")
import _hosts  # noqa: E402
from _hosts import OUTSIDE, lib  # noqa: E402, F401

CONTROL = "--control" in sys.argv
SLEEPY = "--sleep-after-ms 500 --store-only-after-ms 1500"


def guest():
    """The module of _guest, built once."""
    digest = hashlib.sha256(open(f"{HERE}/_guest/main.go", "rb").read()).hexdigest()[:8]
    to = f"{lib.WORK}/guests/leaders-{digest}"
    os.makedirs(to, exist_ok=True)
    with open(f"{to}.lock", "w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        if not os.path.exists(f"{to}/guest.wasm"):
            for name in "main.go", "go.mod":
                shutil.copyfile(f"{HERE}/_guest/{name}", f"{to}/{name}")
            with open(f"{to}/driftwood.toml", "w") as file:
                file.write('name = "guest"\nmodule = "guest.wasm"\n')
            subprocess.run([lib.BIN, "build", to], check=True, stdout=subprocess.DEVNULL)
    return f"{to}/guest.wasm"


def load():
    return f"load {os.getloadavg()[0]:.0f}"


class Hosts(_hosts.Hosts):
    """`envs` has variables for single nodes, or for a role's."""

    def __init__(self, *args, envs=None, **more):
        if envs is None:
            envs = {}
        super().__init__(*args, name=f"{lib.NAME}-{os.getpid()}", **more)
        self.envs = dict(envs)

    def _command(self, name):
        variables = {**self.envs.get(name[0], {}), **self.envs.get(name, {})}
        return [
            "setsid",
            "env",
            *(f"{key}={value}" for key, value in variables.items()),
            *super()._command(name),
        ]

    def app(self, manifest=""):
        return self.deploy("guest", guest(), manifest)

    def owner(self, name):
        return self.prog(name)["executor"]

    def is_in_store(self, name):
        return (it := self.prog(name))["state"] == "sleeping" and not it["executor"]

    def url(self, name, anchor="a0"):
        return self.prog(name)["urls"][anchor].replace("ws://", "http://").rstrip("/")

    def follower(self):
        return (leader := self.leader()) and next(it for it in self.pick("c") if it != leader)

    def launch(self, name, *flags):
        """Starts a program, and returns its URL. A busy machine's executors may refuse at first."""
        if not lib.until(
            lambda: (
                "overloaded"
                not in (said := self.dw("start", "guest", "--name", name, *flags, check=False))
                and said
            ),
            90,
            1,
        ):
            lib.unsure(f"{name} did not start")
        return self.url(name)

    def move(self, name, to):
        if not lib.until(
            lambda: (self.dw("migrate", name, "--to", to, check=False), self.owner(name) == to)[1],
            60,
            1,
        ):
            lib.unsure(f"{name} did not move to {to}")

    def term(self, name):
        """SIGTERM, to the node alone. It is not started again."""
        with self.lock:
            self.wanted.discard(name)
            self.processes[name].send_signal(signal.SIGTERM)
            return self.processes[name]
