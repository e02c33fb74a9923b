# A second failover started a sleeper's timers again

**Found by** an independent review.

**How it showed.** A program slept on a draft that the store did not have. Its executor died, and the heir died within half a second. All the time since it had last run was lost from its monotonic clock, so each timer was late by that much. Alarms were right.

**Cause.** The heir stores the inherited draft, and reports that checkpoint before it reports the adoption with the clock's shift. The checkpoint makes the leader drop the old owner's span, whose last entry was the only record of the time slept.

**Fix.** The report of such a checkpoint carries the shift, and the leader adopts it in the commit that drops the old span. It is applied after the checkpoint and never before, because the lineage that is displaced still needs the records that led to the draft.

**Test.** `a_sleepers_inherited_draft_and_the_time_that_it_has_slept_are_saved_in_one_commit` in the controller, and `a_sleepers_heir_stores_its_draft_and_only_then_lets_the_old_logs_go` in the executor.
