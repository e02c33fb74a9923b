# The simulation excused too many stalls

**Found by** an independent review of the tests.

**How it showed.** It did not. A stall counted from the last fault anywhere, and not at all while the metadata or the store had any fault, or every controller had. So no seed could break promise 27.

**Fix.** `history/impairments/stalls.rs` decides which faults concern one turn.

| A fault of | Counts if |
|---|---|
| An executor | It was the program's owner or standby during the fault. |
| A controller | It led, or the leader was in trouble too. |
| An anchor | It is the user's, or the turn may use any. |
| The store | No sound holder had the program's checkpoint and code. |
| A path | Both its ends count. |
| The journal or the metadata | Always. |

Who led and who held what is read from the commits to the metadata store, and who has a copy from the disks. Asking the leader would fail in the very outages that matter.

A limit of 30 s would catch no breach of promise 27 in a storm, whose outages are shorter. So a turn gets 10 s if only outages have concerned it for 30 s.
A release excuses it only if that came within 2 s of the outage's start, which is [the open exception](a-move-waits-for-a-leader.md). The scenario `Outages` takes any of the three out for 50 s, and keeps asking for moves.

An old key that could never be retired also passed in silence. It is now a breach, unless a program has ended or an executor has no cache.

**What it found.** [One bug](a-sleeper-waited-for-the-store-beside-its-standby.md).

Seed 23 of `Changes` also failed, with no fault: "a fork lacks what its parent's users had seen". The parent had exited just after an upgrade, and such a program is rescued like a failed one, from before the fatal input.
The checker knew only an order to trap as fatal. For a rescue, and no other fork, it now knows an order to exit too.

Seed 117 of `Changes` later took 11 s over a turn. The model had dropped six attempts and then refused connections for 5 s, and its answer had just begun. The checker left the model's outage out only until the answer began, and then counted it after all. It now stays left out.

Seed 73 of `Resuming` took 10 s over a timer. A trace showed that the user's own socket had gone silent twice in that turn, for 5 s each, with a dial of 2 s between. The checker did not count that as a fault. Such a turn now gets promise 8's 30 s.

**A wrong turn.** The first version overlooked guarded writes, which are all of a leader's. So no executor ever counted, and most seeds with a long cut failed. That at least showed that the check bites.

**What is still wide.** A simulated cluster has two to five executors, and a program has up to three holders, so most executors' faults count. There is no quorum while every executor has some fault, even a slow disk.
