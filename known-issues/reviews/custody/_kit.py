import glob
import os
import shutil  # noqa: F401
import socket  # noqa: F401
import subprocess
import sys
import time  # noqa: F401

sys.path.insert(0, os.path.dirname(os.path.dirname(os.path.abspath(__file__))))
import lib
from lib import get, say, until  # noqa: F401

NEW = lib.BIN
CONTROL = "--control" in sys.argv
lib.NAME = lib.NAME[:14] + str(os.getpid())
lib.isolate()
MODULE = f"{lib.WORK}/g/guest.wasm"
if not os.path.exists(MODULE):
    subprocess.run(
        [
            "cp",
            "-rT",
            "--no-preserve=mode",
            f"{lib.PROJECT}/known-issues/guests/counter",
            f"{lib.WORK}/g",
        ],
        check=True,
    )
    open(f"{lib.WORK}/g/driftwood.toml", "w").write('name = "guest"\nmodule = "guest.wasm"\n')
    subprocess.run([NEW, "build", f"{lib.WORK}/g"], check=True)
M, C = [f"metadata-{i}" for i in range(3)], ["controller-0", "controller-1"]


class Cluster(lib.Cluster):
    def __init__(s, **env):
        super().__init__(
            "--replicated",
            "--insecure",
            "--executors=2",
            "--anchors=1",
            name=lib.NAME,
            env={"DRIFTWOOD_EVICT_AFTER_MS": "3000", **env},
        )

    def problems(s):
        try:
            return lib.json.JSONDecoder().raw_decode(
                out := s.dw("status", "--json", check=False, timeout=12)
            )[0]["problems"]
        except Exception:
            return [out[:400]]

    def green(s, t=45):
        ok = until(lambda: not s.problems(), t, 1)
        say("green" if ok else s.problems())
        return ok

    def start(s, n):
        s.dw("start", "app", "--name", n)
        return s.url(n)

    def up(s):
        say("up:", s.dw("up", "--detach", check=False, timeout=60)[:150].replace("\n", " | "))

    def log(s, n):
        return open(f"{s.dir}/logs/{n}.log").read()

    def files(s):
        return set(glob.glob(f"{s.dir}/store-*/ledgers/current/files/[0-9]*"))
