# A slow machine kept turns waiting for 27 s

It showed once, in [the full load with histories](../the-full-load-with-histories.md), and is 3 s short of a broken promise.

**How it showed.** From 173 s, a machine with two executors lost up to 59% of its time to its host. They were suspected 13 times, and never evicted. They gave programs away until the run ended, 40 s later. Turns there waited for 17.3, 19.5 and 26.9 s. The longest began as the leader was lost with a rack.

**The cause** was not traced. Moves leave an executor a few at a time, and each needs work of the machine that is short of time. [The rule that evicts a slow executor](moves-for-load-kept-slow-executors-from-being-evicted.md) did not fire, and a new leader begins its count of pauses again.
[The same wait](an-executor-that-moves-had-filled-could-give-nothing.md) showed in the run before, for another reason.

**Fix.** An executor also counts as slow if its oldest turn has waited for 10 s for cores, it has lost a fifth of its time in the last seconds, and half of all executors have no turn waiting. It is then failed over on the same terms as any slow one. The executor times the wait, so a new leader needs under 2 s of its own to agree.

Moving the programs with waiting turns first was not built. Each such move still needs the slow machine to capture and release, and a seal needs nothing of it.

**Test.** `an_executor_that_loses_time_is_sealed_once_only_its_turns_wait_long_and_a_new_leader_knows_that`. The fix has not been run on a fleet, and since the cause was not traced, it bounds the wait and does not explain it.

**Cost.** All programs of such an executor stall for a failover, and it is avoided for ten minutes. A storm of alarms on a machine that also loses a fifth of its time can cause that.
