"""Promise 8a: a stall lasts 30 s at most while every quorum is up. Its limits excuse only "an anchor that no executor can reach".

Steps: two anchors and four executors, in two halves: a0 with e0 and e1, a1 with e2 and e3. Each program has one user, at
one anchor. The links between one half's executors and the other half's anchor go dead. Everything else is sound: all
nodes reach the controllers and the stores, and executors reach one another.

Expected: each anchor is reached by two healthy executors with room, so programs move to where their user's anchor is.
Got: users wait until the network heals (over 60 s here). A program whose executor lacks its user's anchor stays there.
Often it is worse: one half is found to be cut off a moment before the other, so all its programs are moved across, away
from the anchor that was serving their users, and are never moved back. Meanwhile `start` is refused everywhere.

Cause: an executor that lacks an anchor is `CutOff` unless over half of all executors lack it
(crates/controller/src/cluster/fleet/reachability.rs:105), and a stranded program may go only to one that is at worst
`Cordoned` (cluster/policies/stranded.rs:45). The destination must also lack no anchor that the owner reaches, even one at
which the program has no stream (cluster/placer/filter.rs:44). Evacuation does not ask where a program's streams are.

--control cuts only e0 and e1 from a1.
"""

from _rig import CONTROL, Hosts, lib, load
from _users import Users

lib.isolate()
with (
    Hosts(replicated=False, e=4, flags={"c": "--evict-after-ms 2000"}) as hosts,
    Users(hosts, programs=4, tools=False) as users,
):
    # p0 and p2 have their users at a0, and p1 and p3 at a1.
    for program, executor in dict(p0="e0", p1="e1", p2="e2", p3="e3").items():
        hosts.move(program, executor)
    users.settle(30) or lib.unsure("the load did not settle")
    users.forget()
    hosts.cut("e0 e1", "a1")
    if not CONTROL:
        hosts.cut("e2 e3", "a0")
    lib.until(lambda: users.worst() > 60, 30 if CONTROL else 62, 1)
    stalls = users.stalls()
    lib.say(
        f"stalls {stalls}; owners {[hosts.owner(f'p{n}') for n in range(4)]}; {load()}; {hosts.problems()}"
    )
    lib.say("start:", hosts.dw("start", "chain", "--name", "new", check=False, timeout=40)[:300])
    hosts.heal()
    lib.say(
        "served after the heal:",
        bool(lib.until(users.are_served, 30)),
        "breaches:",
        users.breaches,
        "resets:",
        users.resets,
    )
if max(stalls.values()) > 30:
    lib.broken(
        f"users waited for over {max(stalls.values()):.0f} s, until the network healed, though two healthy executors reached their anchor: {stalls}"
    )
lib.held(f"the longest wait was {max(stalls.values())} s")
