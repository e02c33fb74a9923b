# `trace` still called kept turns lost

**Found by** an independent review, after [the first fix](trace-called-a-merged-segment-lost.md).

**How it showed.** With a checkpoint every 200 ms and 16 readers, a few readings in a thousand got a 404 for a turn that was kept. Listings named such turns as missing.

**Cause.** A reading began again only once when a segment had been merged under it, and a listing not at all.

**Fix.** Both begin again until they miss the *same* object twice. A merged segment is not in the next past, so only a real loss repeats. The reading's number holds a hash of the last miss, so a caller that polls keeps no more state than before.
The last review of a rewind asks again too, if a segment was written meanwhile.

**What was rejected.** Pinning a reading's segments in the list of what to keep. A pin would have to be saved, or another leader's deletion would ignore it, and each `trace` would then cost a commit.

**Test.** `a_reading_begins_again_from_the_present_past_until_it_misses_the_same_object_twice`.

**Cost.** A listing of a history that has really lost a segment is made twice.
