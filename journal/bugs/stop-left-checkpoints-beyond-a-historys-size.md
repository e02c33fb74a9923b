# `stop` left checkpoints beyond a history's size

**Found by** [an independent review](../review-of-history.md#bugs).

**How it showed.** With `[history]`, a stopped program's last layers stayed in the store, uncounted and under their old key.

**Cause.** A cleanup spares every layer that is newer than the newest named one, since a running program may be about to report it. Only an empty list of what to keep overrode that.
`size` also left out the layers that recovery names, though recovery keeps nothing of a stopped program.

**Fix.** Once a program has ended for good, every layer of its epochs goes unless it is named, or may be a rewrite of one that is. All of its points' layers count against `size`.

**Test.** `a_stopped_program_keeps_only_the_layers_that_its_points_name`. `benchmarks.history retention` measures the store's files.

**Cost.** None.
