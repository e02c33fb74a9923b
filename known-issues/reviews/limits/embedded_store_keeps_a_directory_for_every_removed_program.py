"""A store on local files keeps an empty directory for every program and module that it has ever had.

Steps: on a plain `up`, a program starts and deletes 300 children. A minute and a half passes.
Promise: 11a (disk use does not grow with age), 11b.
Expected: nothing of them is left.
Got: 300 directories of 4 KiB under embedded/store/programs, for good. Each scan of the store walks them all. One guest makes 100 a second.
Cause: checkpoint/src/backend.rs:62,89 deletes files, and never their directories.
--control: no children.
"""

import os

import lib
from _common import CONTROL, build, many, start

module = build()
with lib.Cluster() as c:
    c.deploy("app", module, '[[egress]]\nto = "http://app.app.driftwood"')
    url = start(c, "app", "p")
    lib.say(
        many(url, "PUT,DELETE", "http://app.app.driftwood/c@", 0 if CONTROL else 300, at_once=5)
    )
    programs = f"{c.dir}/embedded/store/programs"

    def left():
        return len(os.listdir(programs)) if os.path.isdir(programs) else 0

    lib.until(lambda: left() <= 1, 90, 2)
    outcome = f"{len(c.js('ps'))} program, and {left()} directories in the store"
    lib.broken(outcome) if left() > 10 else lib.held(outcome)
