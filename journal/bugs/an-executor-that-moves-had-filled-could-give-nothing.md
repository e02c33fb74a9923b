# An executor that moves had filled could give nothing away

**How it showed.** In [the full load](../the-full-load-with-default-settings.md), one executor stayed at a load of 1.15 to 1.3 for over 30 s, while the median was 0.5. Its users waited up to 27.7 s for a turn, and 30 would have broken a promise.
Other executors gave a hundred programs a second away meanwhile. This one gave five in all.

**Cause.** It had been evicted four minutes earlier, and had joined again empty. Moves then brought it 196 programs, and a rack's loss five more. Then its host began to take half of its time.
A program that was moved for load stayed for ten minutes, so that one which brings the overload with it does not wander. That held all 196, by the leader's log. Any executor that is added to a busy cluster could meet this.

**Fix.** An executor that is past its capacity, with 32 or more programs awake, may also give those that came over 10 s ago, once it has no others to give. A lone program that overloads its executor still stays, since its neighbours leave first.
A shorter stay for all was not chosen, because that program would then wander.

An executor that has been evicted twice in ten minutes, as this one was, now also gets no moves for load.

**What is left.** The fix has not been run on real machines. An executor with fewer programs, all newly moved, still keeps them.

**Test.** `an_executor_that_was_filled_by_moves_gives_programs_back_when_it_is_overloaded`.
