"""Promises 30 and 8 (known: journal/bugs/a-retry-with-no-copy-left-users-waiting.md, "Not fixed").

Steps: a program with checkpoints fails, and its users get a 410. The executors come back with empty disks, and the store has
lost its layers. `retry` is run before the audit has found that out.

Expected: `retry` is refused, or the program is `failed` again once its copies have been sought in vain. Users get the 410.
Got: it is `recovering` for good, `retry` does not return, and users get no answer at all. Only `stop`, which deletes it, ends that.

Cause: retry (crates/controller/src/cluster/commands.rs:403) is refused only if the audit knows of the loss already, and
nothing takes a retry back.

--control waits with `retry` until `status` says that there is no good copy.
"""

import glob
import shutil
import time

from _rig import CONTROL, Hosts, lib, load

lib.isolate()
with Hosts(
    replicated=False,
    c=1,
    a=1,
    e=2,
    flags={"c": "--evict-after-ms 2000", "e": "--checkpoint-after-ms 300"},
) as hosts:
    hosts.app()
    url = hosts.launch("p")
    for _ in range(6):
        lib.get(f"{url}/inc"), time.sleep(1)
    lib.get(f"{url}/die")
    if not lib.until(lambda: lib.get(f"{url}/inc", timeout=5).startswith("HTTP 410"), 20):
        lib.unsure("the program did not fail")
    hosts.stop("e")
    folders = glob.glob(f"{hosts.dir}/STORE/programs/*") or lib.unsure("the store has no layers")
    for folder in [*folders, f"{hosts.dir}/e0", f"{hosts.dir}/e1"]:
        shutil.rmtree(folder)
    if CONTROL:
        hosts.stop("c0"), hosts.start("c0")
    hosts.start("e")
    lib.until(lambda: hosts.status().get("executors_up") == 2, 30, 0.02)
    if CONTROL and not lib.until(lambda: "no good copy" in str(hosts.problems()), 120, 1):
        lib.unsure(f"status does not report the loss: {hosts.problems()}")
    lib.say("retry:", hosts.dw("retry", "p", check=False, timeout=15))
    answer = lib.get(f"{url}/inc", timeout=40)
    state = hosts.prog("p")["state"]
    lib.say(f"{state}; the user got {answer!r}; {hosts.problems()}; {load()}")
if "timed out" in answer:
    lib.broken(
        f"after `retry` the program is {state}, and a user who was getting a 410 got no answer in 40 s"
    )
lib.held(f"the program is {state}, and its user got {answer[:40]}")
