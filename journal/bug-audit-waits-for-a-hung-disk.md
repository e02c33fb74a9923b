# An audit waited without end for an executor whose disk hung

**How it showed.** In seed 30049689 of the simulation, the store's copy of a layer was corrupt, and the program's owner was evicted. A sound executor had a good copy, while another's
disk hung. The layer was not repaired, and a user waited for over 30 s.

**Cause.** The leader asked one executor at a time, and waited for its answer for as long as it stayed connected. An audit that touches a hung disk gives none.

**Fix.** If a repair, a program or a fork waits for the audit, the leader asks the next executor after 10 s. It also passes over one that has all the audits it may have, and has answered none in that time.
The slow audit goes on, and its answer counts, except where another has contradicted it meanwhile. An executor that has not answered is not taken to lack a copy.

**A first fix was undone.** In 24cfa46, an executor dropped its audits once it saw that its disk hung. An independent review showed that it does not see a disk on which only writes hang,
and that a disk which took 11 s for a read could no longer supply the last good copy.

**The second caused five bugs,** which two more reviews found with tests of the leader alone. No seed of the simulation had shown them.

- A round could now end with no answer at all. So when a store was mounted again and was slow to read, a program was given up on answers from before that.
  Giving up now takes an answer to a question that was asked after the store had shown itself to be the right one. (`no_program_is_given_up_while_a_store_that_is_mounted_again_is_still_being_read`)
- For the same reason a fallback was dropped, and a program given up, after an operator had put the layers back. Both now take an answer in the same round that confirms the loss.
  (`no_fallback_is_dropped_by_a_round_in_which_nobody_has_answered`, `no_program_is_given_up_on_answers_from_before_its_layers_were_put_back`)
- After a late repair, the leader went on waiting for the next executor. (`a_late_repair_leaves_nothing_waiting_for_the_executor_that_was_asked_next`)
- With three audits under way, an older reading could clear a newer doubt. (`a_late_answer_releases_no_copy_of_what_a_later_reader_has_found_damaged`)

They also found [an older bug](bug-stale-audit-clears-renewed-damage.md).

**Tests.** `an_executor_that_never_answers_an_audit_keeps_no_other_from_repairing`, which was an expected failure, and `an_executor_that_has_all_the_audits_it_may_have_and_answers_none_is_not_waited_for`.
For late answers, `slow_audits_lose_no_copy_and_give_no_program_up`, which draws them at random, `a_program_is_not_given_up_while_an_executor_that_was_passed_over_may_yet_repair_it` and `a_late_answer_counts_unless_another_has_contradicted_it_meanwhile`.

**Cost.** When a repair takes over 10 s, other executors read the same objects too, each within its limit of two audits. Each hung disk delays a repair by 10 s.
An executor that is busy with slow audits is passed over, so a repair that only it can make may wait until those are done.
An audit that only verifies still waits for a hung disk, until damage is found. Meanwhile old copies and the fallback are kept.
Layers that are put back after the last look at them come too late, as before. That look can now be older, by 10 s for each executor that is passed over.
