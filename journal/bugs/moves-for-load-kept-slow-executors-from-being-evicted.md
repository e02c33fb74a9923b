# Moves for load kept slow executors from being evicted

**Found by** an independent review, which read [the run at the full load](../the-full-load-with-default-settings.md). Seven slow machines were evicted 42 times there for silence, and were filled again each time.

**Cause.** A slow executor is spared if one of its programs was shed within ten minutes, since that program may be the cause. A move for load ends an incarnation in the same way, and a busy fleet had such a program nearly everywhere. And an executor that was evicted for silence was not remembered as slow, so it came back as a newcomer.

**Fix.** Only a program counts whose former owner was evicted for being slow. An executor that had been losing 15% of its time when it fell silent is avoided for ten minutes. See [calming the moves](../calming-the-moves.md#slow-machines).

**Tests.** `an_executor_that_has_been_given_programs_for_load_is_still_evicted_when_it_is_slow` and `an_executor_that_was_pausing_when_it_fell_silent_is_not_filled_again`.

**Cost.** A busy fleet will evict more executors for passing slowness, and each stays empty for ten minutes.
