# A second failover started a sleeper's timers again

**Found by** an independent review.

**How it showed.** A program slept on a draft that the store did not have. Its executor died, and the heir died within half a second. All the time since it had last run was lost from its monotonic clock, so each timer was late by that much. Alarms were right.

**Cause.** The heir stores the inherited draft, and reports that checkpoint before it reports the adoption with the clock's shift. The checkpoint makes the leader drop the old owner's span, whose last entry was the only record of the time slept.

**Fix.** None yet.
