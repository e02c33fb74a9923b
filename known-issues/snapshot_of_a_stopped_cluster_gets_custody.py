"""A snapshot on the original's own volume and machine passes for the original, if that has been stopped ever since.

The manual says that a cluster which is started from a copy of the metadata deletes nothing.

A volume that is rolled back in place keeps its inodes and its serial, so the metadata's own directory plays its part. The cluster is stopped, and what
that directory holds is set aside as the original. The snapshot is started, and a program is removed
there. The original still names that program's layers.

Takes about 30 s.
"""

import shutil
from pathlib import Path

from support.cluster import Cluster
from support.guests import guest
from support.paths import WORK
from support.verdict import broken, held, unsure
from support.waiting import until

module = guest("counter")

with Cluster() as c:
    metadata, original = Path(c.dir, "embedded/metadata"), Path(WORK, "original")
    c.deploy("app", module)
    c.start_program("app", "p")
    layers = until(lambda: list(Path(c.dir, "embedded/store").glob("programs/*/layer-*")), 200)
    if not layers:
        unsure("the program stored no checkpoint")
    c.cli("down")
    shutil.copytree(metadata, original)

    c.cli("up", "--detach")
    c.cli("stop", "p")
    c.cli("rm", "p")
    is_deleted = until(lambda: not any(layer.exists() for layer in layers), 40)
    c.cli("down")

    for file in [it for it in metadata.rglob("*") if it.is_file()]:
        file.unlink()
    shutil.copytree(original, metadata, dirs_exist_ok=True)
    c.cli("up", "--detach", check=False, timeout=30)
    if "p" not in c.states():
        unsure("the original does not know the program")
if is_deleted:
    broken("the snapshot deleted layers of a program that the original still has")
held("the snapshot deleted nothing")
