# A long command failed when it lost its second leader

**How it showed.** The deploy of a Python app lost one leader, and over 30 s later another. It failed at once, though a third led a moment later.

**Cause.** A command gives up 30 s after its first failure, unless it is told meanwhile that its work is pending. A leader that compiles says nothing, so that time counted as an outage.

**Fix.** The 30 s begin again when a leader is lost that had held the call for over 10 s, within a command's first 5 min. A leader's own refusal, such as for a store that is down, counts as before.

**Test.** `a_long_call_outlives_two_leaders_that_are_lost_far_apart`.

**Cost.** A command that loses leader after leader may go on for 5 min. A deposed leader's error has other words.
