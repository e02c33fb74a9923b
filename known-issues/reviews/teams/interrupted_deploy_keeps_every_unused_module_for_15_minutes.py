"""After Ctrl-C in one `deploy`, no unused module of any app is deleted for 15 minutes.

Steps: a deploy is interrupted while its module is compiled. Another app is removed. No fault. Any deploy that fails at
that stage does the same, so one team can keep it up for ever.
Promise: 78 and 11b. docs/reference.md: a module that nothing uses "is deleted about a minute later".
Expected: the removed app's module leaves the store within two minutes. Got: it is still there.
Cause: `Reserve` is undone only by the deploy's last step (controller/src/cluster/deploying.rs), and unused_modules.rs
collects nothing at all while any reservation stands.
--control: the deploy is left to finish.
"""

import glob
import os
import signal
import subprocess
import time

import lib
from _common import CONTROL, build

# A module whose `_start` does nothing.
SMALL = (
    b"\0asm\1\0\0\0\1\4\1\x60\0\0\3\2\1\0\5\3\1\0\1\7\x13\2\6memory\2\0\6_start\0\0\n\4\1\2\0\x0b"
)
with lib.Cluster() as c:

    def stored():
        return {
            it
            for it in glob.glob(f"{c.dir}/embedded/**", recursive=True)
            if "module" in it[len(c.dir) :] and os.path.isfile(it)
        }

    with open(f"{lib.WORK}/{lib.NAME}.wasm", "wb") as file:
        file.write(SMALL)
    c.deploy("old", file.name)
    assert (old := stored())
    with open(f"{lib.WORK}/{lib.NAME}.toml", "w") as file:
        file.write(f'name = "new"\nmodule = "{build()}"\n')
    deploy = subprocess.Popen([lib.BIN, "deploy", file.name], env=c.env, stdout=subprocess.DEVNULL)
    lib.until(lambda: stored() - old, 60, 0.01)
    CONTROL or deploy.send_signal(signal.SIGINT)
    deploy.wait()
    time.sleep(5)
    if len(c.js("apps")) != 1 + CONTROL:
        lib.unsure("the interruption came too late")
    c.dw("app", "rm", "old")
    removed = time.time()
    if lib.until(lambda: not stored() & old, 130, 1):
        lib.held(f"it was deleted after {time.time() - removed:.0f} s")
    lib.broken(
        f"130 s after `app rm`, its module is still in the store; problems: {c.js('status')['problems']}"
    )
