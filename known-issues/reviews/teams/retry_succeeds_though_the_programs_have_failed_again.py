"""`retry --state failed` says "retried 3 programs" and exits 0, though each has failed again by then.

Steps: three programs fail on an input that they will meet again. They are retried in bulk, and then one alone. No fault.
Promise: 77 and 81: a bulk command names what it could not do, and "a failure exits nonzero".
Expected: an exit code other than 0, or at least their names. Got: plain success, with `errors: []` in `--json`. A single
`retry` prints the failure, and exits 0 too. `upgrade` does fail in the like case.
Cause: driftwood/src/commands/client/bulk.rs drops the program that the call returns, whose `outcome` says so.
--control: the app gets the memory that its programs lacked.
"""

import lib
from _common import CONTROL, build, names, run, start

PROGRAMS = ["alpha", "bravo", "charlie"]
with lib.Cluster() as c:
    c.deploy("team", build(), 'memory = "64MiB"')
    for name in PROGRAMS:
        start(c, "team", name)
        lib.get(c.url(name) + ("/grow" if CONTROL else "/crash"))
    assert lib.until(lambda: len(names(c, "--state", "failed")) == 3, 20)
    CONTROL and c.deploy("team", build(), 'memory = "256MiB"')
    code, text = run(c, "retry", "--state", "failed")
    failed = names(c, "--state", "failed")
    lib.say(code, text, "; failed:", failed, "; alone:", run(c, "retry", "alpha"))
    if code == 0 and any(name not in text for name in failed):
        lib.broken(f"it exited 0 with `{text}`, and {failed} had failed again")
    lib.held("what it said is so")
