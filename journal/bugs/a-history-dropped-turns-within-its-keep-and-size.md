# A history dropped turns that were within its `keep` and `size`

**Found by** an independent review.

**Cause.** A record holds 64 points, and the oldest went to make room. That was about 20 minutes of computing, whatever the manifest said.

**Fix.** Old points are [thinned](../history.md#thinning) instead.

**Test.** `hours_of_computing_keep_every_turn_in_a_small_record_and_old_ones_still_go_with_age`.

**Cost.** A turn that would have been gone takes over 30 s to read.
