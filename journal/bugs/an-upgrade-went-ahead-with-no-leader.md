# An upgrade went ahead with no leader, and its program then served nobody

**Found by** an independent review of changes to programs.

**How it showed.** `upgrade` waited for the end of a turn, and the only controller was killed meanwhile. The turn ended, the old code handed over, and neither code answered until a controller was back.

**Cause.** The executor acted on an order that could be two minutes old. Only a leader's commit starts either code after the hand-over.

**Fix.** An upgrade is withdrawn when the executor loses its leader, and by the leader, with the `Abandon` that it already had, when its commits stop landing. The executor looks at that at the end
of each step, and the old code goes on. The same order, stated again, puts it back in force. No message has changed.

**What was rejected.** Calling the upgrade off in the middle of a step. The worker's answer to the old question could then pass for its answer to the next upgrade's. And a report for each `Abandon`
would make a leader that has just ordered another try abandon that too, without end.

**Tests.** `an_upgrade_that_still_waits_when_its_leader_is_lost_is_called_off`, `the_old_code_goes_on_if_the_upgrade_was_withdrawn_and_has_not_been_ordered_again` and `an_upgrade_that_waits_for_its_turn_is_withdrawn_in_an_outage`.

**Cost.** The leader commits four times a second while an upgrade waits. The old code still gives its state once, for nothing.

**What is left.** It takes an executor up to a second to miss a leader that has gone silent, and a leader two to miss its store. A hand-over in that time [waits, as a move does](a-move-waits-for-a-leader.md).

**A gap,** which the next review found. The leader withdrew the upgrade but kept it as ordered, and stated it again when the executor reconnected. It now forgets it, and the command orders it afresh after the outage.
