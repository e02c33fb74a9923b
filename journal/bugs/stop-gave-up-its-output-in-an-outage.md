# A stop or a trap gave up its output in an outage

**Found by** independent reviews of [the last fix](stop-did-not-follow-its-program.md#what-is-left). Three tests were expected to fail.

**How it showed.** A user got an error in place of an answer that had been written whole. That took a cut of over 17 s, a rebuild of over 8 s, or a moment with no executor to take the program.
The 17 s also passed while the journal was out.

**Cause.** `stop` was both the way to end a program and the way to give up on one, so it had to end by the clock.

**Fix.** [`stop` waits, and `stop --force` gives up](../how-a-program-ends.md).

**Tests.** `what_was_written_during_a_long_cut_outlives_a_stop`, `what_was_written_outlives_a_stop_or_a_trap_in_a_long_outage_of_the_journal`,
`what_was_written_before_a_slow_replay_outlives_a_stop_in_the_middle_of_it`, `a_stop_waits_for_an_executor_if_an_anchor_may_lack_its_output_unless_it_is_forced`,
`a_stop_that_waits_for_one_anchor_keeps_no_user_of_another_waiting`, `a_forced_stop_does_not_hide_a_trap_whose_output_is_still_on_its_way`.
The older tests that held a stop to a time, or stopped a program that cannot be rebuilt, now force it, under the same limits.

**Cost.** A script that stops a program with no executor, or no good copy, needs `--force`. The news of a trap waits for an anchor that is out of reach, which is about 35 s if that has died in silence.
