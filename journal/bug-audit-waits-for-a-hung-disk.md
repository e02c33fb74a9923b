# An audit waited without end for an executor whose disk hung

**How it showed.** In seed 30049689 of the simulation, the store's copy of a layer was corrupt, and the program's owner was evicted. A sound executor had a good copy, while another's
disk hung. The layer was not repaired, and a user waited for over 30 s.

**Cause.** The leader asked one executor at a time, and waited for its answer for as long as it stayed connected. An audit that touches a hung disk gives none.

**Fix.** If a repair or a program waits for the audit, the leader asks the next executor after 10 s. It also passes over one that has all the audits it may have, and has answered none in that time.
The slow audit goes on, and its answer counts, except where another has contradicted it meanwhile. An executor that has not answered is not taken to lack a copy.

**A first fix was undone.** In 24cfa46, an executor dropped its audits once it saw that its disk hung. An independent review showed that it does not see a disk on which only writes hang,
and that a disk which took 11 s for a read could no longer supply the last good copy.

**Tests.** `an_executor_that_never_answers_an_audit_keeps_no_other_from_repairing`, which was an expected failure, and `an_executor_that_has_all_the_audits_it_may_have_and_answers_none_is_not_waited_for`.
For late answers, `a_program_is_not_given_up_while_an_executor_that_was_passed_over_may_yet_repair_it` and `a_late_answer_counts_unless_another_has_contradicted_it_meanwhile`.

**Cost.** When a repair takes over 10 s, other executors read the same objects too, each within its limit of two audits. Each hung disk delays a repair by 10 s.
An audit that only verifies still waits for a hung disk, until damage is found. Meanwhile old copies and the fallback are kept.
