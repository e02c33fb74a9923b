# A guest that never blocks held up a drain

**Who found it.** The test of hostile guests. [The first fix](../live-moves.md#a-program-that-outruns-its-replica) left this case.

**How it showed.** If the destination replays several times more slowly than the guest runs, an early round takes over 60 s. The move then started over, without end.

**Cause.** The leader learnt that a replica was outrun only when its round ended. And an assignment waited for the round under way, even if it would throw that replica away.

**Fix.** A round of 20 s during which the program has stored two checkpoints is given up, unless it has stalled. The second checkpoint is newer than all that the round replays.
The program is released, on the usual proof, and the destination starts from that checkpoint and its drafts at once. An ordinary program stores one every few minutes, so a long download is still awaited.

**Rejected on paper.** Releasing at every timeout would hand programs to destinations that are stuck. Slowing the source down needs a new order, and a way to take it back if the leader dies.

**Tests.** `a_move_does_not_wait_for_a_round_that_the_programs_checkpoints_have_left_far_behind`, `an_assignment_does_not_wait_for_a_round_that_began_from_another_checkpoint`.

**Cost.** Such a guest's users stall as in a failover to that destination. The rule waits for format level 3, since an executor of 0.4.0 would finish its round first. No format changed.
While the store is out there are no checkpoints, and the move still starts over.
