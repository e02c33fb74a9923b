"""If every disk that has an entry goes back to before it, its program stops until it is retried by name.

Steps: a counter answers 1 to 5, the journal's disk is copied, and it answers 6 to 10. Every node is
killed, the copy is put back, and the cluster is started. Only the executor's own disk knows better.

Takes about 15 s.
"""

import shutil
from pathlib import Path

from support.cluster import Cluster
from support.guests import guest
from support.verdict import broken, held, unsure
from support.waiting import PATIENCE_S, until
from support.web import get


def count(url: str, numbers: range) -> None:
    if [get(f"{url}/inc") for _ in numbers] != [str(it) for it in numbers]:
        unsure("the counter did not count")


def copy_at_rest(disk: Path, copy: Path) -> bool:
    """Whether nothing was written meanwhile, so that the copy is of one moment."""

    def files(top: Path) -> dict[Path, bytes]:
        return {it.relative_to(top): it.read_bytes() for it in top.rglob("*") if it.is_file()}

    shutil.rmtree(copy, ignore_errors=True)
    shutil.copytree(disk, copy)
    return files(disk) == files(copy)


module = guest("counter")
with Cluster() as c:
    disk, copy = Path(c.dir, "embedded/journal"), Path(c.dir, "journal.old")
    c.deploy("app", module)
    url = c.start_program("app", "p")
    count(url, range(1, 6))
    names = [node["name"] for node in c.info()["nodes"]]
    if not until(lambda: copy_at_rest(disk, copy), 60):
        unsure("the journal never came to rest")
    count(url, range(6, 11))
    for strike in c.pause, c.kill:
        for name in names:
            strike(name)
    c.cli("down", check=False)
    shutil.rmtree(disk)
    copy.rename(disk)
    c.cli("up", "--detach", check=False, timeout=PATIENCE_S)

    if not until(lambda: c.states().get("p") == "diverged", 60):
        broken(f"the program is {c.states()}, and `status` says {c.problems()}")
    if c.is_green() or "the journal has lost records" not in c.cli("inspect", "p"):
        broken("the loss is not reported")
    c.cli("retry", "--app", "app", check=False)
    if c.states()["p"] != "diverged":
        broken("a retry of the whole app accepted the loss")
    c.cli("retry", "p")
    if (answer := get(f"{c.url('p')}/inc")) not in [str(it) for it in range(6, 12)]:
        broken(f"after the retry it answers {answer!r}")
    if not until(c.is_green, 60):
        broken(f"`status` is not green afterwards: {c.problems()}")
held("the program stopped, and went on when it was retried")
