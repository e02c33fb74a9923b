# A guest that never blocks held up a drain

**Who found it.** The test of hostile guests. [The first fix](../live-moves.md#a-program-that-outruns-its-replica) left this case.

**How it showed.** If the destination replays several times more slowly than the guest runs, an early round takes over 60 s. The move then started over, without end.

**Cause.** The leader learnt that a replica was outrun only when its round ended. And an assignment waited for the round under way, even if it would throw that replica away.

**Fix.** A round of 20 s during which the program has stored two checkpoints is given up, unless it has stalled. The second checkpoint is newer than all that the round replays.
The program is released, on the usual proof, and the destination starts from that checkpoint and its drafts at once. An ordinary program stores one every few minutes, so a long download is still awaited.

**Rejected on paper.** Releasing at every timeout would hand programs to destinations that are stuck. Slowing the source down needs a new order, and a way to take it back if the leader dies.

**Tests.** `a_move_does_not_wait_for_a_round_that_the_programs_checkpoints_have_left_far_behind`, `an_assignment_does_not_wait_for_a_round_that_began_from_another_checkpoint`.

**Cost.** Such a guest's users stall as in a failover to that destination. The rule waits for format level 3, since an executor of 0.4.0 would finish its round first. No format changed.

## While the store is out

There are no checkpoints then, so the move still started over, and an independent review listed that. Now a round of 20 s is also given up if the owner lacks the store and a standby has current drafts. The destination is told to drop its replica, since its assignment has the same checkpoint and would wait for the round. The release gets the whole proof, journal included, as no replica has replayed that.

Counting a standby's drafts whether or not the store is out was rejected on paper: every ordinary program has current drafts, so each long round would end with its loaded heap thrown away.

The tests are `a_drain_moves_a_program_that_no_round_catches_up_with_while_the_store_is_out`, whose owner now reports the outage as a real one does, and `a_round_in_an_outage_of_the_store_is_awaited_if_it_has_stalled_or_no_standby_has_drafts`.
