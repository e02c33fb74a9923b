# A rollout counted seven programs of six

2027-01-10. Found by [an independent review](../review-of-releases.md).

**How it showed.** The progress of a rollout of six programs once read "4 of 7".

**Cause.** The total is the sum of four counts, and those overlapped. A program is up to date as soon as the leader has replaced its spec, but stays under way until that is saved and the new code runs.
That lasts for one commit, and the command prints a line every 5 s, so it was rarely seen. A rollback with `--rewind` also looks at programs that have the revision, and counted those twice until it had. So did any rollout with a sleeper that woke before it had been sorted.

**Fix.** A program is up to date only once the rollout has finished with it, and the unsorted programs are a set, which a program leaves as it is sorted.

**Test.** `a_rollout_counts_each_program_once_at_every_moment` reads the counts every 5 ms.
