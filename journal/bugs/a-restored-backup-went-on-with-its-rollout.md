# A restored backup went on with its rollout

2027-01-10. Found by an independent review.

**How it showed.** A restored cluster gave bad code to all 16 programs, where the original had stopped at three. A program that the backup had caught in a rollback called a real server, though nobody had released it.

**Cause.** A held program gets no answers, so it passed its probation. And that a program had come from a backup was one value of its hold, which a pause and the end of a pause overwrote.

**Fix.** `is_from_backup` is a flag of its own, which only `release` clears. Until then a rollout lists the program and leaves it alone. Each other change of a hold is in `records/hold.rs`, and respects the flag.

**Tests.** `a_rollout_reaches_a_restored_program_only_once_that_is_released` and the two after it.

**Cost.** To give restored programs a fix before they are released, upgrade them by name. One that was handing its state back is failed until its release.
