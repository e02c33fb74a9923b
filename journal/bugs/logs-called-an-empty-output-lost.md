# `logs` called an empty output lost

**Found by** an independent review of the operator's tools, before the change that caused it was released.

**How it showed.** 0.4.0 had stopped a long sleeper that had printed nothing. After the upgrade, `logs` failed with "whatever it printed is lost".

**Cause.** `logs` had begun to report a missing console, and 0.4.0 stored none in just that case.

**Fix.** A long sleeper's missing console is lost only if its record says that one was stored. Other programs always got one, so theirs is still reported.

**Test.** `a_stopped_long_sleeper_has_lost_its_output_only_if_its_record_says_that_there_was_one`.

**Cost.** Records say so only at level 3. Before that, a stopped long sleeper whose console the store has lost shows an empty output, as in 0.4.0.
