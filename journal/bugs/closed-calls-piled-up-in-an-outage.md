# Closed calls to a child piled up in an outage, and were lost when it ended

**Found by** an independent review of [the fix that keeps them](cancelled-request-still-came-last.md) while there is no controller.

| How it showed | Cause | Fix |
|---|---|---|
| A parent wrote and closed 50 notifications a second through 15 s without a controller. Its child got 256 of 600. | The anchor let them go together, the child's host turned away those that it had no room for, and a closed request has no second attempt. | The anchor keeps a call that was closed before it had a connection until the host has taken it, and offers it again every 0.5 s, as the same attempt (`egress/closed_call.rs`). The guest has not seen a call that was turned away, so it still gets each once. |
| After 4,096 timed-out calls to a child, the parent's calls to an ordinary server got a 424. | Each kept one of the parent's streams at the anchor. | Once 3,840 wait, a request that needs a controller gets a 503 and is not sent. That leaves as many streams as a guest can have open. |

**Rejected on paper.** Letting a few go at a time does not bound what the child has open, since the anchor leaves a closed call after 1 s and its handler may run for longer.
Keeping their first pace would hold later calls up for as long as the outage had lasted. Dropping the oldest to make room loses requests that the program takes for sent.

**Tests.** `a_closed_call_that_its_child_turns_away_is_offered_again`, `closed_calls_that_wait_for_a_controller_leave_room_for_other_effects`.

**Cost, and what is left.** A call is offered 50 times, and the parent's later requests to that child wait for it, so for 25 s if the child stays full or no longer listens. Then it is dropped.
A program that closes the 3,841st unread does not see its 503. If the host takes over 1 s to turn a call away, a later one can pass it, and a handover of the anchor before the refusal still loses it.

[A later fix](a-closed-call-to-a-full-child-was-dropped.md) ended the limit of 25 s.
