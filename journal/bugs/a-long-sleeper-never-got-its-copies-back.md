# A long sleeper never got its copies back

**Found by** an independent review of `status`.

**How it showed.** Every executor was replaced by one with an empty disk. Two minutes later none had the long sleeper's files, and `status` was green. The store then lost its checkpoint, and with that the program.

**Cause.** Only former holders had its files, and nothing noticed when they had gone.

**Fix.** Executors already name their leftover files every 20 s. The leader collects those names for 45 s, and has an executor with spare room download each long sleeper that nobody named. `status` names it meanwhile.
In the same steps the program now gives its next answer. No format changed.

**Not chosen.** Waking it costs a commit and a new epoch, and an executor's memory until it is put away again. Recording holders would cost a write for each sleeper whenever an executor goes.

**Tests.** `a_long_sleeper_that_has_lost_its_holders_gets_a_copy_back_and_is_a_problem_meanwhile`, and the two after it.

**Cost.** The leader keeps one more id for each long sleeper. Each executor downloads up to 16 at a time, and begins no more beyond 32 MiB.

**What was left,** until [a later fix](green-while-the-store-had-a-sleepers-only-copy.md). The loss takes about 90 s to notice. An executor that has lacked spare room in the last hour is given nothing, or a cache at its limit would drop and fetch copies without end. If all are so, the store has the only copy under a green `status`.
Any file of the program counts as a copy, even one of an older checkpoint.
