# One upgrade crashed every executor, and others were tried without end

**Found by** an independent review of the limits.

**How it showed.** With no fault, in three ways:

- An absent user had 3,950 KiB waiting that did not compress. `upgrade` panicked the executor with "an entry of 4246233 bytes is too large". The program failed over, was upgraded again, and ended the next one.
- Two absent users had 400 and 3,900 KiB. New code was started eleven times a second, for five minutes.
- With 64 MiB of state, 8 MiB of alarms and 127 MiB for absent users, the old code's worker was given up again and again.

**Cause.** Four limits had been chosen apart. A stream goes to new code as one record, with up to 4 MiB of output. That followed up to 512 KiB in its chunk, which followed up to 256 KiB in its entry.
An event and an entry may each have 4 MiB. The hand-over as a whole was allowed 192 MiB, less than its parts add up to. And the leader ordered an interrupted upgrade again at once, with no count.

**Fix.** A large record gets a chunk to itself, and a large chunk an entry. The limits are derived from one another, and the compiler checks that the longest event which an executor takes from a worker fits an entry.
So not even a worker that has been taken over can reach the assertion. The old code's worker checks the sizes before it hands over, and the compiler checks that 256 MiB hold the documented parts.
The leader pauses between tries, and refuses after five, whether they were called off or lost the incarnation. A state of exactly 64 MiB now passes too: the answer's head had been counted.

**Not done.** Carrying the output in pieces needs a new record, which executors of 0.4.0 cannot replay, and the panic had to be fixed for a cluster that has not raised its level. Larger entries have the same problem.

**Tests.** `the_largest_chunk_fits_an_entry_whatever_came_before_it`, `what_waits_for_absent_users_goes_to_new_code_in_chunks_that_the_journal_takes`,
`a_state_may_be_as_large_as_its_limit_and_no_larger` and `an_upgrade_that_keeps_being_interrupted_or_losing_its_program_ends_with_the_reason`.

**Cost.** The last 21 KiB of an absent user's 4 MiB, and as much as its handshake takes, fit no record. A program with such a user counts as busy.
