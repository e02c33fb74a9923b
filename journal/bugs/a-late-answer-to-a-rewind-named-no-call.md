# A late answer to a rewind named no call

**Found by** the simulation, in one of about 300 fresh seeds of a variant of `Rewinds` that also went back to older turns. That variant is not in the repository.

**How it showed.** The leader was cut off just after its commit. The next one answered the repeated request seconds later, and said that no call had been left behind, though one had.

**Cause.** The calls were read from the program's history, which names the moment only until its first checkpoints.

**Fix.** The record of the last rewind has their count, and whether it went back to old code. A late answer gives the calls as unlisted.

**Test.** `a_repeat_that_comes_after_the_first_checkpoints_still_counts_the_calls`.
