# The step from 0.5.0 rewound a program by itself

**Found by** an independent review.

**How it showed.** Under 0.5.0 a release was rolled back with its state, the app was upgraded, and a `rollback --rewind` then found nothing to do. The first leader of the new version rewound the program with no command, and dropped what it had answered since.
In another case it revived a program that had failed long before, and that made a payment. In a third, which a second review found, it took memory and a rule from a program whose code was older than the target's.

**Cause.** A rollout stays in force, and the new leader judged the stored one by the new rules, which reach further.

**Fix.** A rollback that level 4 stored undoes a state that has been carried back only if 0.5.0 would have, brings back no program that has exited, and takes no limits from older code. The second case was [a rollback's own mistake](a-rollback-revived-a-program-that-had-failed-before.md), and no record of level 4 has the mark that now allows it.

**Test.** `a_rollback_that_level_4_stored_does_nothing_that_it_would_not_have_done_then`, which failed before, and `a_rollback_that_level_4_stored_takes_no_limits_from_older_code`, which was not run without the fix.
