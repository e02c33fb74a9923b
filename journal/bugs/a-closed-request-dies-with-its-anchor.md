# A closed request dies with its anchor

**Found by** an independent review of the core. 0.4.0 has it too. It was fixed later: see the end.

**How it shows.** A program writes ten requests a second, and closes each without reading the answer. Each of two anchors in turn is silent for 10 s and then dies. About 70 of 300 never arrive. A plain kill loses one, and a pause, a drain or SIGTERM none.

**The cause.** Only a request that is still awaited gets another attempt when its anchor is lost.

**Why we thought that there was no safe fix.** The host sees the same calls from a program that has timed out and moved on: a write, and a close. That program's next request may go through the other anchor before the first is known to be dead.
To send the closed one then is [to undo a later write with an earlier one](cancelled-request-was-sent-later.md). To hold the later ones back instead would stall them for the 35 s in which a silent anchor may yet return.
Sending it again only if nothing has followed it would save none of those 70. Nothing was confirmed: natively too, a close says nothing of delivery.

## That was wrong

A second review showed the same for children, with default settings: an anchor froze for 3 s and died, and the child never got 53 of the 88 calls that its parent had confirmed to a user. Each step of the argument above fails.

| We said | But |
|---|---|
| The host sees the same calls from a program that has timed out. | A program that times out has *blocked to read* between its write and its close. The recorder sees that, and can journal it. We had looked only at what replay could derive, and at the anchor's clock. |
| To send the closed one again undoes a later write. | Only if the later one has been let go. |
| Holding later ones back stalls them for 35 s. | An effect that may be repeated leaves a silent anchor after 20 s, and a call to a child can leave after 1.5 s, since the child knows its key. And a stall is no reason to lose data: we had ranked the two the wrong way round. |
| Natively too, a close says nothing of delivery. | Natively the kernel that has the bytes dies with the program. Here the program lived on, and lost them to a machine that it cannot see. |

**Fix.** [The host keeps each closed request until its peer has it](../closed-requests.md).

**Tests.** `a_closed_request_outlives_its_anchor_and_later_ones_wait_for_it` replaces the test that was expected to fail. `closed_requests_to_a_child_and_a_server_outlive_their_anchor` uses real processes, and the simulation has the scenario `ClosedRequests`.
