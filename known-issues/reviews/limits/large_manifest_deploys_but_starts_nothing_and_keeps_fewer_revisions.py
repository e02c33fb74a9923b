"""A manifest that is within its 64 KiB replaces a working deployment by one that can start no program. Such apps also keep fewer revisions.

Steps: an app is deployed with 1,200 egress rules, in 54 KB, and a program is started. Another is deployed twelve times, with a prompt of 60 KB.
Promise: 65 (each limit can be reached), 76 ("ten are kept"), 14.
Expected: the program starts, or else `deploy` refuses. `history` has ten revisions.
Got: `deploy` succeeds, and every `start` is told that "the environment and arguments are over 131072 bytes", though it has neither. Six revisions.
Cause: controller/src/cluster/apps.rs `specify` measures the whole spec as JSON, in which a rule takes some 130 bytes, and `deploy` does not try that.
  controller/src/records/revisions.rs:10 drops revisions beyond 384 KiB.
--control: 120 rules, and a prompt of 6 KB.
"""

import lib
from _common import CONTROL, build

scale = 1 if CONTROL else 10
module = build()
with lib.Cluster() as c:
    try:
        c.deploy(
            "rules",
            module,
            "".join(f'[[egress]]\nto = "https://d{i}.example.com"\n\n' for i in range(120 * scale)),
        )
        said = lib.until(
            lambda: (
                "overloaded" not in (it := c.dw("start", "rules", "--name", "p", check=False))
                and it
            ),
            60,
            1,
        ).splitlines()[0]
    except RuntimeError:
        said = "deploy refuses it"
    for version in range(12):
        c.deploy("prompt", module, f'[env]\nVERSION = "{version}"\nPROMPT = "{"x" * 6000 * scale}"')
    kept = len(c.js("history", "prompt"))
    outcome = f"start: {said}; {kept} revisions"
    lib.broken(outcome) if said.startswith("error") or kept < 10 else lib.held(outcome)
