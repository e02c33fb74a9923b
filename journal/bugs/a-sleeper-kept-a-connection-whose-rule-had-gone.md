# A sleeper kept a connection whose rule had gone

**Found by** an independent review of upgrades and forks.

**How it showed.** `upgrade` took an egress rule from a sleeper and succeeded. The connection under that rule stayed open, and a program that waited on it waited for ever.

**Cause.** New rules are journaled as a program goes live, and the next incarnation adopted the sleeper without running it.

**Fix.** A sleeper is needed if its spec changes or lacks the rule of one of its streams. Waking it for any new rule would have been simpler, but an app's
upgrade would then wake every program that only has users.

**Cost.** One wake for each such sleeper.

**Test.** `a_sleeper_is_needed_for_new_rules_only_if_they_change_one_that_it_uses`.
