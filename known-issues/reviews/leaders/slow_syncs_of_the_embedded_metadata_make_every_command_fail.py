"""Promises 26 and 21 (known: journal/an-even-load-for-ci.md).

Steps: every sync of a controller on the embedded stores takes 0.8 s, as on a busy disk. strace adds the delay.

Expected: `nodes` and `ps` are slow, and answer. Every commit lands.
Got: both fail after 30 s with "the metadata store does not answer", for as long as the disk is slow.

Cause: each read waits for a commit, which is three syncs, and is refused once any commit has been in flight for 2 s
(crates/controller/src/cluster/unsaved.rs:26, cluster/saving.rs, confirmation), though that one lands just afterwards.

--control makes the syncs take 0.2 s.
"""

import subprocess
import time

from _rig import CONTROL, Hosts, lib, load

lib.isolate()
with Hosts(replicated=False, c=1, a=1, e=2, flags={"c": "--evict-after-ms 5000"}) as hosts:
    delay = f"inject=fsync,fdatasync:delay_exit={200_000 if CONTROL else 800_000}"
    tracer = subprocess.Popen(
        [
            "strace",
            "-f",
            "-qq",
            "-o",
            "/dev/null",
            "-e",
            "trace=fsync,fdatasync",
            "-e",
            delay,
            "-p",
            str(hosts.processes["c0"].pid),
        ]
    )
    time.sleep(3)
    if tracer.poll() is not None:
        lib.unsure("strace could not attach")
    answers = {command: hosts.dw(command, check=False, timeout=60) for command in ("nodes", "ps")}
    tracer.terminate(), tracer.wait()
    lib.say(
        answers,
        load(),
        "; afterwards:",
        lib.until(hosts.is_green, 20),
        "in term",
        hosts.status().get("term"),
    )
failed = [
    command for command, answer in answers.items() if "error" in answer or "no answer" in answer
]
lib.broken(
    f"with syncs of 0.8 s, {' and '.join(failed)} failed: {answers[failed[0]][:90]!r}"
) if failed else lib.held("both commands answered")
