"""`replay` fails for a program whose checkpoint has a layer of over 1 GiB, although a workspace may have 4 GiB.

Steps: a program writes 1,100 MiB of files that do not compress. Once they are in one layer, `driftwood replay` is run on it.
Promise: 30, 65, 66, 81.
Expected: "replay matches".
Got: no answer. The command downloads the first GiB again and again, as if no controller could be reached, and the controller reads the
  whole layer into its memory each time.
Cause: controller/src/api/transport.rs:26 reads an answer of 1 GiB at most, and `/v1/objects/KEY` gives a layer whole.
--control: 900 MiB.
"""

import time

import lib
from _common import CONTROL, ask, build, start

MIB = 900 if CONTROL else 1100
module = build()
with lib.Cluster("--executors", "1", env={"DRIFTWOOD_EVICT_AFTER_MS": "5000"}) as c:
    c.deploy("app", module, '[workspace]\nsize = "4GiB"')
    url = start(c, "app", "p")
    ask(url, "write", path="/workspace/@", n=MIB, bytes=1 << 20, timeout=200)
    c.dw("fork", "p", "--name", "copy")
    c.dw("stop", "p")

    def layers():
        return [
            layer["bytes"] for layer in c.prog("copy")["history"]["latest"]["checkpoint"]["layers"]
        ]

    lib.until(lambda: max(layers() or [0]) >= MIB << 20, 120, 1) or lib.unsure(
        f"the files are not in one layer: {layers()}"
    )
    began = time.time()
    said = c.dw("replay", "copy", check=False, timeout=100)
    outcome = f"after {time.time() - began:.0f} s: {said}"
    lib.held(outcome) if "replay matches" in said else lib.broken(outcome)
