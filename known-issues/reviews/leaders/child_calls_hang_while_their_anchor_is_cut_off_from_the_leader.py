"""Promises 8a, 21 and 40: with every quorum up, nothing waits for over 30 s.

Steps: one link goes dead, that between anchor a0 and the leading controller. a0 still reaches the other controller and every
executor, and a1 reaches all. A user at a0 asks a program to start a child, and another to call a child that it has had
for long, but not through a0.

Expected: both are answered. Inquiries and lookups by name are relayed to the leader through executors in just this case, and
the effect could also leave through a1.
Got: both wait until the link is back, however long that takes. So does a program's request for a ticket. Plain requests
at a0 are served meanwhile, so its /healthz says ok, and users keep coming there.

Cause: Children::ask (crates/anchor/src/egress/children.rs) and Directory::ticket (door/directory.rs) send only on the anchor's own
control connection, for ever. Executors move effects off an anchor only if their own link to it is down, and the leader
gives way only if it hears no executor.

--control cuts a0 from the follower instead.
"""

import concurrent.futures
import time

from _rig import CONTROL, Hosts, lib, load

lib.isolate()
with Hosts(replicated=False, flags={"c": "--evict-after-ms 2000"}) as hosts:
    hosts.app('[[egress]]\nto = "http://guest.app.driftwood"')
    hosts.launch("p")
    at_a0, at_a1 = hosts.url("p", "a0"), hosts.url("p", "a1")

    def call(url, method, path):
        return lib.get(
            f"{url}/call?method={method}&to=http://guest.app.driftwood/{path}", timeout=45
        )

    if not call(at_a1, "PUT", "old").startswith("204") or call(at_a1, "POST", "old/inc") != "200 1":
        lib.unsure("the child did not start")
    hosts.cut("a0", hosts.follower() if CONTROL else hosts.leader())
    time.sleep(3)
    plain, began = lib.get(f"{at_a0}/inc", timeout=20), time.time()
    with concurrent.futures.ThreadPoolExecutor() as pool:
        answers = list(pool.map(lambda it: call(at_a0, *it), [("PUT", "new"), ("POST", "old/inc")]))
    waited = time.time() - began
    lib.say(
        f"a plain request: {plain}; the start and the call: {answers}; a0's health: {lib.get('http://a0:8000/healthz')!r}; {hosts.problems()}; {load()}"
    )
    hosts.heal()
if waited > 30:
    lib.broken(
        f"with one link dead and every quorum up, a start of a child and a call to one got no answer in {waited:.0f} s"
    )
lib.held(f"both were answered within {waited:.1f} s")
