# `trace` called a turn lost whose segment had just been merged

**Found by** [an independent review](../promise-check-for-0.5.0.md).

**How it showed.** One of 31 readings in a storm answered 404: "the checkpoint store has no object `records-0000000025-…`". Three later listings of that program had no gap, so nothing had been lost.

**Cause.** An executor reads from the list of segments that the first poll brought it. Each checkpoint of a running program writes its last small segment again under a new name, and the leader then deletes the old one.
The storm's programs had a checkpoint every few seconds, and a reading took one or two.

**Fix.** A reading that misses an object begins once more, with the list that the leader has then. A turn that is really gone costs a second look.

**What was rejected.** Keeping replaced segments for a while would put a clock into the one deleter, and no time covers a thinned history's readings. Trying for as long as the list changes would never end for a busy program that has really lost a segment.

**Test.** `a_reading_that_misses_an_object_begins_once_more_from_the_present_past`.

## Forks and rewinds

A later storm had the same from `fork --before`, after 11 s: "the moment before turn 477 is not kept". The executor took any gap in its listing for a refusal, which is final.
It now calls a gap that it could not read unreadable, and the leader already asks again about a running program's rewind then. A fork is answered with `unavailable` if a segment has been written since it was asked for, so the command repeats it.

**Test.** `a_fork_that_misses_a_segment_is_asked_for_again_only_if_that_may_have_been_replaced`. It covers the leader's half, and no test covers the executor's.

## What is left

Both tries of a reading can lose that race. A listing that loses it names those turns as missing, which the next listing corrects.

[Both are fixed now](trace-lost-the-race-with-a-merge-twice.md).
