"""`fork` of a parent with unseen damage hangs, and leaves a fork that never runs. Promise 26.

Steps: executors with --cache-gib 0. An awake program of 24 MiB; one bit of its stored base flips. `fork` it. A user asks the fork and the parent.
Expected: the fork is refused or waits, as `migrate` now is, or else works. --control flips no bit.
Cause: the fork's lineage names the parent's stored layers, which nobody reads first (controller/src/cluster/forks.rs), and the replica pages them in
lazily. The parent mends itself with a later base from its memory, which cannot stand in for the checkpoint that the fork names.
"""

import os
import sys

sys.path.insert(
    0, os.path.join(os.path.dirname(os.path.dirname(os.path.abspath(__file__))), "copies")
)
import os

import lib
from _common import (
    CALM,
    CONTROL,
    Cluster,
    broken,
    get,
    guest,
    held,
    is_answer,
    problems,
    programs,
    say,
    spoil,
    start,
    stored,
    until,
)

lib.isolate()
ENV = {
    **CALM,
    "DRIFTWOOD_CACHE_GIB": "0",
    "DRIFTWOOD_CHECKPOINT_AFTER_MS": "2000",
    "DRIFTWOOD_SLEEP_AFTER_MS": "600000",
}
with Cluster("--anchors", "1", name=f"fork-{os.getpid()}", env=ENV) as c:
    c.deploy("app", guest(), 'memory = "256MiB"')
    url = start(c, "app", "p")

    def layers(which):
        return ((c.prog("p")["history"][which] or {}).get("checkpoint") or {}).get("layers") or []

    get(url + "/grow/24/100")
    assert until(lambda: layers("latest"), 30)
    get(url + "/mutate/3")
    assert until(lambda: layers("fallback"), 30)
    assert until(lambda: not problems(c), 30), problems(c)
    CONTROL or spoil(max(stored(c, 1), key=os.path.getsize))
    said = c.dw("fork", "p", "--name", "f", check=False, timeout=15)
    say("fork:", said[:100])
    if "f" not in programs(c):
        held("the fork was refused")
    fork = c.url("f")
    say("first:", get(fork + "/x", timeout=3))
    answer, parent = get(fork + "/verify", timeout=35), get(url + "/verify", timeout=10)
    say(f"f is {programs(c)['f']['state']}: {answer!r}; p: {parent!r}; {problems(c)}")
if is_answer(answer):
    held("the fork works")
broken(f"fork said {said[:40]!r}, and the fork has no good copy, while its parent says {parent!r}")
