"""An upgrade that is waiting for the end of a turn goes ahead with no controller, and the program then serves nobody until one is back.

Steps: a program is in a turn, with a call that takes 8 s. The operator runs `upgrade`, which waits for that. The controller is killed.
The call ends, and a user sends a request.
Promise: 27 and 8a. "Programs run on without controllers, metadata or checkpoint store."
Expected: the old code goes on, or the new code does.
Got: no answer for as long as there is no controller. The window is all of `--wait`, two minutes by default, and `upgrade --app` keeps eight open.
Cause: the executor asks for the state, and ends the old code's incarnation, on the strength of an order that it got long before
(crates/executor/src/incarnation/machine/upgrading.rs). Only a leader's commit starts either code again.
--control: there is no upgrade.
"""

import subprocess
import threading

import lib
from _common import CONTROL, WORKSPACE, build, path, server, start

module, called = build(), threading.Event()
slow_server = server(lambda request: called.set() or lib.time.sleep(8) or "done")
with lib.Cluster() as c:

    def deploy(version):
        return c.deploy(
            "app",
            module,
            f'{WORKSPACE}[env]\nVERSION = "{version}"\n[[egress]]\nto = "{slow_server}"',
        )

    deploy(1)
    url = start(c, "app", "p")
    (
        deploy(2),
        lib.get(url + "/note?note0"),
        lib.get(url + path("begin", method="POST", url=slow_server)),
        called.wait(20),
    )
    command = subprocess.Popen(
        [lib.BIN, *(["ps"] if CONTROL else ["upgrade", "p"])],
        env=c.env,
        stdout=subprocess.DEVNULL,
        stderr=subprocess.DEVNULL,
    )
    lib.time.sleep(3), c.kill("controller-0"), lib.time.sleep(8)
    began = lib.time.time()
    answer, took = lib.get(url + "/version", timeout=40), lib.time.time() - began
    command.kill(), c.revive("controller-0")
    later = lib.get(url + "/state")
    if answer not in ("1", "2"):
        lib.broken(
            f"with only the controller down, the user got {answer} after {took:.0f} s; once it was back, {later}"
        )
    lib.held(f"version {answer} answered in {took:.1f} s")
