# A timed-out call to a child could land after a later one

**Found by** an independent review of [the third fix for cancelled requests](cancelled-request-still-came-last.md). 0.4.0 has it too.

**How it shows.** With no controller, a write to a child times out at an anchor that has yet to look the child up. A second write, through an anchor that knows the child, gets its 200. When a controller is back, the first lands.

**Cause.** A closed call keeps its first attempt through the outage, and anchors order only their own requests.

**What was tried first.** Both lost requests, which is worse than their coming late.

- The anchor dropped a call that was closed over 20 ms after it was written. That lost notifications in a pause of the leader, since nothing tells them from calls that were given up.
- The parent's host called closed requests off once a later one was answered through another anchor. That lost long requests with no fault, and missed this case, in which the anchor has taken the call.

**Fix.** An anchor keeps its own requests in order, so the bug needs two anchors, and the only reason for a second was that effects follow the newest user.
From format level 3 on, a parent's requests to its children stay with the anchor that carried the last one (`streams/outgoing.rs`). That anchor is in the host's state, so it outlasts a failover, a sleep and an upgrade.
It is left, by a record, only once it drains, dies or falls silent. Nothing is dropped, and no message changes.

At first it was also left as soon as it lost its link. An independent review showed that an anchor which is replaced in place does that, so old writes came last again with no fault.
A call that is made in the 1.5 s before an anchor counts as silent now waits for it (`calls_to_children_stay_with_an_anchor_that_is_being_replaced`).

The same review showed a regression: every parent kept to that anchor for good, so a turn through a sound anchor waited up to 35 s when the other fell silent.
Now the anchor is kept only while a call there is unanswered, or once one has been closed so (`calls_to_children_follow_the_user_while_all_have_been_answered`).
Binding only at the close would not do: two open calls at two anchors could both time out.

**Rejected on paper.**

- Staying only while a closed call is unfinished needs the anchor to say when it is done. It could do so by holding back its last acknowledgement, with no new format.
  But each waiting call would then keep one of the parent's 256 streams, and the 257th notification of an outage would be lost.
- A fence at the child keeps the order only by dropping the earlier call.
- Keeping all of a parent's effects at one anchor needs no new format either, but makes its models' answers depend on a second anchor.

**Tests.** `calls_to_children_keep_to_the_anchor_at_which_a_closed_one_may_wait`, `calls_stay_with_the_anchor_that_knows_the_child_though_the_user_and_the_code_change`.

**Cost, and what is left.** After a closed call, a turn that calls a child may depend on two anchors, its user's and this one. The fix waits for `raise-format`.
A closed call that still waits at an anchor which has been left can come late, [as one to a server can](cancelled-request-waited-in-a-stalled-anchor.md).

**Later.** The pinning was deleted. [The host now keeps the order itself](../closed-requests.md), across anchors.
