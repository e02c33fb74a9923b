# A closed request dies with its anchor

**Found by** an independent review of the core. 0.4.0 has it too. **It is open.**

**How it shows.** A program writes ten requests a second, and closes each without reading the answer. Each of two anchors in turn is silent for 10 s and then dies. About 70 of 300 never arrive. A plain kill loses one, and a pause, a drain or SIGTERM none.

**The cause.** Only a request that is still awaited gets another attempt when its anchor is lost.

**Why there is no safe fix.** The host sees the same calls from a program that has timed out and moved on: a write, and a close. That program's next request may go through the other anchor before the first is known to be dead.
To send the closed one then is [to undo a later write with an earlier one](cancelled-request-was-sent-later.md). To hold the later ones back instead would stall them for the 35 s in which a silent anchor may yet return.
Sending it again only if nothing has followed it would save none of those 70. Nothing was confirmed: natively too, a close says nothing of delivery.

**Test.** `a_closed_request_outlives_an_anchor_that_never_got_it`, which is expected to fail.
