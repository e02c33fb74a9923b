"""A long sleeper that an operator migrates to a dear executor is moved off it again within a second.

Steps: one executor has `--cost 1`, and the others are free. A long sleeper is migrated to it. No fault.
Promise: 75. docs/spot-machines.md: "One that you have migrated yourself stays for an hour."
Expected: it stays. Got: it is "moved to even out the load" at once.
Cause: `is_free_to_move` (controller/src/cluster/policies/rebalancing.rs) asks whether the last incarnation ended as
`Migrated`. For a long sleeper `migrate` is a wake (goals.rs, `advance_move`), so that is still `PutAway`.
--control: the program is awake when it is migrated.
"""

import socket
import subprocess
import time

import lib
import psutil
from _common import CONTROL, QUICK_SLEEP, build, is_in_store, start

with lib.Cluster("--executors", 2, env=QUICK_SLEEP) as c:
    model = psutil.Process(c.node("executor-0")["pid"])
    words, env = (
        model.cmdline(),
        {name: it for name, it in model.environ().items() if name not in QUICK_SLEEP},
    )
    with socket.create_server(("127.0.0.1", 0)) as free:
        address = f"127.0.0.1:{free.getsockname()[1]}"
    shared = [
        it
        for flag in ("--controllers", "--metadata", "--journal", "--store")
        for it in (flag, words[words.index(flag) + 1])
    ]
    dear = subprocess.Popen(
        [
            *words[:3],
            *shared,
            "--name",
            "dear",
            "--dir",
            f"{c.dir}/dear",
            "--listen",
            address,
            "--cost",
            "1",
        ],
        env=env,
        stderr=subprocess.DEVNULL,
    )
    try:
        c.deploy("a", build())
        start(c, "a", "p")
        time.sleep(6)
        if not lib.until(lambda: is_in_store(c, "p"), 20):
            lib.unsure("it did not become a long sleeper")
        CONTROL and lib.get(c.url("p") + "/inc")
        if c.prog("p")["executor"] == "dear":
            lib.unsure("it is there already")
        lib.say(c.dw("migrate", "p", "--to", "dear"))
        moved = time.time()
        if lib.until(lambda: c.prog("p")["executor"] != "dear", 30):
            lib.broken(f"it left after {time.time() - moved:.1f} s: {c.prog('p')['past'][-1]}")
        lib.held("it stayed")
    finally:
        dear.kill()
        dear.wait()
