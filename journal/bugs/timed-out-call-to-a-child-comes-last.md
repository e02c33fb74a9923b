# A timed-out call to a child can land after a later one (open)

**Found by** an independent review of [the third fix for cancelled requests](cancelled-request-still-came-last.md). 0.4.0 has it too.

**How it shows.** With no controller, a write to a child times out at an anchor that has yet to look the child up. A second write, through an anchor that knows the child, gets its 200. When a controller is back, the first lands.

**Cause.** A closed call keeps its first attempt through the outage, and anchors order only their own requests.

**What has been tried.** Both lost requests, which is worse than their coming late.

- The anchor dropped a call that was closed over 20 ms after it was written. That lost notifications in a pause of the leader, since nothing tells them from calls that were given up.
- The parent's host called closed requests off once a later one was answered through another anchor. That lost long requests with no fault, and missed this case, in which the anchor has taken the call.

**The best design that we see,** which is not built: the parent's host sends all calls to one child through the same anchor for as long as a closed one is unfinished there, so that the anchor's own order holds.
It needs the anchor to say when it is done with a closed call, and the host to keep that in its state, so a new record and a format level. The later call would then wait for a controller too.
A fence at the child would keep the order only by dropping the earlier call.

**Test.** [A script](../../known-issues/reviews/effects/timed_out_write_to_a_child_undoes_a_later_one.py) that is expected to fail.
