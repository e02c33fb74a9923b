"""A program cannot start a child if their two names add up to over 99 characters, though each is allowed.

Steps: a program is named by a tenant's and a conversation's UUID, and starts a child that is named by another. No fault.
Promise: 40 and 65. docs/programs.md gives no such limit, and a parent with a name of the form APP/NAME has none.
Expected: 204. Got: 400, "… cannot be the name of a program".
Cause: `start_child` (controller/src/cluster/children.rs) shortens `PARENT.NAME` only if that is taken.
--control: the parent has a short name.
"""

import uuid

import lib
from _common import CONTROL, build, do, start

with lib.Cluster() as c:
    c.deploy("agent", build(), '[[egress]]\nto = "http://agent.app.driftwood"')
    start(c, "agent", name := "short" if CONTROL else f"{uuid.uuid4()}-{uuid.uuid4()}")
    answer = lib.get(c.url(name) + do("PUT", f"http://agent.app.driftwood/{uuid.uuid4()}"))
    (lib.held if answer.startswith("204") else lib.broken)(f"its `PUT` got {answer}")
