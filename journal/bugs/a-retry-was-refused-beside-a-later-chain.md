# `retry` was refused though a holder had a later chain

**Found by** an independent review, in [what an earlier fix had left](a-seed-that-drops-a-last-copy.md). A test of the leader then showed it.

**How it showed.** A failed program's stored checkpoints were damaged, and an executor still had a whole, later chain. `status` called the program lost, and `retry` refused.

**Cause.** The audit counted a later chain only for a program that was waiting for a repair, which a failed one is not.

**Fix.** It counts for any program that has no owner and could run again (`Program::can_go_on_from`). A retried program then waits for a repair, and goes to that holder as any other does.

**Test.** `a_failed_program_whose_checkpoints_are_lost_is_retried_from_a_later_chain`.

**Cost.** None.
