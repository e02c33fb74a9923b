"""A workspace's deleted files stay in the store and on three executors' disks, however often its checkpoints are merged.

Steps: a program writes 100 MiB of files, and goes on with small writes until they are in one layer. It deletes the files, and goes on as
  before, until its checkpoints have been merged three times. `--checkpoint-after-ms 300` makes that take a minute, and not hours.
Promise: 11a, 66; docs/workspace.md: "Only what is used costs anything ... a deleted file leaves the store when its checkpoints are next merged."
Expected: the program takes a megabyte or two.
Got: 100 MiB in the store and on each holder, with an empty workspace. That lasts until it has written half as much again.
Cause: image/src/compaction.rs:25 decides by the layers' sizes alone. A deletion is a tiny layer, so only the layers above the base are merged.
--control: the 100 MiB are never written.
"""

import subprocess
import time

import lib
from _common import CONTROL, ask, build, start

module = build()
with lib.Cluster(env={"DRIFTWOOD_CHECKPOINT_AFTER_MS": "300"}) as c:
    c.deploy("app", module, '[workspace]\nsize = "1GiB"')
    url = start(c, "app", "p")

    def layers():
        return [
            layer["bytes"] for layer in c.prog("p")["history"]["latest"]["checkpoint"]["layers"]
        ]

    def step():
        return ask(url, "write", path="/workspace/note", bytes=100) and layers()

    ask(url, "mkdir", path="/workspace/clone")
    if not CONTROL:
        ask(url, "write", path="/workspace/clone/@", n=100, bytes=1 << 20)
        lib.until(lambda: max(step() or [0]) > 100 << 20, 90, 0.1) or lib.unsure(
            f"the files are not in one layer: {layers()}"
        )
    ask(url, "remove", path="/workspace/clone")
    merges, count, end = 0, len(layers()), time.time() + 150
    while merges < 3 and time.time() < end:
        time.sleep(0.1)
        merges, count = merges + ((now := len(step())) < count), now
    time.sleep(12)
    stored = sum(layers()) >> 20
    disks = [
        int(
            subprocess.check_output(["du", "-sm", node["dir"]], stderr=subprocess.DEVNULL).split()[
                0
            ]
        )
        for node in c.nodes("executor")
    ]
    outcome = f"with {ask(url, 'ls', path='/workspace').split()[0]} small file left and after {merges} merges, the store has {stored} MiB of it; executors' disks: {disks} MiB"
    lib.held(outcome) if stored < 20 else lib.broken(outcome) if merges >= 3 else lib.unsure(
        outcome
    )
