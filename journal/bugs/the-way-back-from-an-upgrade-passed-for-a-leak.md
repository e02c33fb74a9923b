# The way back from an upgrade passed for a leak

2027-01-10. Found by CI.

**How it showed.** In 11 of 80 seeds of `Histories`, a segment outlived a `keep` of 8 s.

**Cause.** The test was out of date. Since [rollbacks](../rollbacks.md), the point that ends at an upgrade is kept for a day, whatever `[history]` says, and the scenario upgrades its programs.

**Fix.** The judge passes over the segments of just those points, as the program's saved record names them. Every other segment must go as soon as before.
Letting a day pass would cost minutes for each seed, and setting the date forward does nothing, since a history ages by the cluster's own clock. `the_checkpoint_from_before_an_upgrade_is_kept_for_a_day_without_a_history` shows that the point goes in the end.
