# A rollback kept the bad release's limits

2027-01-10. Found by an independent review.

**How it showed.** After `rollback --rewind` the old code ran for a moment under the bad release's rules, and the call of an alarm that was due was refused and lost. A program that a lower `memory` had killed stayed dead, and the command succeeded.

**Cause.** A rewind kept the present limits, and the target's followed as a second step. That step was all that a program with the target's code got, even if it had failed. One that went back to older code than the target's never got it.

**Fix.** The rewind's own commit has the limits: the target's, or those of the revision whose code the program returns to. A failed program that lacks them is rewound to before its last turn. `retry` would not do, since it replays an exit that a missing rule has caused.

**Tests.** `old_code_never_runs_under_the_limits_of_the_release_that_is_withdrawn` and `a_rollback_brings_back_a_program_that_only_a_revisions_limits_have_killed`.

**Cost.** Nothing says whether the limits were to blame. So a program that had failed before the release, and was given its limits, is brought back too.
