# One lost segment hid later turns

**Found by** [an independent review](../review-of-history.md#bugs).

**How it showed.** After the store had lost a segment, later turns were listed and could not be read, for up to an eighth of `keep`.

**Cause.** The point went on taking records, and each replay had to pass the lost segment. Nobody told the leader, and a copy read only the small segments that it merged.

**Fix.** Whoever finds a segment lost or damaged reports it, and its point then takes no more. Each copy asks the store for the first byte of the point's other segments, so a loss is found at the next checkpoint.
The checkpoint before the new records is now kept until they are copied, and for good if the point turns out to be broken. Ending the point alone would still have lost the turns of the copy that found the loss.

**Test.** `the_turns_after_a_lost_segment_keep_a_checkpoint_of_their_own`, and `turns_after_a_lost_segment_can_be_read` on real processes.

**Cost.** Up to eight small reads for a checkpoint, and none for a point with under 128 KiB.

## What is left

The turns between a lost segment and the next kept checkpoint need that segment, and reading one says so. Damage in the middle of a large segment is found only when that is read or merged.
