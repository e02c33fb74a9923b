# The owner of a failed program deleted the last copy of its fallback

**How it showed.** Seed 27 of the simulation's `Replacements` never became healthy: `status` said that no good copy of a failed program's checkpoint could be found.

**Cause.** The store was emptied while the program ran. Its owner wrote a new base, and then the program trapped. The owner had the only copies of the fallback's layers, and was made the
failed program's standby. A standby was told to keep only the latest checkpoint, so it deleted the rest half a second later, before the audit had restored them. For a program that runs, the
owner keeps the fallback. A failed one has no owner. The loss used to pass unnoticed, since the leader dropped a fallback that no executor had, which it no longer does for a program that is not live.

**Fix.** The standby of a program that has failed or diverged keeps its fallback too. The same seed, with the same faults, now restores those layers.
Dropping the fallback again would also have made `status` green, but that is a verdict from absence, and would have hidden the deletion.

**Left.** If a failed program's fallback is really lost and its latest checkpoint is sound, `status` still says that it cannot run, though `retry` would start from the latest.

**Test.** `an_owner_that_becomes_the_standby_of_its_failed_program_keeps_the_fallback_too`.
