# A return to a discarded life ran its timer again

**Found by** an independent review.

**How it showed.** A timer paid in turn 3, and a rewind to before it paused the program, rightly. The operator went back to the first life, released it, and later returned to a turn of the second. That came back running, and paid again.

**Cause.** A rewind paused only if a timer had acted in the chosen turn or a later one. For a turn that was left behind, the timer may have acted earlier, in a life that this one lacks.

**Fix.** For such a turn, any timer's turn counts from the first that the moment lacks. The review proposed the first turn that the rewind discards, which misses a timer that acted in a third life.

**Test.** `a_return_to_a_life_that_lacks_a_timers_turn_is_paused_whichever_life_had_that`. It was not run without the fix. The review's script was.

**Cost.** Only the last timer's turn is known, so some such returns are paused though they need not be.

**What is left.** Nothing records when a pause ended. If an operator releases a paused program after a user has cancelled its timer, and then rewinds it to before that cancellation, the timer is back and counts as released.
