"""An agent that hangs is named by `status`, and comes back at its own URL with all that it had confirmed.

Steps: it confirms three messages. A fourth sends it into a regular expression that never ends, as a
model's `grep` can, and that user gives up. Make no fault, wait for `status`, and rewind it.

Takes about 100 s.
"""

from support.cluster import Cluster
from support.guests import guest
from support.verdict import broken, held, unsure
from support.waiting import until
from support.web import get

module = guest("counter-js")
with Cluster("--executors", "2", "--racks", "2") as c:
    c.deploy("app", module)
    url = c.start_program("app", "agent")
    if [get(f"{url}/say") for _ in range(3)] != ["1", "2", "3"]:
        unsure("the agent did not count")
    get(f"{url}/hang", timeout=5)
    if not until(lambda: any("agent is still computing" in it for it in c.problems()), 180, step=2):
        broken(f"`status` does not name it: {c.problems()}")
    told = c.cli("rewind", "agent", check=False)
    if (answer := get(f"{url}/")) != "3":
        broken(f"it answers {answer!r} after: {told}")
    if not until(c.is_green, 60):
        broken(f"`status` is not green afterwards: {c.problems()}")
held("the three messages are within reach")
