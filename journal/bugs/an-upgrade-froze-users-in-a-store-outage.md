# An upgrade froze users for 15 s in an outage of the store

**Found by** seeds 3109900721 and 3109901579 of the simulation, with `--changes`, and then by seed 15 of `Resuming`.

**How it showed.** A turn took over 10 s while only the checkpoint store was out. Both programs happened to be new forks, which was the first guess, and wrong.

**The cause.** An upgrade stores a program's files twice: once while the old code serves, and their last changes once it has handed over and is frozen. If the store went out between the two,
users waited for all of the 15 s that are meant for a slow store, long after their executor knew that it was down.

**The fix.** From 5 s after the freeze, the upgrade is called off as soon as the executor's requests to the store are failing, and the old code goes on (`machine/upgrading.rs`). The next try waits for the store before it freezes anybody.

**Not chosen.**

- One shorter limit for both cases. A program that changes many files in its last turn could then never be upgraded.
- Calling it off at the first failed request. An upgrade has five tries, which a flaky store would use up. A silent store takes 5 s to fail a request anyway.

**Tests.** `the_old_code_runs_on_if_the_store_goes_out_in_the_middle_of_an_upgrade` strikes at that moment, and 15 of its 16 seeds failed before. `users_wait_out_a_slow_store_and_a_brief_failure_but_not_an_outage`.

**Cost.** An outage of 5 to 15 s at that moment now takes one of the upgrade's tries. No format changes.

**What is left.** Users still wait those 5 s. A large upload to a silent store takes longer to fail, and then they may wait all 15.
