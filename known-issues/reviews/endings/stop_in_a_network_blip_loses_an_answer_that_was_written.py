"""An answer that a program has written whole, and closed, never arrives if the program is stopped (or traps) during a blip between executor and anchor.

Steps: a user waits for an answer. The anchor's link port resets connections for 2.5 s. Meanwhile the program writes the answer, closes the connection, and
logs that. The operator sees the line, and runs `stop`. With --trap there is no operator: the program outgrows its memory just after the close.
Promise: 5a, 5b, 8b and 21. G 5: "After a program has closed a connection, exited or been stopped, the anchor goes on delivering what it wrote".
Expected: the answer arrives once the link is back, as it does if the program exits, even with an error.
Got: the user gets an error for a request that was carried out and answered, though no anchor died.
Cause: only an exit waits for anchors to acknowledge its output (executor/src/incarnation/linger.rs). `Mail::Stop` (machine/mod.rs:338) and `handle_failure`
(machine/events.rs) end at once, and drop the worker, which has the only copy of those bytes. A stop also cuts an exit's wait short.
--control: the program exits with code 3 after the close, and nobody stops it. --no-blip: the stop, without the blip.
"""

import os
import subprocess
import sys
import threading
import time

import lib
from _common import CONTROL, build, spawn, start, stream

module = (
    build()
    if not os.environ.get("BUGS_ISOLATED")
    else f"{lib.WORK}/guests/{lib.NAME}_guest/guest.wasm"
)
lib.isolate()
ending, got = "&exit=3" if CONTROL else "&hoard=300" * ("--trap" in sys.argv), []
with lib.Cluster(name=lib.NAME[:12], env={"DRIFTWOOD_EVICT_AFTER_MS": "3000"}) as c:
    c.deploy("app", module, 'memory = "128MiB"')
    url = start(c, "app", "p")
    lib.get(url + "/env")
    user = spawn(lambda: got.append(lib.get(f"{url}/bye?id=48&down=40&ms=1200{ending}")))
    time.sleep(0.7)
    rule = f"tcp dport {c.node('anchor-0')['ports'][1]} reject with tcp reset" * (
        "--no-blip" not in sys.argv
    )
    subprocess.run(
        ["nft", "-f", "-"],
        text=True,
        check=True,
        input=f"table inet cut {{\n chain i {{\n type filter hook input priority 0;\n {rule}\n }}\n}}\n",
    )
    threading.Timer(2.5, subprocess.run, ["nft delete table inet cut".split()]).start()
    lib.until(lambda: "written <nil> <nil>" in c.dw("logs", "p"), 10, 0.1) or lib.unsure(
        "it has not written its answer"
    )
    ending or c.dw("stop", "p")
    user.join()
    got[0].encode() == stream(48, 40) or lib.broken(
        f"the program has written and closed, and its user gets {got[0]!r}"
    )
    lib.held("the whole answer has arrived")
