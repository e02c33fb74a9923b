"""A bulk `retry` fails for some programs, and does not say which.

Steps: three programs have failed, and their app is at its quota. `retry --app` is run, with and without `--json`. No fault.
Promise: 77. docs/reference.md: "It goes on past those that it cannot do, names them, and then fails."
Expected: their names. Got: three equal lines about the quota. It is the same for any refusal whose text lacks the name,
as when no controller leads. `upgrade --app` prints such lines too.
Cause: driftwood/src/commands/client/bulk.rs keeps only `refusal.error`.
--control: `rm` of running programs, whose refusal happens to have the name.
"""

import lib
from _common import CONTROL, build, names, run, start

PROGRAMS = ["alpha", "bravo", "charlie"]
with lib.Cluster() as c:
    c.deploy("team", build())
    for name in PROGRAMS:
        start(c, "team", name)
        CONTROL or lib.get(c.url(name) + "/crash")
    assert CONTROL or lib.until(lambda: len(names(c, "--state", "failed")) == 3, 20)
    c.dw("quota", "set", "team", "--programs", 0)
    for flags in [], ["--json"]:
        code, text = run(c, "rm" if CONTROL else "retry", "--app", "team", *flags)
        lib.say(code, text)
        if code != 1:
            lib.unsure("it did not fail")
        if unnamed := [name for name in PROGRAMS if name not in text]:
            lib.broken(f"it could not do {unnamed}, and named none of them")
    lib.held("it named them")
