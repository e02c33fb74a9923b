"""Another user of the machine has `driftwood up` delete the files of any directory of its owner's,
or hang for ever.

SECURITY.md: "Only their owner can read a node's files and a local cluster's directory";
docs/encryption.md: without the key file no checkpoint can be read.

Steps: `up` keeps a registry of ports in /tmp/driftwood-ports-UID, whoever made that. (1) A stranger
makes it first, as a link to a private directory of the victim's. (2) The stranger holds a lock on
the registry that the victim has made. Each time the victim starts a new cluster.

What shows: (1) `up` deletes every file there, as a stale entry. This needs fs.protected_symlinks =
0, which is the kernel's default but not systemd's. (2) `up` waits for ever, and says nothing.

Takes about 20 s.
"""

import fcntl
import os
import subprocess
import time

from support.machine import STRANGER, as_user, need_root
from support.paths import BIN, WORK
from support.verdict import broken, held, say, unsure

need_root("to be other users")
VICTIM = STRANGER + 1
home, registry = f"{WORK}/home", f"/tmp/driftwood-ports-{VICTIM}"


def driftwood(cluster, *args):
    command = ["timeout", "15", BIN, "--dir", f"{home}/{cluster}", *args]
    return subprocess.run(
        command, user=VICTIM, group=VICTIM, extra_groups=[], env={"HOME": home}, capture_output=True
    ).returncode


def start_and_stop(cluster):
    code = driftwood(cluster, "up", "--detach", "--executors", "1", "--anchors", "1")
    driftwood(cluster, "down")
    return code


def hold_lock():
    fcntl.flock(os.open(registry, os.O_RDONLY), fcntl.LOCK_EX)
    time.sleep(18)


subprocess.run(["rm", "-rf", home, registry], check=True)
os.makedirs(f"{home}/private", mode=0o700)
for name in ["secrets.key", "notes.txt"]:
    open(f"{home}/private/{name}", "w").close()
subprocess.run(["chown", "-R", f"{VICTIM}:{VICTIM}", home], check=True)
try:
    as_user(STRANGER, lambda: os.symlink(f"{home}/private", registry))()
    say("with the link, `up` exits with", start_and_stop("first"))
    lost = sorted({"secrets.key", "notes.txt"} - set(os.listdir(f"{home}/private")))
    os.unlink(registry)

    if start_and_stop("second") != 0:
        unsure(f"user {VICTIM} cannot start a cluster in {home}")
    holder = as_user(STRANGER, hold_lock)
    time.sleep(1)
    hangs = start_and_stop("third") == 124
    holder()
finally:
    subprocess.run(["rm", "-rf", home, registry])

if lost or hangs:
    broken(
        f"`up` deleted {lost} from the victim's private directory"
        + (", and hangs on a stranger's lock" if hangs else "")
    )
held("`up` deleted nothing, and did not wait for a stranger")
