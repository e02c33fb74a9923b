# `migrate` gave up on a sound destination

**Found by** an independent review of the tests, whose scripts repeated `migrate` when it said that "it made no progress".

**Cause.** A replica whose step had once taken 8 s counted as stalled for the rest of its move. The move then failed in the first tick in which its destination was unfit, which a late heartbeat or a slow journal write is enough for.
This was found by reading, and a starved machine can cause both.

**Fix.** A stall ends with its round. A destination that is silent or waits for the journal is left to the failure detector. The scripts no longer repeat the command for this reason.

**Test.** `a_migration_outlasts_a_long_step_and_a_passing_trouble_of_its_destination`.

**Cost.** A stalled move leaves a dead destination at its eviction, and not a moment before.
