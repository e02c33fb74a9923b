# A history of which nothing was left showed no gap

**Found by** `benchmarks.history retention`, with a `size` below that of one checkpoint.

**How it showed.** `trace` of the stopped program listed no turn, and named none as missing. So did that of a fork before its first own turn.

**Cause.** A gap was found only between or before records that exist.

**Fix.** A past with no records, or one that begins with a parent's, lacks any turns from the first on.

**Test.** `a_past_of_which_nothing_is_kept_is_a_gap`.
