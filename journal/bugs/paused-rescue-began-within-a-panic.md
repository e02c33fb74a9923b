# A paused rescue began within Go's panic, and answered nobody

**Found by** an independent review, in 8 of 130 random failures.

**How it showed.** A turn waited 5 ms for a timer, and was answered. Half a second later another timer panicked. The paused rescue answered no request, and could not be upgraded.

**The cause.** Of a run of timers, the survey kept the first moment and the last of each kind. The first was before the answer. Go sleeps for a millisecond within a panic, which is of the same kind as any wait under a second, so that displaced the moment before the fatal timer.

**The fix.** The survey also keeps the first timer after the last write. It has everything that users were told, and is as far from the failure as such a moment can be.

**Not chosen.** Keeping the first moment after *every* write. An answer that is paced by timers would then fill the list of moments, and push the turns out.

**Test.** `a_paused_rescue_does_not_begin_within_a_panic_if_the_last_turn_waited_for_a_timer`.
