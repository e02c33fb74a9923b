"""Put the binary under test first in PATH."""

import fcntl
import hashlib
import os
import socket  # noqa: F401
import sys
import time  # noqa: F401

sys.path.insert(
    0, os.path.join(os.path.dirname(os.path.dirname(os.path.abspath(__file__))), "changes")
)
import json
import os
import shutil

import _common
import lib
from _common import CONTROL, build, fork, start, state_of  # noqa: F401

_common.HERE = os.path.dirname(os.path.abspath(__file__))
lib.NAME = f"{lib.NAME[:24]}-{os.getpid()}"


def bot():
    kept = f"{lib.WORK}/bot-{hashlib.sha1((lib.BIN + open(_common.HERE + '/_bot/main.go').read()).encode()).hexdigest()[:8]}.wasm"
    with open(kept + ".lock", "w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        os.path.exists(kept) or shutil.copy(build("_bot"), kept)
    return kept


def cluster(*flags, **env):
    return lib.Cluster(*flags, name=lib.NAME, env=env)


def env(**values):
    return "[env]\n" + "".join(f'{k} = "{v}"\n' for k, v in values.items())


def rule(to):
    return f'[[egress]]\nto = "{to}"\n'


def notes(c, name):
    return json.loads(lib.get(c.url(name) + "/notes"))


def await_failure(c, name):
    lib.until(lambda: state_of(c, name) == "failed", 60) or lib.unsure(f"{name} has not failed")
