"""`fork` of a failed program hangs for 240 s if the leader's network drops out for a few seconds as it is given.

Steps: a program has failed. The controller's port for nodes drops all packets for 3 s, and the operator runs `fork` just then. No node fails,
and a few seconds later `status` has no problem but the failed program.
Promise: 26 (a command does not hang with every quorum up), 21, 46. ARCHITECTURE.md: "a lost message, a broken link and a failover are one case".
Expected: the rescue is running within 30 s of the network's return.
Got: the command says nothing for 240 s, while no executor works on it and the program's users get errors. A second `fork` is done in under a second.
The mixed storm saw it end in "has changed meanwhile" after 65 s, when the executor that had been asked left.
Cause: `Order::Rescue` is sent once (crates/controller/src/cluster/forking.rs), and is lost with its connection. The executor's new connection replaces
the old, so `PendingFork::is_worth_waiting_for` (pending_fork.rs), which asks only whether it has any session, waits until `RESCUE_TIMEOUT` (goals.rs).
The failure after 65 s is because `failing_since` (api/client.rs) still dates from the refusals before the long call.
--control: the same cut, but it is over before `fork` is given.
"""

import subprocess
import sys
import time

import _common
from _common import lib

module = _common.guest()
lib.isolate()


def cut(port):
    subprocess.run(
        ["nft", "-f", "-"],
        text=True,
        check=True,
        input=f"table inet cut {{ chain c {{ type filter hook input priority 0; th dport {port} drop; th sport {port} drop; }}; }}",
    )


def heal():
    subprocess.run("nft delete table inet cut".split(), check=True)


with lib.Cluster() as c:
    c.deploy("app", module)
    c.dw("start", "app", "--name", "p")
    _common.op(c.url("p") + "/", kind="note", id="1")
    _common.op(c.url("p") + "/", kind="trap")
    if not lib.until(lambda: c.prog("p")["state"] == "failed", 20):
        lib.unsure("the program has not failed")
    for attempt in range(4):

        def fork():
            return subprocess.Popen(
                [lib.BIN, "fork", "p", "--name", f"rescue{attempt}"],  # noqa: B023
                env=c.env,
                stdout=subprocess.DEVNULL,
                stderr=subprocess.PIPE,
                text=True,
            )

        cut(c.node("controller-0")["ports"][1])
        command = None if "--control" in sys.argv else fork()
        time.sleep(3)
        heal()
        healed = time.time()
        command = command or time.sleep(5) or fork()
        if lib.until(lambda: command.poll() is not None, 45):  # noqa: B023
            lib.say(
                f"attempt {attempt}: ended with {command.returncode}, {time.time() - healed:.1f} s after the cut",
                command.stderr.read(),
            )
            if command.returncode:
                lib.broken("the rescue failed, with every node up")
            continue
        problems, began = c.js("status")["problems"], time.time()
        c.dw("fork", "p", "--name", "second")
        took, waits = time.time() - began, command.poll() is None
        if "--wait" in sys.argv:
            lib.say("it ended with", command.wait(), f"{time.time() - healed:.0f} s after the cut")
        command.kill()
        if waits:
            lib.broken(
                f"`fork` still waits 45 s after a cut of 3 s, and a second one took {took:.1f} s; status: {problems}"
            )
    lib.held("each of 4 rescues was done within 45 s of the cut")
