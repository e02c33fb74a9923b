# A closed call to a full child was dropped

**Found by** going through what [the fix for calls that pile up](closed-calls-piled-up-in-an-outage.md) had left.

**How it showed.** With no fault, a parent wrote and closed 400 notifications, and its child took 45 s over each of the first 256. The others never came, and nobody was told.

**Cause.** The anchor is the only holder of a closed call, and let go of it in four ways. The first showed in that run, and the others were found by reading.

- It offered the call 50 times, which is 25 s.
- It kept only a call that was closed before it had a connection. For one that was closed a moment later, it asked the parent's host for another attempt, and that had forgotten the call.
- It gave up on a child that had not attached within 120 s.
- It gave up if the child had used up its share of the anchor's descriptors.

**Fix.** The anchor keeps every call until the child's host has taken it, and offers it again as the same attempt (`egress/offers.rs`). Only a parent that can be told is given up on:
a call that is awaited gets a 503, not sent, after 25 s. So does one that waits for that long behind closed calls to a full child. `PUT` and `DELETE` go ahead by then, so a parent can always remove a child that is stuck.
A program's offers are 2 ms apart, and after the 50th a call pauses for 4 s.

**Rejected on paper.** Only lifting the count would hold the parent's later requests up for good, its `DELETE` too. Letting those pass after 25 s brings back the closed call that undoes a later one.
Offering one call at a time takes a second for each, since a host says nothing of a call that it takes. Keeping closed calls in the parent's host would make them durable, but they would use up its 256 streams, and hold up its upgrade and its exit.

**Tests.** `a_closed_call_is_offered_for_as_long_as_its_child_is_full`, `a_parent_is_told_that_its_child_stays_full_and_can_remove_it`. The last two causes have no test of their own.

**Cost.** An awaited call to a full child now waits for room, where it used up its attempts and got a 424. Calls that wait hold up their anchor's drain until its deadline.

Moves, handovers and long outages still lost such calls: see [the next fix](closed-calls-were-lost-in-moves-and-handovers.md), and what is left after it.
