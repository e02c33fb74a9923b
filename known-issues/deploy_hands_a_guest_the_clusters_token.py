"""`deploy` packs the local cluster's own directory, and whatever a symbolic link leads to, into a
program's `files`.

Promise 13: a guest reaches only what its manifest grants, and never sees another program's bytes,
secrets or URL.

Steps: the cluster is in its default place, .driftwood in the directory where `up` was run. (1) That
directory's manifest says `files = "."`. (2) Somebody else's project says `files = "data"`, and its
data/prompt.txt is a link to ../../.driftwood/cluster.json.

What shows: neither deploy warns, and each guest reads the token, which opens every conversation.
The first also has secrets.key, the stores and the executors' plaintext caches. `driftwood build`
leaves such directories out of a Python project; `files` does not.

Takes about 110 s.
"""

import os
import shutil

from support.cluster import Cluster
from support.guests import guest
from support.paths import WORK
from support.verdict import broken, held, say
from support.web import get

module = guest("ping.c")
top = f"{WORK}/project"
readers = []
os.makedirs(f"{top}/cloned/data")
os.symlink("../../.driftwood/cluster.json", f"{top}/cloned/data/prompt.txt")

with Cluster("--executors", 1, "--anchors", 1, directory=f"{top}/.driftwood") as c:
    for app, folder, files, path in [
        ("linked", f"{top}/cloned", "data", "prompt.txt"),
        ("dot", top, ".", ".driftwood/cluster.json"),
    ]:
        with open(f"{folder}/driftwood.toml", "w") as manifest:
            manifest.write(f'name = "{app}"\nmodule = "{module}"\nfiles = "{files}"\n')
        say(outcome := c.cli("deploy", folder, check=False))
        if f"deployed {app}" in outcome:
            c.cli("start", app, "--name", app)
            readers += [app] * (c.info()["token"] in get(f"{c.url(app)}/cat/{path}"))
        shutil.rmtree(f"{top}/cloned", ignore_errors=True)

if readers:
    broken(f"the guests {readers} read the cluster's token from their files")
held("no guest was given the token")
