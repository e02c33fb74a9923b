# An audit waits without end for an executor whose disk hangs

This bug is open.

**How it showed.** In seed 30049689 of the simulation, the store's copy of a layer was corrupt, and the program's owner was evicted. A sound executor had a good copy, while a third's
disk hung. The layer was not repaired, and a user waited for over 30 s.

**Cause.** The leader asks one executor at a time, and waits for its answer for as long as it stays connected. An audit that touches a hung disk gives none. That this is what
happened in the seed was inferred from its log.

**Fix.** None yet. An executor whose disk hangs could answer `Unknown`, so that the next is asked.

**Test.** `expected_failure_an_executor_that_never_answers_an_audit_keeps_no_other_from_repairing`.
